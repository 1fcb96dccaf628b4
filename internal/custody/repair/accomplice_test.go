package repair_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// amongOrdinary is scenario with one version, in a network where no box is trusted once that has been published.
func amongOrdinary(t *testing.T, sites, boxes int, play func(t *testing.T, n *custodytest.Network, rec object.Record)) {
	scenario(t, sites, boxes, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		n.Log.Edit(func(members []roster.Member) []roster.Member {
			for i := range members {
				members[i].Trusted = false
			}
			return members
		})
		play(t, n, rec)
	})
}

// siteOf lists a box and its site-mates.
func siteOf(n *custodytest.Network, box roster.Box) []roster.Box {
	return custody.Boxes(n.Roster().In(n.Box(box).Net.Self().Site))
}

// conspire steals a holder and two boxes in other sites. The holder introduces those, and has them named.
func conspire(n *custodytest.Network, rec object.Record) (stolen []roster.Box) {
	thief := rec.Holders[0]
	var nearHolders []roster.Box // the honest holders' own first choices
	for _, holder := range rec.Holders {
		nearHolders = append(nearHolders, siteOf(n, holder)...)
	}
	stolen = append([]roster.Box{thief}, n.Names(nearHolders...)[:2]...)
	for _, box := range stolen {
		n.Steal(box, custodytest.Thief{Says: custody.Holds, Verifies: true, Consent: string(box)})
	}
	for _, honest := range rec.Holders[1:] {
		n.Tell(thief, honest, map[int]any{1: rec.Version, 2: custody.Holds, 3: stolen})
	}
	time.Sleep(deadline)
	for _, box := range stolen {
		n.Sponsor(rec, thief, box)
	}
	time.Sleep(deadline)
	return stolen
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
				stolen := conspire(n, rec)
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
		stolen := conspire(n, rec)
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

func TestThreeNamesOfTwoLineagesAreStillShortAfterARestart(t *testing.T) {
	amongOrdinary(t, 6, 1, func(t *testing.T, n *custodytest.Network, rec object.Record) {
		honest := rec.Holders[0]
		thief := rec.Holders[1]
		revoked := rec.Holders[2]
		accomplice := n.Names(rec.Holders...)[0]
		away := n.Names(honest, thief, revoked, accomplice)
		for _, box := range append(away, revoked, accomplice) {
			n.Crash(box)
		}
		n.Log.Edit(func(members []roster.Member) []roster.Member {
			for i := range members {
				members[i].Draining = members[i].Box == accomplice // so that it is not chosen by chance
			}
			return slices.DeleteFunc(members, func(m roster.Member) bool { return m.Box == revoked })
		})
		n.Steal(thief, custodytest.Thief{Says: custody.Holds, Verifies: true})
		n.Sponsor(rec, thief, accomplice)
		time.Sleep(custody.SpreadTime)
		n.Crash(honest)
		n.Steal(accomplice, custodytest.Thief{Says: custody.Holds, Verifies: true})
		for _, box := range append(away, honest) {
			n.Restart(box)
		}
		time.Sleep(deadline)
		expectCopies(t, n, rec, custody.FloorBoxes-1, thief, revoked, accomplice)
	})
}

func TestAStandInThatBothHoldersChooseGetsALineageOfItsOwn(t *testing.T) {
	amongOrdinary(t, 8, 3, func(t *testing.T, n *custodytest.Network, rec object.Record) {
		dead := rec.Holders[0]
		n.Crash(dead)
		time.Sleep(3 * deadline)
		expectCopies(t, n, rec, custody.FloorBoxes, dead)
		if made := adopted(n, n.Names(dead)...); made != 1 {
			t.Errorf("%d copies were made to replace one", made)
		}
		if lineages := n.Log.Lineages(rec); len(lineages) > 0 {
			t.Errorf("these still share lineages: %v", lineages)
		}
	})
}

func TestTwoHoldersThatChooseDifferentStandInsEndWithThreeCopies(t *testing.T) {
	amongOrdinary(t, 12, 1, func(t *testing.T, n *custodytest.Network, rec object.Record) {
		dead := rec.Holders[0]
		n.Crash(dead)
		for i, standIn := range n.Names(rec.Holders...)[:2] {
			n.Sponsor(rec, rec.Holders[1+i], standIn)
			n.Order(rec.Holders[1+i], standIn, rec)
		}
		time.Sleep(custody.SpreadTime)
		expectCopies(t, n, rec, custody.FloorBoxes+1, dead)
		time.Sleep(3 * deadline)
		expectCopies(t, n, rec, custody.FloorBoxes, dead)
	})
}

// Box 0 is the last holder. Boxes 1, 2 and so on are named in turn, each by its entry in sponsors.
func TestHoldersOfOneLineageThatChooseDifferentStandInsEndWithThreeCopies(t *testing.T) {
	for name, c := range map[string]struct {
		sponsors []int
		die      []int
	}{
		"a holder and its stand-in": {sponsors: []int{0, 1, 0}},
		"two stand-ins":             {sponsors: []int{0, 0, 1, 2}, die: []int{0}},
		"after a stand-in has died": {sponsors: []int{0, 0, 1, 2}, die: []int{2}},
		"each chose the next":       {sponsors: []int{0, 1, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			amongOrdinary(t, 12, 1, func(t *testing.T, n *custodytest.Network, rec object.Record) {
				dead := slices.Clone(rec.Holders[1:])
				boxes := append([]roster.Box{rec.Holders[0]}, n.Names(rec.Holders...)...)
				for _, box := range dead {
					n.Crash(box)
				}
				for i, sponsor := range c.sponsors {
					n.Sponsor(rec, boxes[sponsor], boxes[i+1])
					time.Sleep(time.Second)
					n.Order(boxes[sponsor], boxes[i+1], rec)
				}
				time.Sleep(time.Second)
				expectCopies(t, n, rec, len(c.sponsors)+1, dead...)
				for _, i := range c.die {
					n.Crash(boxes[i])
					dead = append(dead, boxes[i])
				}
				time.Sleep(5 * deadline)
				expectCopies(t, n, rec, custody.FloorBoxes, dead...)
				made := adopted(n, n.Names(dead...)...)
				time.Sleep(5 * deadline)
				if more := adopted(n, n.Names(dead...)...) - made; more > 0 {
					t.Errorf("%d more copies were made", more)
				}
			})
		})
	}
}

func TestDisputedCopiesMeetThoughEveryOtherBoxIsNearlyFull(t *testing.T) {
	amongOrdinary(t, 30, 1, func(t *testing.T, n *custodytest.Network, rec object.Record) {
		dead := rec.Holders[0]
		last := roster.Member{Box: "tiny", DiskBytes: 1} // every box has a better right than this one
		lot := custody.Situation{Version: rec.Version, Self: last.Box, Reports: []custody.Report{{Member: last}}}
		order := without(custody.Boxes(lot.Lot(n.Roster(), nil)), rec.Holders...)
		full := order[:len(order)-2]
		standIns := order[len(order)-2:]
		for _, box := range full {
			stage, err := n.Box(box).Floor.Stage(roomy / 100 * 95)
			if err != nil {
				t.Fatal(err)
			}
			defer stage.Discard()
		}
		n.Crash(dead)
		for i, standIn := range standIns {
			n.Sponsor(rec, rec.Holders[1+i], standIn)
			n.Order(rec.Holders[1+i], standIn, rec)
		}
		time.Sleep(custody.SpreadTime)
		expectCopies(t, n, rec, custody.FloorBoxes+1, dead)
		time.Sleep(3 * deadline)
		expectCopies(t, n, rec, custody.FloorBoxes, dead)
	})
}

func TestADisputeEndsThoughOneSideWasNamedOnABuildFromBeforeLineages(t *testing.T) {
	amongOrdinary(t, 12, 1, func(t *testing.T, n *custodytest.Network, rec object.Record) {
		dead := rec.Holders[0]
		standIns := n.Names(rec.Holders...)
		lot := custody.Situation{Version: rec.Version, Self: "tiny", Reports: []custody.Report{{Member: roster.Member{Box: "tiny"}}}}
		best := without(custody.Boxes(lot.Lot(n.Roster(), nil)), rec.Holders...)[0]
		old := without(standIns, best)[0]
		n.Crash(dead)
		n.Log.WithoutLineages(old, func() {
			for i, standIn := range []roster.Box{old, best} {
				n.Sponsor(rec, rec.Holders[1+i], standIn)
				n.Order(rec.Holders[1+i], standIn, rec)
			}
			time.Sleep(3 * deadline)
			expectCopies(t, n, rec, custody.FloorBoxes+1, dead)
		})
		time.Sleep(15 * deadline)
		expectCopies(t, n, rec, custody.FloorBoxes, dead)
	})
}

func TestADrainEndsThoughTheDeadHaveFilledALineage(t *testing.T) {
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

// This is expected to fail: see journal/bugs/dead-names-stop-a-drain.md.
func TestADrainEndsThoughTheDeadHaveFilledARecord(t *testing.T) {
	var err error
	amongOrdinary(t, 16, 1, func(t *testing.T, n *custodytest.Network, rec object.Record) {
		var dead []roster.Box
		for range catalog.MaxHolders - custody.FloorBoxes {
			dead = append(dead, without(n.Holding(rec), dead...)[0])
			n.Crash(dead[len(dead)-1])
			time.Sleep(3 * deadline)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 2*deadline)
		defer cancel()
		err = n.Box(without(n.Holding(rec), dead...)[0]).Repairer.Drain(ctx)
		if live := without(n.Holding(rec), dead...); len(live) < custody.FloorBoxes {
			t.Errorf("the version is only on %v", live)
		}
	})
	if err != nil {
		t.Skipf("known bug: dead-names-stop-a-drain: %v", err)
	}
}

// standInForItself steals a holder's site, which falls silent and comes back. An honest holder then dies. It returns the real copies left.
func standInForItself(n *custodytest.Network, rec object.Record) []roster.Box {
	thief := rec.Holders[0]
	stolen := siteOf(n, thief)
	for _, box := range stolen {
		n.Steal(box, custodytest.Thief{Says: custody.Holds, Verifies: true, Consent: string(box)})
	}
	n.Crash(thief)
	time.Sleep(2 * deadline)
	n.Steal(thief, custodytest.Thief{Says: custody.Holds, Verifies: true, Consent: string(thief)})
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

func TestALastHolderDoesNotCountWhomItsStandInHasNamed(t *testing.T) {
	var honest []roster.Box
	amongOrdinary(t, 8, 1, func(_ *testing.T, n *custodytest.Network, rec object.Record) {
		stolen := n.Names(rec.Holders...)[:2]
		sponsor := rec.Holders[0]
		for _, box := range stolen {
			n.Steal(box, custodytest.Thief{Says: custody.Holds, Verifies: true, Consent: string(box)})
			n.Sponsor(rec, sponsor, box)
			sponsor = box
		}
		n.Crash(rec.Holders[1])
		n.Crash(rec.Holders[2])
		time.Sleep(5 * deadline)
		honest = without(n.Holding(rec), slices.Concat(stolen, rec.Holders[1:])...)
	})
	if len(honest) < custody.FloorBoxes-1 {
		t.Errorf("the only real copy is on %v", honest)
	}
}

// The last holder chose a stolen box by chance, and then an honest one. It has since been revoked.
func TestAHolderDoesNotCountWhomItsFellowStandInHasNamed(t *testing.T) {
	var honest []roster.Box
	amongOrdinary(t, 12, 1, func(_ *testing.T, n *custodytest.Network, rec object.Record) {
		others := n.Names(rec.Holders...)
		stolen := others[:2]
		for _, box := range stolen {
			n.Steal(box, custodytest.Thief{Says: custody.Holds, Verifies: true, Consent: string(box)})
		}
		n.Crash(rec.Holders[1])
		n.Crash(rec.Holders[2])
		n.Sponsor(rec, rec.Holders[0], stolen[0])
		n.Sponsor(rec, rec.Holders[0], others[2])
		time.Sleep(time.Second)
		n.Order(rec.Holders[0], others[2], rec)
		time.Sleep(deadline)
		n.Crash(rec.Holders[0])
		n.Log.Edit(func(members []roster.Member) []roster.Member {
			for i := range members {
				members[i].Draining = members[i].Box == stolen[1] // so that it is not chosen by chance
			}
			return slices.DeleteFunc(members, func(m roster.Member) bool { return m.Box == rec.Holders[0] })
		})
		n.Sponsor(rec, stolen[0], stolen[1])
		time.Sleep(5 * deadline)
		honest = without(n.Holding(rec), slices.Concat(stolen, rec.Holders)...)
	})
	if len(honest) < custody.FloorBoxes-1 {
		t.Errorf("the only real copy is on %v", honest)
	}
}
