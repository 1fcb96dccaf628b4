package s3_test

import (
	"context"
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/frontend/s3"
	"harborline.example/tidewater/internal/object"
)

// An unconfirmedReader has an overdue copy of every name, from an origin that is down.
type unconfirmedReader struct{ api.Reader }

func (unconfirmedReader) Open(_ context.Context, q api.Query) (api.Answer, error) {
	if q.ForCondition {
		return api.Answer{}, object.Refuse(object.NotNow, "the origin is down")
	}
	return api.Answer{Record: object.Record{Name: q.Name, Version: 7, Origin: &object.Origin{}}, Stale: true}, nil
}

func TestIfMatchIsNotTestedOnAStaleCopyFromAnOrigin(t *testing.T) {
	r := newRig(t, func(cfg *s3.Config) { cfg.Reader = unconfirmedReader{cfg.Reader} })
	err := r.box.Configure(r.ctx, *r.bucket, object.BucketChange{Origin: new("https://origin.test")})
	if err != nil {
		t.Fatal(err)
	}
	put := r.putting("menu", "edited")
	put.IfMatch = new(`"0123456789abcdef0123456789abcdef"`)
	r.refused("ServiceUnavailable")(r.PutObject(r.ctx, put))
}
