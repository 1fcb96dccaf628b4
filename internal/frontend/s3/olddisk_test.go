package s3_test

import (
	"net/http"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/object"
)

func TestABoxWithAnOldDiskJudgesNoKeyAndAnswersNoPreflightUntilItHasCaughtUp(t *testing.T) {
	network := newRig(t)
	network.put("inbox", "old")
	restored := network.box.CutOff()
	restored.Lost = object.ErrTooFarBehind
	r := at(t, restored, []byte(secret))
	madeSince := r.as(network.keys(access.Grant{Role: access.Publisher, Buckets: []string{"clips"}}))
	for _, tool := range []rig{r, madeSince} {
		tool.refused("ServiceUnavailable")(tool.GetObject(r.ctx, r.getting("inbox")))
		tool.refused("ServiceUnavailable")(tool.DeleteObject(r.ctx, &sdk.DeleteObjectInput{Bucket: r.bucket, Key: new("inbox")}))
	}
	if got := r.plainly(http.MethodOptions, r.server.URL+"/clips/inbox", ""); got != http.StatusServiceUnavailable {
		t.Errorf("a preflight got %d", got)
	}
}
