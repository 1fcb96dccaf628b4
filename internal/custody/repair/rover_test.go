package repair_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// drawStandIn crashes the rover, and has its stand-in follow a claim as placement would. It returns the box that made the claim.
func drawStandIn(t *testing.T, n *custodytest.Network, rec object.Record) roster.Box {
	t.Helper()
	n.Crash(rec.Rover())
	time.Sleep(3 * deadline)
	standIn := without(n.Holding(rec), rec.Holders...)[0]
	claimant := without(n.Names(rec.Holders...), standIn)[0]
	n.Box(standIn).Repairer.AskToRove(rec.Version)
	time.Sleep(custody.SpreadTime)
	if err := n.Box(standIn).Repairer.HandOn(t.Context(), rec, claimant); err != nil {
		t.Fatal(err)
	}
	return claimant
}

func TestAStolenRoverGainsNoSecondCopyByFallingSilent(t *testing.T) {
	amongOrdinary(t, 12, 1, func(t *testing.T, n *custodytest.Network, rec object.Record) {
		stolen := []roster.Box{rec.Rover(), drawStandIn(t, n, rec)}
		for _, box := range stolen {
			n.Steal(box, custodytest.Thief{Says: custody.Holds, Verifies: true})
		}
		time.Sleep(deadline)
		n.Crash(rec.Holders[0])
		time.Sleep(5 * deadline)
		expectCopies(t, n, rec, custody.FloorBoxes-1, append(stolen, rec.Holders[0])...)
	})
}

func TestAVersionWhoseRoverWasRelievedComesToRestOnThreeBoxes(t *testing.T) {
	for name, c := range map[string]struct {
		roverReturns bool
		othersDie    int
	}{
		"the rover stays dead":          {},
		"and another holder dies":       {othersDie: 1},
		"and both do":                   {othersDie: 2},
		"the rover returns":             {roverReturns: true},
		"as another holder dies":        {roverReturns: true, othersDie: 1},
		"as both the other holders die": {roverReturns: true, othersDie: 2},
	} {
		t.Run(name, func(t *testing.T) {
			amongOrdinary(t, 12, 1, func(t *testing.T, n *custodytest.Network, rec object.Record) {
				drawStandIn(t, n, rec)
				dead := slices.Clone(rec.Holders[:c.othersDie])
				for _, box := range dead {
					n.Crash(box)
				}
				if c.roverReturns {
					n.Restart(rec.Rover())
				} else {
					dead = append(dead, rec.Rover())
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

func TestAHolderDoesNotMakeWayWhileTheFloorIsShort(t *testing.T) {
	amongOrdinary(t, 12, 1, func(t *testing.T, n *custodytest.Network, rec object.Record) {
		n.Crash(rec.Rover())
		err := n.Box(rec.Holders[1]).Repairer.MakeWay(t.Context(), rec)
		if made := adopted(n, n.Names(rec.Rover())...); err == nil || made > 0 {
			t.Errorf("%d copies were made for a short outage, and the error is %v", made, err)
		}
	})
}

// drawTwice has a thief draw a copy, and fall silent when the holder that it relieved is back. That one makes way, and
// its successor's copy is drawn too, to one of the boxes that are left. It returns the two boxes that drew a copy.
func drawTwice(t *testing.T, n *custodytest.Network, rec object.Record, nth int) (first, second roster.Box) {
	t.Helper()
	first = drawStandIn(t, n, rec)
	n.Crash(first)
	n.Restart(rec.Rover())
	time.Sleep(custody.SpreadTime)
	if err := n.Box(rec.Rover()).Repairer.MakeWay(t.Context(), rec); err != nil {
		t.Fatal(err)
	}
	successor := without(n.Holding(rec), append(rec.Holders[:2:2], first)...)[0]
	second = n.Names(append(n.Holding(rec), rec.Holders...)...)[nth]
	if err := n.Box(successor).Repairer.HandOn(t.Context(), rec, second); err != nil {
		t.Fatal(err)
	}
	return first, second
}

// boxesLeftToDraw is how many of twelve boxes drawTwice can choose among: not the first three holders, the thief or the successor.
const boxesLeftToDraw = 7

// realCopiesAfterADeath has the stolen boxes throw their copies away, and an honest holder die.
func realCopiesAfterADeath(n *custodytest.Network, rec object.Record, stolen ...roster.Box) []roster.Box {
	for _, box := range stolen {
		n.Steal(box, custodytest.Thief{Says: custody.Holds, Verifies: true, Consent: string(box)})
	}
	time.Sleep(deadline)
	n.Crash(rec.Holders[0])
	time.Sleep(5 * deadline)
	return without(n.Holding(rec), append(stolen, rec.Holders[0])...)
}

func TestAThiefGainsNoSecondCopyByHavingAHolderMakeWay(t *testing.T) {
	for nth := range boxesLeftToDraw {
		t.Run(fmt.Sprint(nth), func(t *testing.T) {
			amongOrdinary(t, 12, 1, func(t *testing.T, n *custodytest.Network, rec object.Record) {
				first, second := drawTwice(t, n, rec, nth)
				lineages := n.Log.Lineages(rec)
				for _, holder := range rec.Holders[:2] {
					if lineages.Branch(holder, first) != lineages.Branch(holder, second) {
						t.Errorf("%s counts both %s and %s: the lineages are %v", holder, first, second, lineages)
					}
				}
				n.Log.Edit(func(members []roster.Member) []roster.Member {
					for i, m := range members {
						members[i].Draining = m.Box == first || m.Box == second // so that neither is chosen by chance
					}
					return members
				})
				if honest := realCopiesAfterADeath(n, rec, first, second); len(honest) != custody.FloorBoxes-1 {
					t.Errorf("the real copies are on %v", honest)
				}
			})
		})
	}
}
