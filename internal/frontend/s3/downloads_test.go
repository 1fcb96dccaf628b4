package s3_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/frontend/s3"
	"harborline.example/tidewater/internal/object"
)

// A cuttable reader gives a name's version before the newest, marked stale, while it is cut off.
type cuttable struct {
	api.Reader
	isCut atomic.Bool
}

func (c *cuttable) Open(ctx context.Context, q api.Query) (api.Answer, error) {
	answer, err := c.Reader.Open(ctx, q)
	if err != nil || !c.isCut.Load() {
		return answer, err
	}
	if q.MinVersion != 0 {
		return api.Answer{}, object.Refuse(object.NotNow, "it is out of reach")
	}
	q.Version = answer.Record.Previous
	answer, err = c.Reader.Open(ctx, q)
	answer.Stale = true
	return answer, err
}

func TestACutThatBeginsOrHealsDuringADownloadFailsItAndSplicesNothing(t *testing.T) {
	const part = 5 << 20
	reader := new(cuttable)
	r := newRig(t, func(cfg *s3.Config) {
		reader.Reader = cfg.Reader
		cfg.Reader = reader
	})
	begin := func() { must(r.HeadObject(r.ctx, &sdk.HeadObjectInput{Bucket: r.bucket, Key: new("tiles")})) }
	last := r.getting("tiles")
	last.Range = new("bytes=5242880-")
	r.put("tiles", strings.Repeat("-", part)+"old")
	r.put("tiles", strings.Repeat("-", part)+"new")

	begin()
	reader.isCut.Store(true)
	r.refused("ServiceUnavailable")(r.GetObject(r.ctx, last))

	begin()
	r.reads(last, "old")
	reader.isCut.Store(false)
	r.refused("ServiceUnavailable")(r.GetObject(r.ctx, last))

	begin()
	r.reads(last, "new")
	r.put("tiles", strings.Repeat("-", part)+"own")
	r.reads(last, "own") // as on AWS, a publish takes effect at once
}
