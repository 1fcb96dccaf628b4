package repair_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// east are the boxes that follow a second ledger. The rest stay with the network's own.
var east = []roster.Box{"s3-0", "s4-0", "s5-0"}

func TestRivalsTakeNoCopiesFromEachOther(t *testing.T) {
	scenario(t, 7, 1, func(t *testing.T, n *custodytest.Network) {
		n.Follow(n.Fork(), east...)
		time.Sleep(5 * time.Second)
		for range 20 { // so that the numbers are in use on both sides
			if _, err := n.Try(east[0], n.Upload(1000)); err != nil {
				t.Fatal(err)
			}
		}
		records := n.Publish(20, 1000)
		n.Crash(records[0].Holders[0])
		time.Sleep(3 * time.Minute)
		for _, rec := range records {
			n.ExpectFloor(rec, append(slices.Clone(east), records[0].Holders[0])...)
			if slices.ContainsFunc(n.Log.Names(rec), func(box roster.Box) bool { return slices.Contains(east, box) }) {
				t.Errorf("version %d has the names %v", rec.Version, n.Log.Names(rec))
			}
		}
	})
}

func TestARivalsCopyIsNoReasonToLetGo(t *testing.T) {
	scenario(t, 6, 1, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 1000)[0]
		n.Follow(n.Fork(), rec.Holders[1:]...)
		time.Sleep(5 * time.Second)
		if n.Box(rec.Holders[0]).Repairer.HandOn(t.Context(), rec, n.Names(rec.Holders...)[0]) == nil {
			time.Sleep(deadline)
		}
		if !slices.Contains(n.Holding(rec), rec.Holders[0]) {
			t.Errorf("it is on %v, and the other ledger may erase it from %v", n.Holding(rec), rec.Holders[1:])
		}
	})
}

func TestWhatARivalReleasesIsMadeAgainOnThisSide(t *testing.T) {
	scenario(t, 6, 1, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 1000)[0]
		rival := rec.Holders[2]
		n.Follow(n.Fork(), rival)
		time.Sleep(5 * time.Second)
		if _, err := n.Box(rival).Publisher.Erase(t.Context(), rec.Name, rec.Version); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * deadline)
		n.ExpectFloor(rec, rival)
	})
}

func TestAnotherHistorysFilesAreAdoptedAndRepairedAndComeBackWithIt(t *testing.T) {
	scenario(t, 6, 1, func(t *testing.T, n *custodytest.Network) {
		kept := n.Publish(5, 1000)
		recovered := n.Fork()
		givenUp := n.Publish(5, 1000)
		moveAll(t, n, givenUp[0]) // so that some files are labelled with a version, and not a ticket
		time.Sleep(deadline)
		for range 30 {
			recovered.Edit(func(members []roster.Member) []roster.Member { return members })
		}

		n.Follow(recovered, n.Names()...)
		time.Sleep(3 * time.Minute)
		adopted := slices.DeleteFunc(recovered.Records(), func(r object.Record) bool { return r.Name.Bucket() != object.LostFound })
		if len(adopted) != len(givenUp) {
			t.Fatalf("of %d versions that were given up, %d were adopted", len(givenUp), len(adopted))
		}
		wiped := n.Holding(adopted[0])[0]
		n.Box(wiped).Disk.Delete("")
		n.Follow(recovered, wiped)
		time.Sleep(3 * time.Minute)
		for _, rec := range adopted {
			holders := n.Holding(rec)
			if len(holders) != 3 || slices.ContainsFunc(holders, func(box roster.Box) bool { return n.Box(box).Floor.Intent(rec.Upload) == nil }) {
				t.Fatalf("%s is on %v, or one of those has no intent", rec.Name, holders)
			}
		}

		n.Follow(n.Log, n.Names()...)
		time.Sleep(deadline)
		for _, rec := range slices.Concat(kept, givenUp) {
			n.ExpectFloor(rec)
		}
		n.ExpectSettled()
	})
}

func TestACopyThatWasMovedIsFoundUnderTheNumberThatARecoveryGaveIt(t *testing.T) {
	scenario(t, 6, 1, func(t *testing.T, n *custodytest.Network) {
		recovered := n.Fork()
		rec := n.Publish(1, 1000)[0]
		moveAll(t, n, rec) // so that its files are labelled with the number that is given up
		time.Sleep(deadline)
		for range 30 {
			recovered.Edit(func(members []roster.Member) []roster.Member { return members })
		}
		for _, box := range rec.Holders {
			n.Wipe(box) // or the restart would bring back the files that they let go of
		}
		salvaged := recovered.Salvage(rec)
		n.Follow(recovered, n.Names()...)
		time.Sleep(3 * time.Minute)
		n.ExpectFloor(salvaged)
	})
}
