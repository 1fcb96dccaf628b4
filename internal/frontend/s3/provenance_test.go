package s3_test

import (
	"strings"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// copies are the ways to give one key the bytes of another, or of itself, under other headers and tags.
var copies = map[string]func(r rig, from, to string){
	"whole": func(r rig, from, to string) {
		must(r.CopyObject(r.ctx, &sdk.CopyObjectInput{
			Bucket:            r.bucket,
			Key:               &to,
			CopySource:        new("clips/" + from),
			MetadataDirective: types.MetadataDirectiveReplace,
			TaggingDirective:  types.TaggingDirectiveReplace,
		}))
	},
	"in parts": func(r rig, from, to string) {
		id := must(r.CreateMultipartUpload(r.ctx, &sdk.CreateMultipartUploadInput{Bucket: r.bucket, Key: &to})).UploadId
		sent := must(r.UploadPart(r.ctx, &sdk.UploadPartInput{Bucket: r.bucket, Key: &to, UploadId: id, PartNumber: new(int32(1)), Body: strings.NewReader("")}))
		copied := must(r.UploadPartCopy(r.ctx, &sdk.UploadPartCopyInput{Bucket: r.bucket, Key: &to, UploadId: id, PartNumber: new(int32(2)), CopySource: new("clips/" + from)}))
		parts := []types.CompletedPart{{PartNumber: new(int32(1)), ETag: sent.ETag}, {PartNumber: new(int32(2)), ETag: copied.CopyPartResult.ETag}}
		must(r.CompleteMultipartUpload(r.ctx, &sdk.CompleteMultipartUploadInput{Bucket: r.bucket, Key: &to, UploadId: id, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts}}))
	},
}

func TestEveryCopyOfAStrangersBytesIsUnvettedAndNoCopyOfAPublishersIs(t *testing.T) {
	sources := map[string]api.Upload{
		"an origin's":              {Origin: &object.Origin{}},
		"a service's":              {Unvetted: true},
		"a service's, in format 6": {Tags: object.ModuleTags},
		"a publisher's":            {},
	}
	for way, copyKey := range copies {
		for whose, upload := range sources {
			t.Run(whose+" "+way, func(t *testing.T) {
				r := newRig(t)
				upload.Name = "clips/a.wasm"
				upload.Body = strings.NewReader("code")
				must(r.box.Publish(r.ctx, upload))
				from := "a.wasm"
				for _, to := range []string{"a.wasm", "a.bin", "b.wasm"} {
					copyKey(r, from, to)
					if newest, _ := r.box.Newest(object.Name("clips/" + to)); newest.IsUnvetted() == (whose == "a publisher's") {
						t.Errorf("the copy at %s is unvetted: %v", to, newest.IsUnvetted())
					}
					from = to
				}
			})
		}
	}
}
