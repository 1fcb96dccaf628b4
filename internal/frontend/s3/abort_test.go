package s3_test

import (
	"strings"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

func TestAnAbortSucceedsOnlyIfItsUploadWillNeverBePublished(t *testing.T) {
	for _, commits := range []bool{false, true} {
		r, box := newLaggard(t)
		r.put("fares", "old")
		key := new("fares")
		id := must(r.CreateMultipartUpload(r.ctx, &sdk.CreateMultipartUploadInput{Bucket: r.bucket, Key: key})).UploadId
		part := must(r.UploadPart(r.ctx, &sdk.UploadPartInput{Bucket: r.bucket, Key: key, UploadId: id, PartNumber: new(int32(1)), Body: strings.NewReader("new")}))
		all := &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag}}}
		box.change(func() {
			box.loseAnswer = func(commit func()) {
				if commits {
					commit()
				}
			}
		})
		r.refused("ServiceUnavailable")(r.CompleteMultipartUpload(r.ctx, &sdk.CompleteMultipartUploadInput{Bucket: r.bucket, Key: key, UploadId: id, MultipartUpload: all}))

		abort := &sdk.AbortMultipartUploadInput{Bucket: r.bucket, Key: key, UploadId: id}
		if commits {
			r.refused("NoSuchUpload")(r.AbortMultipartUpload(r.ctx, abort))
		} else {
			must(r.AbortMultipartUpload(r.ctx, abort))
			r.reads(r.getting("fares"), "old")
		}
	}
}
