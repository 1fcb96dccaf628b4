package keep_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
)

// The trusted holders' spot checks take ten seconds a version, so only the holders' reports can find this many in time.
func TestOrdinaryHoldersTellTheTrustedHoldersOfEveryFloorThatTheyHaveLost(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		records := publishMany(t, n, 200, 1000)
		time.Sleep(soon)
		for _, box := range slices.DeleteFunc(n.Names(), isTrustedHolder) {
			n.Wipe(box)
		}
		time.Sleep(time.Minute)
		for _, rec := range records {
			n.ExpectFloor(rec)
		}
	})
}
