package s3_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/frontend/s3"
	"harborline.example/tidewater/internal/object"
)

func TestACopyKeepsTheTypeThatItsSourceHadFromItsExtension(t *testing.T) {
	r := newRig(t)
	must(r.box.Publish(r.ctx, api.Upload{Name: "clips/about.html", Body: r.putting("", "hi").Body}))
	must(r.CopyObject(r.ctx, &sdk.CopyObjectInput{Bucket: r.bucket, Key: new("about"), CopySource: new("clips/about.html")}))
	if got := *r.reads(r.getting("about"), "hi").ContentType; got != object.Name("clips/about.html").Type() {
		t.Errorf("the copy is %s", got)
	}
}

// copyBothWays copies a source to "copy", whole and then as a part, and gives each error.
func (r rig) copyBothWays(source string, upload *string) (whole, part error) {
	_, whole = r.CopyObject(r.ctx, &sdk.CopyObjectInput{Bucket: r.bucket, Key: new("copy"), CopySource: &source})
	in := &sdk.UploadPartCopyInput{Bucket: r.bucket, Key: new("copy"), CopySource: &source, UploadId: upload, PartNumber: new(int32(1))}
	_, part = r.UploadPartCopy(r.ctx, in)
	return whole, part
}

func (r rig) begin(key string) *string {
	return must(r.CreateMultipartUpload(r.ctx, &sdk.CreateMultipartUploadInput{Bucket: r.bucket, Key: &key})).UploadId
}

func TestAPlusInACopysSourceIsASpace(t *testing.T) {
	r := newRig(t)
	etags := map[string]*string{"one dish": r.put("fish pie", "one dish").ETag, "two": r.put("fish+pie", "two").ETag}
	upload := r.begin("copy")
	for source, want := range map[string]string{"fish+pie": "one dish", "fish%20pie": "one dish", "fish%2Bpie": "two"} {
		must(0, errors.Join(r.copyBothWays("clips/"+source, upload)))
		r.reads(r.getting("copy"), want)
		listed := must(r.ListParts(r.ctx, &sdk.ListPartsInput{Bucket: r.bucket, Key: new("copy"), UploadId: upload}))
		if *listed.Parts[0].ETag != *etags[want] {
			t.Errorf("the part that was copied from %s is another key's", source)
		}
	}
}

// A goneClient left when the ledger was at a position.
type goneClient struct {
	api.Client
	at object.Version
}

func (goneClient) IsWaitingAt(object.Version) bool { return false }
func (goneClient) HasLeft() bool                   { return true }
func (g goneClient) Fence() object.Version         { return g.at }

func TestAnAbandonedCopyTakesNoSourceThatWasWrittenAfterItsClientLeft(t *testing.T) {
	var cfg s3.Config
	r := newRig(t, func(c *s3.Config) { cfg = *c })
	r.put("draft", "fit to print")
	upload := r.begin("copy")
	gone := goneClient{Client: api.ClientOf(r.ctx), at: r.box.Position()}
	door := s3.New(cfg)
	late := r
	late.server = httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		door.ServeHTTP(w, req.WithContext(api.WithClient(req.Context(), gone)))
	}))
	defer late.server.Close()
	late = late.as(access.Root([]byte(secret)))

	r.put("secret", "for the board only")
	whole, part := late.copyBothWays("clips/secret", upload)
	r.refused("ServiceUnavailable")(nil, whole)
	r.refused("ServiceUnavailable")(nil, part)
	r.refused("NoSuchKey")(r.GetObject(r.ctx, r.getting("copy")))

	must(0, errors.Join(late.copyBothWays("clips/draft", upload)))
	r.reads(r.getting("copy"), "fit to print")
}
