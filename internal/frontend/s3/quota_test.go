package s3_test

import (
	"context"
	"strings"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/frontend/s3"
	"harborline.example/tidewater/internal/frontend/s3/parts"
	"harborline.example/tidewater/internal/httpd/intake"
	"harborline.example/tidewater/internal/object"
)

// A quota is a ledger in which every bucket has so many bytes left.
type quota int64

func (quota) Bucket(string) object.Bucket                  { return object.Bucket{} }
func (q quota) Usage(string) (usedBytes, quotaBytes int64) { return 0, int64(q) }
func (quota) Confirm(context.Context, func() bool) error   { return nil }

func TestPartsMustFitTheirBucketsQuota(t *testing.T) {
	const partBytes = 800_000
	r := newRig(t, func(cfg *s3.Config) {
		cfg.Uploads = intake.New(quota(2*partBytes), 1<<30).Door(32 << 20)
		cfg.Parts = must(parts.Open(t.TempDir(), store.NewBudget(1<<30), apitest.OnlyFiles{}))
	})
	bytes := strings.Repeat("x", partBytes)
	r.put("source", bytes)
	key := new("joined")
	id := must(r.CreateMultipartUpload(r.ctx, &sdk.CreateMultipartUploadInput{Bucket: r.bucket, Key: key})).UploadId
	copyPart := func(number int32) (*sdk.UploadPartCopyOutput, error) {
		return r.UploadPartCopy(r.ctx, &sdk.UploadPartCopyInput{Bucket: r.bucket, Key: key, UploadId: id, PartNumber: &number, CopySource: new("clips/source")})
	}
	send := func(number int32, body string) (*sdk.UploadPartOutput, error) {
		return r.UploadPart(r.ctx, &sdk.UploadPartInput{Bucket: r.bucket, Key: key, UploadId: id, PartNumber: &number, Body: strings.NewReader(body)})
	}
	must(send(1, bytes))
	must(copyPart(2))
	must(send(2, bytes)) // in the other's place
	r.refused("InsufficientStorage")(send(3, "x"))
	r.refused("InsufficientStorage")(copyPart(3))
}
