package s3_test

import (
	"strings"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

func TestARetriedCompletionIsNotAcknowledgedWhileItsRecordIsOnTooFewDisks(t *testing.T) {
	r, box := newLaggard(t)
	key := new("clip")
	id := must(r.CreateMultipartUpload(r.ctx, &sdk.CreateMultipartUploadInput{Bucket: r.bucket, Key: key})).UploadId
	part := types.CompletedPart{PartNumber: new(int32(1))}
	part.ETag = must(r.UploadPart(r.ctx, &sdk.UploadPartInput{Bucket: r.bucket, Key: key, UploadId: id, PartNumber: part.PartNumber, Body: strings.NewReader("upload")})).ETag
	completion := &sdk.CompleteMultipartUploadInput{Bucket: r.bucket, Key: key, UploadId: id, MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{part}}}

	box.change(func() {
		box.loseAnswer = func(commit func()) {
			commit() // so this box has the record, and no write can be saved
			box.cutOff = true
		}
	})
	r.refused("ServiceUnavailable")(r.CompleteMultipartUpload(r.ctx, completion))
	r.refused("ServiceUnavailable")(r.CompleteMultipartUpload(r.ctx, completion))
	box.change(func() { box.cutOff = false })
	first := must(r.CompleteMultipartUpload(r.ctx, completion))
	if again := must(r.CompleteMultipartUpload(r.ctx, completion)); *again.VersionId != *first.VersionId {
		t.Errorf("one upload made versions %s and %s", *first.VersionId, *again.VersionId)
	}
	r.reads(r.getting(*key), "upload")
}
