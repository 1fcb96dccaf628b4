package s3_test

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws/middleware"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// A cache may keep a 200 or a 404 that says nothing of that, for as long as it likes.
func TestNoCacheMayKeepAnAnswerThatIsNotAnObject(t *testing.T) {
	r := newRig(t)
	missing := must(r.server.Client().Get(r.server.URL + "/clips/missing"))
	missing.Body.Close()
	if got := missing.Header.Get("Cache-Control"); got != "no-store" {
		t.Errorf("a missing name: got %d with Cache-Control %q", missing.StatusCode, got)
	}

	page := must(r.ListObjectsV2(r.ctx, &sdk.ListObjectsV2Input{Bucket: r.bucket}))
	listing := middleware.GetRawResponse(page.ResultMetadata).(*smithyhttp.Response)
	if got := listing.Header.Get("Cache-Control"); got != "no-store" {
		t.Errorf("a listing has Cache-Control %q", got)
	}
}
