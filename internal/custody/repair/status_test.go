package repair_test

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// check has some boxes check their copies, and adds up what they find.
func check(t *testing.T, n *custodytest.Network, boxes ...roster.Box) (belowFloor, unconfirmed int) {
	t.Helper()
	for _, box := range boxes {
		found, err := n.Box(box).Repairer.Check(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		belowFloor += len(found.BelowFloor)
		unconfirmed += len(found.Unconfirmed)
	}
	return belowFloor, unconfirmed
}

func TestACheckTellsARepairThatIsYetToBeRecordedFromAShortFloor(t *testing.T) {
	amongOrdinary(t, 4, 2, func(t *testing.T, n *custodytest.Network, rec object.Record) {
		gone := rec.Holders[0]
		left := rec.Holders[1:]
		n.Wipe(gone)
		n.Crash(gone)
		if belowFloor, unconfirmed := check(t, n, left...); belowFloor != 2 || unconfirmed != 0 {
			t.Fatalf("with two copies, %d holders find the floor short, and %d unconfirmed", belowFloor, unconfirmed)
		}
		n.Log.SetLeader(false)
		for end := time.Now().Add(deadline); len(n.Holding(rec)) < 3 && time.Now().Before(end); {
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(time.Second)
		if belowFloor, unconfirmed := check(t, n, left...); belowFloor != 0 || unconfirmed != 2 {
			t.Errorf("with three copies, %d holders find the floor short, and %d unconfirmed", belowFloor, unconfirmed)
		}
		n.Log.SetLeader(true)
		time.Sleep(deadline)
		if belowFloor, unconfirmed := check(t, n, n.Holding(rec)...); belowFloor+unconfirmed != 0 {
			t.Errorf("in the end, %d holders find the floor short, and %d unconfirmed", belowFloor, unconfirmed)
		}
	})
}

// A drain waits for what this counts.
func TestABoxsLossesAreCountedBeyondThoseThatACheckLists(t *testing.T) {
	scenario(t, 4, 2, func(t *testing.T, n *custodytest.Network) {
		revoked := []roster.Box{"s2-1", "s3-1"}
		own := publishOn(t, n, 102, 100, "s0-0", "s2-1", "s3-1")
		for _, box := range revoked {
			n.Crash(box)
		}
		n.Wipe("s0-0")
		revoke(n, revoked...)
		time.Sleep(deadline)

		found, err := n.Box("s0-0").Repairer.Check(t.Context())
		if err != nil || found.Lost != len(own) || len(found.FirstLost) >= len(own) {
			t.Errorf("it found %d lost, listed %d, and got %v", found.Lost, len(found.FirstLost), err)
		}
	})
}
