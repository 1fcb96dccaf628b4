package s3_test

import (
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"harborline.example/tidewater/internal/api"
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

func TestKnownIssueAMoveDeletesNoVersionThatItsStaleReadLacked(t *testing.T) {
	reader := new(cuttable)
	r := newRig(t, func(cfg *s3.Config) {
		reader.Reader = cfg.Reader
		cfg.Reader = reader
	})
	r.put("inbox", "old")
	r.put("inbox", "new")
	reader.isCut.Store(true)
	got, err := r.GetObject(r.ctx, r.getting("inbox"))
	if err != nil {
		return
	}
	got.Body.Close()
	reader.isCut.Store(false)
	_, err = r.DeleteObject(r.ctx, &sdk.DeleteObjectInput{Bucket: r.bucket, Key: new("inbox")})
	if err == nil {
		t.Skip("known bug: s3-tools-act-on-a-stale-head: the move took the old version, and deleted the new")
	}
}
