package s3_test

import (
	"crypto/sha256"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

func names(objects []types.Object, folders []types.CommonPrefix) (found []string) {
	for _, o := range objects {
		found = append(found, *o.Key)
	}
	for _, f := range folders {
		found = append(found, *f.Prefix)
	}
	return slices.Sorted(slices.Values(found))
}

func TestBothListingsGiveEachNameOnceWhateverThePageSize(t *testing.T) {
	r := newRig(t)
	for _, key := range []string{"a", "a/", "a/1", "a/2/x", "a/é", "a0", "b/gone", "c/1", "c/2", "d<&>"} {
		r.put(key, "")
	}
	must(r.DeleteObject(r.ctx, &sdk.DeleteObjectInput{Bucket: r.bucket, Key: new("b/gone")}))
	must(r.CreateBucket(r.ctx, &sdk.CreateBucketInput{Bucket: new("clips2")}))
	must(r.PutObject(r.ctx, &sdk.PutObjectInput{Bucket: new("clips2"), Key: new("neighbour")}))

	for _, c := range []struct{ prefix, delimiter, want string }{
		{prefix: "", delimiter: "", want: "[a a/ a/1 a/2/x a/é a0 c/1 c/2 d<&>]"},
		{prefix: "", delimiter: "/", want: "[a a/ a0 c/ d<&>]"},
		{prefix: "a/", delimiter: "/", want: "[a/ a/1 a/2/ a/é]"},
		{prefix: "a", delimiter: "2/", want: "[a a/ a/1 a/2/ a/é a0]"},
		{prefix: "b", delimiter: "/", want: "[]"},
	} {
		for _, size := range []int32{1, 2, 1000} {
			var v1, v2 []string
			for in, more := (&sdk.ListObjectsInput{Bucket: r.bucket, Prefix: &c.prefix, Delimiter: &c.delimiter, MaxKeys: &size}), true; more; {
				page := must(r.ListObjects(r.ctx, in))
				v1 = append(v1, names(page.Contents, page.CommonPrefixes)...)
				in.Marker = page.NextMarker
				more = *page.IsTruncated
			}
			for pages := sdk.NewListObjectsV2Paginator(r, &sdk.ListObjectsV2Input{Bucket: r.bucket, Prefix: &c.prefix, Delimiter: &c.delimiter, MaxKeys: &size}); pages.HasMorePages(); {
				page := must(pages.NextPage(r.ctx))
				v2 = append(v2, names(page.Contents, page.CommonPrefixes)...)
			}
			if fmt.Sprint(v1) != c.want || fmt.Sprint(v2) != c.want {
				t.Errorf("%+v in pages of %d: got %v and %v", c, size, v1, v2)
			}
		}
	}
}

func TestVersionsAreListedNewestFirst(t *testing.T) {
	r := newRig(t)
	for _, key := range []string{"a", "b", "a", "b", "a"} {
		r.put(key, "")
	}
	must(r.DeleteObject(r.ctx, &sdk.DeleteObjectInput{Bucket: r.bucket, Key: new("b")}))
	var got []string
	for pages := sdk.NewListObjectVersionsPaginator(r, &sdk.ListObjectVersionsInput{Bucket: r.bucket, MaxKeys: new(int32(1))}); pages.HasMorePages(); {
		page := must(pages.NextPage(r.ctx))
		for _, v := range page.Versions {
			got = append(got, fmt.Sprintf("%s%s:%v", *v.Key, *v.VersionId, *v.IsLatest))
		}
		for _, v := range page.DeleteMarkers {
			got = append(got, fmt.Sprintf("-%s%s:%v", *v.Key, *v.VersionId, *v.IsLatest))
		}
	}
	if want := "[a5:true a3:false a1:false -b6:true b4:false b2:false]"; fmt.Sprint(got) != want {
		t.Errorf("got %v, want %s", got, want)
	}
}

func TestABucketComesAndGoes(t *testing.T) {
	r := newRigWithoutBucket(t)
	exists := func(want bool) {
		t.Helper()
		_, err := r.HeadBucket(r.ctx, &sdk.HeadBucketInput{Bucket: r.bucket})
		if listed := must(r.ListBuckets(r.ctx, nil)).Buckets; (err == nil) != want || (len(listed) == 1) != want {
			t.Fatalf("%d buckets are listed, and HeadBucket gives %v", len(listed), err)
		}
	}
	exists(false)
	r.refused("NoSuchBucket")(r.GetObject(r.ctx, r.getting("k")))
	must(r.CreateBucket(r.ctx, &sdk.CreateBucketInput{Bucket: r.bucket}))
	exists(true)
	r.put("k", "x")
	r.refused("BucketNotEmpty")(r.DeleteBucket(r.ctx, &sdk.DeleteBucketInput{Bucket: r.bucket}))
	must(r.DeleteObject(r.ctx, &sdk.DeleteObjectInput{Bucket: r.bucket, Key: new("k")}))
	must(r.DeleteBucket(r.ctx, &sdk.DeleteBucketInput{Bucket: r.bucket}))
	exists(false)
	r.refused("NoSuchBucket")(r.PutObject(r.ctx, r.putting("k", "x")))
	exists(false)
}

// text is a signed GET's answer as it came, with no SDK to parse it.
func (r rig) text(path string) []byte {
	req := must(http.NewRequest("GET", r.server.URL+path, nil))
	keys := must(r.Options().Credentials.Retrieve(r.ctx))
	v4.NewSigner().SignHTTP(r.ctx, keys, req, fmt.Sprintf("%x", sha256.Sum256(nil)), "s3", "any", time.Now())
	resp := must(r.server.Client().Do(req))
	defer resp.Body.Close()
	return must(io.ReadAll(resp.Body))
}

// s3cmd cuts the first mention out of the text, and then finds no element that has another.
func TestAListingSpellsItsNamespaceOnce(t *testing.T) {
	r := newRig(t)
	r.put("kept", "")
	r.put("gone", "")
	must(r.DeleteObject(r.ctx, &sdk.DeleteObjectInput{Bucket: r.bucket, Key: new("gone")}))
	for _, path := range []string{"/clips", "/clips?list-type=2", "/clips?versions="} {
		if text := string(r.text(path)); strings.Count(text, "xmlns") != 1 || !strings.Contains(text, "kept") {
			t.Errorf("%s gave %s", path, text)
		}
	}
}

// The SDK overlooks namespaces, but a parser that minds them would find no objects.
func TestAListingIsAllInS3sNamespace(t *testing.T) {
	r := newRig(t)
	r.put("k", "")
	var listing struct {
		Keys []string `xml:"http://s3.amazonaws.com/doc/2006-03-01/ Contents"`
	}
	if err := xml.Unmarshal(r.text("/clips"), &listing); err != nil || len(listing.Keys) != 1 {
		t.Fatalf("found %d objects, %v", len(listing.Keys), err)
	}
}

func TestAKeyThatXMLCannotCarryIsNeverListedAsAnother(t *testing.T) {
	r := newRig(t)
	r.put("a\uFFFF", "")
	if page, err := r.ListObjectsV2(r.ctx, &sdk.ListObjectsV2Input{Bucket: r.bucket}); err == nil {
		t.Errorf("it listed %+q", names(page.Contents, nil))
	}
	page := must(r.ListObjectsV2(r.ctx, &sdk.ListObjectsV2Input{Bucket: r.bucket, EncodingType: types.EncodingTypeUrl}))
	if got := fmt.Sprint(names(page.Contents, nil)); got != "[a%EF%BF%BF]" {
		t.Errorf("with URL encoding it listed %s", got)
	}
}

func TestAMarkerThatXMLCannotCarryStillSkipsAFolder(t *testing.T) {
	r := newRig(t)
	r.put("a/1", "")
	r.put("b/1", "")
	page := must(r.ListObjectsV2(r.ctx, &sdk.ListObjectsV2Input{Bucket: r.bucket, StartAfter: new("a/\uFFFF")}))
	if got := fmt.Sprint(names(page.Contents, nil)); got != "[b/1]" {
		t.Errorf("it listed %s", got)
	}
}
