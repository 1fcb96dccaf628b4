package s3_test

import (
	"maps"
	"net/http"
	"net/url"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"harborline.example/tidewater/internal/auth/access"
)

// putWithQuery sends "photo" to a presigned URL that has some more parameters, and returns the status.
func (r rig) putWithQuery(more url.Values) int {
	query := url.Values{"X-Amz-Expires": {"60"}}
	maps.Copy(query, more)
	request := must(http.NewRequest(http.MethodPut, r.server.URL+"/clips/photo?"+query.Encode(), nil))
	credentials := must(r.Options().Credentials.Retrieve(r.ctx))
	signed, _, err := v4.NewSigner().PresignHTTP(r.ctx, credentials, request, "UNSIGNED-PAYLOAD", "s3", access.Region, time.Now())
	return r.plainly(http.MethodPut, must(signed, err), "photo")
}

func TestAHeaderInAPresignedURLMeansWhatItWouldAsAHeader(t *testing.T) {
	for query, want := range map[string]int{
		"x-amz-checksum-crc32=FLeEGA%3D%3D&x-amz-sdk-checksum-algorithm=CRC32": http.StatusOK,
		"x-amz-checksum-crc32=AAAAAA%3D%3D":                                    http.StatusOK, // of no bytes, as SDKs send unasked
		"x-amz-checksum-crc32=AAAAAQ%3D%3D":                                    http.StatusBadRequest,
		"x-amz-acl=public-read&x-amz-storage-class=STANDARD":                   http.StatusOK,
		"x-amz-server-side-encryption=AES256":                                  http.StatusNotImplemented,
		"x-amz-meta-owner=7%0D%0ASet-Cookie:%20a=b":                            http.StatusBadRequest,
		"x-amz-meta-a%20b=7":                                                   http.StatusBadRequest,
		"x-amz-meta-owner=7&x-amz-meta-owner=8":                                http.StatusBadRequest,
	} {
		r := newRig(t)
		got := r.putWithQuery(must(url.ParseQuery(query)))
		_, published := r.box.Newest("clips/photo")
		if got != want || published != (want == http.StatusOK) {
			t.Errorf("?%s got %d, and published: %t; want %d", query, got, published, want)
		}
	}
}

func TestAPresignedUploadKeepsTheMetadataInItsURL(t *testing.T) {
	r := newRig(t)
	r.putWithQuery(url.Values{"x-amz-meta-owner": {"7"}, "x-amz-tagging": {"kind=photo"}, "Content-Type": {"image/png"}})
	got := r.reads(r.getting("photo"), "photo")
	if got.Metadata["owner"] != "7" || *got.ContentType != "image/png" || got.TagCount == nil {
		t.Errorf("it has the metadata %v, the type %s, and %v tags", got.Metadata, *got.ContentType, got.TagCount)
	}
}
