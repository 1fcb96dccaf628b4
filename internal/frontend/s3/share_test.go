package s3_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"harborline.example/tidewater/internal/frontend/s3"
	"harborline.example/tidewater/internal/httpd/intake"
)

func TestAWriteWithNoBodyNeedsAPlaceInThePortLikeAnUpload(t *testing.T) {
	const noRoom = 0
	r := newRigWithoutBucket(t, func(cfg *s3.Config) { cfg.Uploads = intake.New(quota(0), 1<<30).Door(noRoom) })
	key := new("k")
	refused := r.refused("ServiceUnavailable")
	refused(r.DeleteObject(r.ctx, &sdk.DeleteObjectInput{Bucket: r.bucket, Key: key}))
	refused(r.DeleteObjectTagging(r.ctx, &sdk.DeleteObjectTaggingInput{Bucket: r.bucket, Key: key}))
	refused(r.CreateMultipartUpload(r.ctx, &sdk.CreateMultipartUploadInput{Bucket: r.bucket, Key: key}))
	refused(r.DeleteBucket(r.ctx, &sdk.DeleteBucketInput{Bucket: r.bucket}))

	deletion := must(sdk.NewPresignClient(r.Client).PresignDeleteObject(r.ctx, &sdk.DeleteObjectInput{Bucket: r.bucket, Key: key}))
	answer := httptest.NewRecorder()
	r.server.Config.Handler.ServeHTTP(answer, httptest.NewRequest(http.MethodDelete, deletion.URL, strings.NewReader("never read")))
	if answer.Code != http.StatusServiceUnavailable {
		t.Errorf("a deletion with a body got %d", answer.Code)
	}
}

func TestAnEmptyObjectTakesOnePlaceInThePortAndGivesItBack(t *testing.T) {
	const roomForOne = 150 << 10
	r := newRig(t, func(cfg *s3.Config) { cfg.Uploads = intake.New(quota(0), 1<<30).Door(roomForOne) })
	for range 3 {
		r.put("empty", "")
	}
}
