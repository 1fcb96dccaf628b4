package s3_test

import (
	"context"
	"strings"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/frontend/s3"
	"harborline.example/tidewater/internal/frontend/s3/parts"
	"harborline.example/tidewater/internal/object"
)

// An unheard stager is that of a box that can't reach the ledger's leader.
type unheard struct{ apitest.OnlyFiles }

func (unheard) Abort(context.Context, object.Name, object.StagingID) (bool, error) {
	return false, object.Refuse(object.NotNow, "there is no leader")
}

func (r rig) beginWithOnePart(key string) (id *string, completion *sdk.CompleteMultipartUploadInput) {
	id = must(r.CreateMultipartUpload(r.ctx, &sdk.CreateMultipartUploadInput{Bucket: r.bucket, Key: &key})).UploadId
	sent := must(r.UploadPart(r.ctx, &sdk.UploadPartInput{Bucket: r.bucket, Key: &key, UploadId: id, PartNumber: new(int32(1)), Body: strings.NewReader("soup")}))
	named := &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: sent.ETag}}}
	return id, &sdk.CompleteMultipartUploadInput{Bucket: r.bucket, Key: &key, UploadId: id, MultipartUpload: named}
}

func TestAnAbortThatTheLedgerHasNotPassedEndsNoUpload(t *testing.T) {
	r := newRig(t, func(cfg *s3.Config) { cfg.Parts = must(parts.Open(t.TempDir(), store.NewBudget(1<<20), unheard{})) })
	id, completion := r.beginWithOnePart("menu")
	for _, aborted := range []*string{id, new("ANOTHERBOXS")} {
		r.refused("ServiceUnavailable")(r.AbortMultipartUpload(r.ctx, &sdk.AbortMultipartUploadInput{Bucket: r.bucket, Key: new("menu"), UploadId: aborted}))
	}
	must(r.CompleteMultipartUpload(r.ctx, completion))
}

func TestNoKeyCompletesAnUploadThatARevokedOneBegan(t *testing.T) {
	r := newRig(t)
	keyring := access.New(r.box, []byte(secret))
	leaked := must(keyring.Create(r.ctx, access.Grant{Role: access.Publisher}))
	_, completion := r.as(leaked).beginWithOnePart("menu")
	must(0, keyring.Revoke(r.ctx, leaked.AccessKey))
	r.refused("NoSuchUpload")(r.CompleteMultipartUpload(r.ctx, completion))
}
