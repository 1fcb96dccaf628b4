package s3_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/frontend/s3"
	"harborline.example/tidewater/internal/object"
)

type trustedHolders struct{ areDenied atomic.Bool }

func (k *trustedHolders) Withheld(_ context.Context, versions []object.Version) map[object.Version]bool {
	return map[object.Version]bool{versions[0]: k.areDenied.Load()}
}

// uploadOnePart gives the request that completes the upload.
func (r rig) uploadOnePart() *sdk.CompleteMultipartUploadInput {
	key := new("clip")
	id := must(r.CreateMultipartUpload(r.ctx, &sdk.CreateMultipartUploadInput{Bucket: r.bucket, Key: key})).UploadId
	part := types.CompletedPart{PartNumber: new(int32(1))}
	part.ETag = must(r.UploadPart(r.ctx, &sdk.UploadPartInput{Bucket: r.bucket, Key: key, UploadId: id, PartNumber: part.PartNumber, Body: strings.NewReader("upload")})).ETag
	return &sdk.CompleteMultipartUploadInput{Bucket: r.bucket, Key: key, UploadId: id, MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{part}}}
}

func TestACompletionRepeatedAtABoxWithoutItsPartsWaitsForATrustedHolder(t *testing.T) {
	trusted := new(trustedHolders)
	r := newRig(t, func(cfg *s3.Config) { cfg.TrustedHolders = trusted })
	completion := r.uploadOnePart()
	first := must(r.CompleteMultipartUpload(r.ctx, completion)) // which leaves only the record, as another box would have

	trusted.areDenied.Store(true)
	r.refused("ServiceUnavailable")(r.CompleteMultipartUpload(r.ctx, completion))
	trusted.areDenied.Store(false)
	if again := must(r.CompleteMultipartUpload(r.ctx, completion)); *again.VersionId != *first.VersionId {
		t.Errorf("one upload made versions %s and %s", *first.VersionId, *again.VersionId)
	}
}

// A withholder records each publish, and gives no trusted holder its bytes.
type withholder struct {
	api.Publisher
	publishes atomic.Int32
}

func (w *withholder) Publish(ctx context.Context, u api.Upload) (object.Record, error) {
	w.publishes.Add(1)
	rec := must(w.Publisher.Publish(ctx, u))
	return rec, &api.Unanswered{Err: api.ErrWithheld(rec.Version), Settle: func(context.Context) error { return nil }}
}

func TestACompletionRepeatedAtTheBoxWithItsPartsWaitsForATrustedHolderAndPublishesOnce(t *testing.T) {
	trusted := new(trustedHolders)
	trusted.areDenied.Store(true)
	holders := new(withholder)
	r := newRig(t, func(cfg *s3.Config) {
		cfg.TrustedHolders = trusted
		holders.Publisher = cfg.Publisher
		cfg.Publisher = holders
	})
	completion := r.uploadOnePart()
	for range 2 {
		r.refused("ServiceUnavailable")(r.CompleteMultipartUpload(r.ctx, completion))
	}
	trusted.areDenied.Store(false)
	must(r.CompleteMultipartUpload(r.ctx, completion))
	if holders.publishes.Load() != 1 {
		t.Errorf("one upload was published %d times", holders.publishes.Load())
	}
}
