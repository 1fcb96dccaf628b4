package keep_test

import (
	"errors"
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/custody/custodytest"
)

func TestAPublishThatItsHoldersWithholdFromAKeeperIsNotSettledByARetry(t *testing.T) {
	scenarioOf(t, members(10_000, roomy, roomy), func(t *testing.T, n *custodytest.Network) {
		n.Log.BeginKeeping()
		n.Log.Refuse(func() (commit bool, err error) {
			for _, box := range n.Names(keepers...) {
				n.Box(box).Disk.Delete("floor/")
			}
			return true, nil
		})
		for range 50 {
			_, err := n.PublishKept(keepers[0], n.Upload(200_000))
			if unanswered, isWithheld := errors.AsType[*api.Unanswered](err); isWithheld {
				if unanswered.Settle(t.Context()) == nil {
					t.Error("it was settled, and no box has it")
				}
				return
			}
		}
		t.Error("every floor had a trusted box")
	})
}
