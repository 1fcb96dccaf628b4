package s3_test

import (
	"context"
	"strings"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/frontend/s3"
	"harborline.example/tidewater/internal/object"
)

// A secretive reader's buckets are all private.
type secretive struct{ api.Reader }

func (s secretive) Open(ctx context.Context, q api.Query) (api.Answer, error) {
	answer, err := s.Reader.Open(ctx, q)
	answer.Private = true
	return answer, err
}

func TestAToolThatWritesBackAPrivateObjectsHeadersKeepsItsCacheControl(t *testing.T) {
	for _, own := range []string{`public, max-age=60, no-cache="x"`, ""} {
		r := newRig(t, func(cfg *s3.Config) { cfg.Reader = secretive{cfg.Reader} })
		in := r.putting("inbox", "hi")
		if own != "" {
			in.CacheControl = &own
		}
		must(r.PutObject(r.ctx, in))
		shown := must(r.HeadObject(r.ctx, &sdk.HeadObjectInput{Bucket: r.bucket, Key: in.Key})).CacheControl
		if !strings.HasPrefix(*shown, "private, no-cache") || strings.Contains(*shown, "public") {
			t.Errorf("caches are told %q", *shown)
		}
		must(r.CopyObject(r.ctx, &sdk.CopyObjectInput{
			Bucket: r.bucket, Key: in.Key, CopySource: new("clips/inbox"),
			MetadataDirective: types.MetadataDirectiveReplace, CacheControl: shown,
		}))
		rec, _ := r.box.Newest("clips/inbox")
		if got, has := rec.Meta[object.MetaCacheControl]; got != own || has != (own != "") {
			t.Errorf("the version had Cache-Control %q, and now has %q", own, got)
		}
	}
}
