package s3_test

import (
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"harborline.example/tidewater/internal/api"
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
