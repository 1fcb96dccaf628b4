package repair_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// amongOrdinary is scenario with one version, in a network whose only trusted box is too small to hold it.
func amongOrdinary(t *testing.T, sites, boxes int, play func(t *testing.T, n *custodytest.Network, rec object.Record)) {
	t.Parallel()
	members := []roster.Member{{Box: "z-0", Site: "z", Trusted: true, DiskBytes: 1}}
	for i := range sites * boxes {
		site := roster.Site(fmt.Sprint("s", i/boxes))
		members = append(members, roster.Member{Box: roster.Box(fmt.Sprintf("%s-%d", site, i%boxes)), Site: site, DiskBytes: roomy})
	}
	synctest.Test(t, func(t *testing.T) {
		n := custodytest.StartMembers(t, 1, members)
		rec, err := n.Try("z-0", n.Upload(2000))
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		play(t, n, rec)
	})
}

// siteOf lists a box and its site-mates.
func siteOf(n *custodytest.Network, box roster.Box) []roster.Box {
	return custody.Boxes(n.Roster().In(n.Box(box).Net.Self().Site))
}

// conspire steals a holder and two other boxes, which would not be chosen by chance. The holder asks to have those named, and calls the honest holders silent.
func conspire(t *testing.T, n *custodytest.Network, rec object.Record) (stolen []roster.Box) {
	thief := rec.Holders[0]
	accomplices := n.Names(rec.Holders...)[:2]
	n.Lie(t.Context(), thief, []object.Record{rec})
	for _, box := range accomplices {
		n.Resize(box, 10_000)
		n.Vouch(box)
		if n.AskToMove(rec, thief, box) == nil {
			t.Errorf("%s is not the rover, and has had %s named", thief, box)
		}
	}
	time.Sleep(2 * deadline)
	if !slices.Equal(n.Log.Names(rec), slices.Sorted(slices.Values(rec.Holders))) {
		t.Errorf("the thief has had the names changed from %v to %v", rec.Holders, n.Log.Names(rec))
	}
	return append(accomplices, thief)
}

func expectCopies(t *testing.T, n *custodytest.Network, rec object.Record, want int, besides ...roster.Box) {
	t.Helper()
	if on := without(n.Holding(rec), besides...); len(on) != want {
		t.Errorf("besides %v, version %d is on %v, and should be on %d boxes", besides, rec.Version, on, want)
	}
}

func TestAStolenHolderCannotHaveOtherStolenBoxesCounted(t *testing.T) {
	for name, end := range map[string]func(*testing.T, *custodytest.Network, roster.Box){
		"the honest holders die": func(_ *testing.T, n *custodytest.Network, box roster.Box) { n.Crash(box) },
		"they are drained":       func(t *testing.T, n *custodytest.Network, box roster.Box) { expectDrained(t, n, box, deadline) },
	} {
		t.Run(name, func(t *testing.T) {
			amongOrdinary(t, 8, 3, func(t *testing.T, n *custodytest.Network, rec object.Record) {
				stolen := conspire(t, n, rec)
				for _, honest := range rec.Holders[1:] { // with time to repair between
					end(t, n, honest)
					time.Sleep(5 * deadline)
				}
				expectCopies(t, n, rec, custody.FloorBoxes-1, slices.Concat(stolen, rec.Holders)...)
			})
		})
	}
}

func TestAStolenHoldersNamesStopNoRepairInACut(t *testing.T) {
	amongOrdinary(t, 8, 3, func(t *testing.T, n *custodytest.Network, rec object.Record) {
		stolen := conspire(t, n, rec)
		n.Log.SetLeader(false)
		n.Crash(rec.Holders[1])
		time.Sleep(deadline + 10*time.Second) // the thief may have the first turn
		expectCopies(t, n, rec, custody.FloorBoxes-1, append(stolen, rec.Holders[1])...)
		time.Sleep(10 * deadline)
		if made := adopted(n, n.Names(append(stolen, rec.Holders[1])...)...); made != 1 {
			t.Errorf("%d copies were made to replace one", made)
		}
	})
}

func TestADrainEndsThoughHoldersHaveDiedInPairs(t *testing.T) {
	amongOrdinary(t, 12, 1, func(t *testing.T, n *custodytest.Network, rec object.Record) {
		var dead []roster.Box
		for _, together := range []int{2, 2, 1, 1} {
			for _, box := range without(n.Holding(rec), dead...)[:together] {
				n.Crash(box)
				dead = append(dead, box)
			}
			time.Sleep(3 * deadline)
		}
		expectDrained(t, n, without(n.Holding(rec), dead...)[0], deadline)
		expectCopies(t, n, rec, custody.FloorBoxes, dead...)
	})
}

func TestADrainEndsThoughTheDeadHaveFilledARecord(t *testing.T) {
	var err error
	amongOrdinary(t, 16, 1, func(t *testing.T, n *custodytest.Network, rec object.Record) {
		var dead []roster.Box
		for range 11 {
			dead = append(dead, without(n.Holding(rec), dead...)[0])
			n.Crash(dead[len(dead)-1])
			time.Sleep(3 * deadline)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 2*deadline)
		defer cancel()
		err = n.Drain(ctx, without(n.Holding(rec), dead...)[0])
		if live := without(n.Holding(rec), dead...); len(live) < custody.FloorBoxes {
			t.Errorf("the version is only on %v", live)
		}
	})
	if err != nil {
		t.Error(err)
	}
}

// standInForItself steals a holder's site, which falls silent and comes back. An honest holder then dies. It returns the real copies left.
func standInForItself(n *custodytest.Network, rec object.Record) []roster.Box {
	thief := rec.Holders[0]
	stolen := siteOf(n, thief)
	for _, box := range stolen {
		n.Steal(box, custodytest.Thief{Says: custody.Holds, Verifies: true})
	}
	n.Crash(thief)
	time.Sleep(2 * deadline)
	n.Steal(thief, custodytest.Thief{Says: custody.Holds, Verifies: true})
	n.Crash(rec.Holders[1])
	time.Sleep(5 * deadline)
	return without(n.Holding(rec), append(stolen, rec.Holders[1])...)
}

func TestAStolenSiteCannotHaveMoreOfItsBoxesCounted(t *testing.T) {
	amongOrdinary(t, 8, 3, func(t *testing.T, n *custodytest.Network, rec object.Record) {
		if honest := standInForItself(n, rec); len(honest) < custody.FloorBoxes-1 {
			t.Errorf("the only real copy is on %v", honest)
		}
	})
}

func TestAStolenHolderThatIsForEverFetchingHoldsUpADrainOnlyForMinutes(t *testing.T) {
	amongOrdinary(t, 12, 1, func(t *testing.T, n *custodytest.Network, rec object.Record) {
		n.Steal(rec.Holders[0], custodytest.Thief{Says: custody.Lacks, Lacks: map[object.CopysetID]int{rec.Copyset: 1}})
		expectDrained(t, n, rec.Holders[1], 4*deadline)
		expectCopies(t, n, rec, custody.FloorBoxes, rec.Holders[0])
	})
}

func TestAStolenRoverGainsNoSecondCopyByFallingSilent(t *testing.T) {
	amongOrdinary(t, 12, 1, func(t *testing.T, n *custodytest.Network, rec object.Record) {
		rover := object.Rover(rec.Holders)
		n.Crash(rover)
		time.Sleep(3 * deadline)
		standIn := without(n.Holding(rec), rec.Holders...)[0]
		claimant := without(n.Names(rec.Holders...), standIn)[0]
		if err := n.Box(standIn).Repairer.HandOn(t.Context(), rec, claimant); err != nil {
			t.Fatal(err)
		}
		n.Resize(rover, 10_000) // so that it would not be chosen by chance
		stolen := []roster.Box{rover, claimant}
		for _, box := range stolen {
			n.Steal(box, custodytest.Thief{Says: custody.Holds, Verifies: true})
		}
		time.Sleep(deadline)
		n.Crash(rec.Holders[0])
		time.Sleep(5 * deadline)
		expectCopies(t, n, rec, custody.FloorBoxes-1, append(stolen, rec.Holders[0])...)
	})
}
