package keep_test

import (
	"errors"
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/custody/custodytest"
)

// Otherwise a repeated completion of an S3 upload would publish it twice.
func TestAPublishThatIsRecordedAndWithheldFromTheTrustedHoldersSaysThatItMayHaveHappened(t *testing.T) {
	scenarioOf(t, members(10_000, roomy, roomy), func(t *testing.T, n *custodytest.Network) {
		n.Log.BeginKeeping()
		n.Log.Refuse(func() (commit bool, err error) {
			for _, box := range n.Names(trustedHolders...) {
				n.Box(box).Disk.Delete("floor/")
			}
			return true, nil
		})
		for range 50 {
			_, err := n.PublishKept(trustedHolders[0], n.Upload(1_000_000)) // too large for its publisher to have kept
			if _, isUnanswered := errors.AsType[*api.Unanswered](err); isUnanswered {
				return
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		t.Error("every floor had a trusted box")
	})
}
