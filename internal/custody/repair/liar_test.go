package repair_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
)

func TestALiarThatTakesEveryCopyAndKeepsNoneStallsNoRepair(t *testing.T) {
	scenario(t, 5, 2, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		liar := rec.Holders[0]
		dead := rec.Holders[1]
		n.Crash(liar)
		n.Waver(liar)
		n.Crash(dead)
		time.Sleep(2 * deadline)
		n.ExpectFloor(rec, liar, dead)
	})
}

func TestALiarHidesNoCopyThatWasMadeWithNoLeader(t *testing.T) {
	scenario(t, 5, 2, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		liar := rec.Holders[0]
		n.Crash(liar)
		n.Vouch(liar)

		// Both honest holders are replaced while there is no leader to name their stand-ins. The liar never will.
		n.Log.SetLeader(false)
		for _, box := range rec.Holders[1:] {
			n.Crash(box)
			time.Sleep(2 * deadline)
		}
		n.Log.SetLeader(true)
		time.Sleep(deadline)

		honest := without(n.Holding(rec), rec.Holders...)
		listed := slices.Concat(n.Log.Names(rec), n.Log.Announcers(rec))
		if len(honest) < 2 || len(without(honest, listed...)) > 0 {
			t.Errorf("the live copies are on %v, and readers are told of %v", honest, listed)
		}
	})
}
