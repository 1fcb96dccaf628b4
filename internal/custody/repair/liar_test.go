package repair_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	custody "harborline.example/tidewater/internal/custody/rules"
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

func TestALiarThatIsNoHolderCannotMakeAnEmptiedHolderResign(t *testing.T) {
	scenario(t, 4, 2, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		emptied := rec.Holders[0]
		n.Pause(rec.Holders[1]) // so that the copy is not yet restored
		n.Pause(rec.Holders[2])
		defer n.Resume(rec.Holders[1])
		defer n.Resume(rec.Holders[2])
		n.Wipe(emptied)
		time.Sleep(5 * time.Second)

		n.Tell(n.Names(rec.Holders...)[0], emptied, map[int]any{1: rec.Version, 2: custody.Holds, 5: true})
		time.Sleep(time.Second)
		if !slices.Contains(n.Log.Names(rec), emptied) {
			t.Errorf("%s has given up its name", emptied)
		}
	})
}

func TestALiarThatIntroducesManyDeadBoxesKeepsNoRecruitFromItsName(t *testing.T) {
	scenario(t, 40, 3, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		liar := rec.Holders[0]
		honest := rec.Holders[1]
		dead := append(n.Names(rec.Holders...)[:64], rec.Holders[2])
		for _, box := range dead {
			n.Crash(box)
		}
		n.Tell(liar, honest, map[int]any{1: rec.Version, 2: custody.Holds, 3: dead[:64]})
		time.Sleep(time.Second)
		n.Crash(liar)
		n.Vouch(liar)
		time.Sleep(5 * deadline)

		live := without(n.Holding(rec), append(dead, liar)...)
		if len(live) < 2 || len(without(live, n.Log.Names(rec)...)) > 0 {
			t.Errorf("the live copies are on %v, and the ledger names %v", live, n.Log.Names(rec))
		}
	})
}
