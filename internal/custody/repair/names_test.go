package repair_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

func without(boxes []roster.Box, gone ...roster.Box) []roster.Box {
	return slices.DeleteFunc(slices.Clone(boxes), func(box roster.Box) bool { return slices.Contains(gone, box) })
}

func TestAMoveIsNamedBeforeItIsCopiedAndLetGoOnlyWhenThatHasSpread(t *testing.T) {
	scenario(t, 4, 1, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		from := rec.Holders[0]
		to := n.Names(rec.Holders...)[0]
		var copying atomic.Pointer[time.Time]
		n.BeforeStep(func(box roster.Box, op, _ string) {
			now := time.Now()
			if box == to && copying.CompareAndSwap(nil, &now) && !slices.Contains(n.Log.Names(rec), to) {
				t.Error("the destination began its copy before it was named")
			}
			if box == from && op == "remove" && !slices.Contains(n.Log.Names(rec), from) {
				t.Error("the old holder gave up its name while it had its copy")
			}
		})
		began := time.Now()
		err := n.Box(from).Repairer.HandOn(t.Context(), rec, to)
		if err != nil || time.Since(began) < custody.SpreadTime {
			t.Errorf("the move took %v, and gave %v", time.Since(began), err)
		}
		time.Sleep(2 * time.Second) // the old holder's next report takes its name off
		n.ExpectSettled()
	})
}

func TestNoMoveStartsWithoutALeader(t *testing.T) {
	scenario(t, 4, 1, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		n.Log.SetLeader(false)
		err := n.Box(rec.Holders[0]).Repairer.HandOn(t.Context(), rec, n.Names(rec.Holders...)[0])
		if err == nil || adopted(n, n.Names()...) > 0 {
			t.Errorf("the move gave %v, and the version is on %v", err, n.Holding(rec))
		}
	})
}

func TestADestinationThatNeverGotItsCopyGivesUpItsName(t *testing.T) {
	scenario(t, 4, 1, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		from := n.Box(rec.Holders[0])
		to := n.Names(rec.Holders...)[0]
		n.BeforeStep(func(box roster.Box, _, _ string) {
			if box == to {
				n.Crash(rec.Holders[0])
				n.Crash(to)
			}
		})
		_ = from.Repairer.HandOn(from.Net.Context(), rec, to)
		n.BeforeStep(nil)
		if !slices.Contains(n.Log.Names(rec), to) {
			t.Fatal("the destination was never named")
		}
		n.Restart(rec.Holders[0])
		n.Restart(to)
		time.Sleep(deadline)
		n.ExpectSettled()
	})
}

// In a soak, readers were refused beside such a copy, seconds after the last named holder had died.
func TestAnUnnamedCopyCanBeFoundEvenWhileTheNamedHoldersAreWell(t *testing.T) {
	scenario(t, 4, 3, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		n.Log.SetLeader(false)
		n.Crash(rec.Holders[0])
		time.Sleep(deadline)
		standIn := without(n.Holding(rec), rec.Holders...)[0]

		// There is a leader again, but the stand-in's name is slow to be recorded.
		n.SetFilter(func(_, _ roster.Box, m peer.Message) bool {
			return m.Kind != peer.KindCustodyReport
		})
		n.Log.SetLeader(true)
		time.Sleep(deadline)
		findable := slices.Concat(n.Log.Names(rec), n.Log.Announcers(rec))
		if !slices.Contains(n.Holding(rec), standIn) || !slices.Contains(findable, standIn) {
			t.Errorf("%v have copies, and readers know of %v", n.Holding(rec), findable)
		}
	})
}

func TestWithNoLeaderRepairGoesOnAndItsCopiesAreAnnouncedUntilTheyAreNamed(t *testing.T) {
	scenario(t, 4, 3, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		n.Log.SetLeader(false)
		for i, dead := range rec.Holders { // in the end, no named holder is left
			n.Crash(dead)
			time.Sleep(deadline)
			n.ExpectFloor(rec, rec.Holders[:i+1]...)
		}
		standIns := without(n.Holding(rec), rec.Holders...)
		if !slices.Equal(n.Log.Announcers(rec), standIns) {
			t.Errorf("%v have copies, and %v announce them", standIns, n.Log.Announcers(rec))
		}

		n.Log.SetLeader(true)
		time.Sleep(2 * deadline)
		standIns = without(n.Holding(rec), rec.Holders...)
		named := without(n.Log.Names(rec), rec.Holders...)
		if len(standIns) != 3 || !slices.Equal(named, standIns) || len(n.Log.Announcers(rec)) > 0 {
			t.Errorf("%v have copies, %v are named, and %v announce", standIns, named, n.Log.Announcers(rec))
		}

		for _, box := range rec.Holders {
			n.Restart(box)
		}
		time.Sleep(deadline)
		n.ExpectSettled()
	})
}

func TestASurplusThatWasNeverNamedGoesWithNoLeader(t *testing.T) {
	scenario(t, 4, 2, func(t *testing.T, n *custodytest.Network) {
		n.Publish(20, 2000)
		n.Log.SetLeader(false)
		n.Crash("s1-0")
		time.Sleep(deadline)
		n.Restart("s1-0")
		time.Sleep(deadline)
		n.ExpectSettled()
		if adopted(n, n.Names()...) == 0 {
			t.Error("nothing was repaired")
		}
	})
}

func TestAnUnnamedCopyRestoresTheNamedHoldersThatHaveAllLostTheirs(t *testing.T) {
	scenario(t, 4, 2, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		plant(t, n, rec, n.Names(rec.Holders...)[0])
		for _, box := range rec.Holders {
			n.Wipe(box)
		}
		time.Sleep(deadline)
		n.ExpectFloor(rec)
		time.Sleep(deadline)
		n.ExpectSettled()
	})
}

func TestAMovedCopyIsKnownInItsSiteEvenIfEveryBoxThereRestartsBehindACut(t *testing.T) {
	scenario(t, 6, 4, func(t *testing.T, n *custodytest.Network) {
		site := custody.Boxes(n.Roster().In("s5"))
		recipient := site[0]
		records := n.Publish(12, 1000)
		for _, rec := range records {
			if !slices.Contains(rec.Holders, recipient) {
				err := n.Box(rec.Holders[0]).Repairer.HandOn(t.Context(), rec, recipient)
				if err != nil {
					t.Fatal(err)
				}
			}
		}
		n.IsolateSites("s5")
		for _, mate := range site[1:] {
			n.Restart(mate)
			for _, rec := range records {
				known := n.Box(mate).Repairer.Holders(rec.Version)
				if !slices.Contains(known, recipient) {
					t.Errorf("%s thinks that version %d is on %v", mate, rec.Version, known)
				}
			}
		}
	})
}

// notOn returns the records of which a box was given no copy.
func notOn(box roster.Box, records []object.Record) []object.Record {
	return slices.DeleteFunc(slices.Clone(records), func(rec object.Record) bool { return slices.Contains(rec.Holders, box) })
}

func TestALiarThatClaimsCopiesItWasNeverGivenMasksNoLoss(t *testing.T) {
	for name, hasLeader := range map[string]bool{"with a leader": true, "with none": false} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 5, 2, func(t *testing.T, n *custodytest.Network) {
				const liar = "s4-1"
				n.Resize(liar, 1) // so that the leader does not choose it by chance
				n.Crash(liar)
				records := notOn(liar, n.Publish(40, 2000))
				ctx, stop := context.WithCancel(t.Context())
				defer stop()
				n.Lie(ctx, liar, records)
				n.Log.SetLeader(hasLeader)
				time.Sleep(20 * time.Second)

				n.Crash("s1-0")
				n.Wipe("s2-0")
				time.Sleep(2 * deadline)
				for _, rec := range records {
					n.ExpectFloor(rec, "s1-0", liar)
					if slices.Contains(n.Log.Names(rec), liar) {
						t.Errorf("the liar is named for version %d", rec.Version)
					}
				}
			})
		})
	}
}

func TestALiarDisplacesNoCopyAndRemovesNoName(t *testing.T) {
	scenario(t, 3, 2, func(t *testing.T, n *custodytest.Network) {
		// With one site away, every floor has two copies in one site, and a claim from the third would seem to better it.
		n.Crash("s2-0")
		n.Crash("s2-1")
		records := n.Publish(40, 2000)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		n.Restart("s2-1")
		n.Lie(ctx, "s2-0", records)
		time.Sleep(2 * deadline)
		for _, rec := range records {
			first := slices.Sorted(slices.Values(rec.Holders))
			if len(without(first, n.Holding(rec)...)) > 0 || !slices.Equal(n.Log.Names(rec), first) {
				t.Errorf("version %d was on %v. It is on %v, and %v are named", rec.Version, first, n.Holding(rec), n.Log.Names(rec))
			}
		}
	})
}

func TestALiarCannotTalkAWipedHolderOutOfItsName(t *testing.T) {
	scenario(t, 4, 1, func(t *testing.T, n *custodytest.Network) {
		const liar = "s3-0"
		n.Crash(liar)
		rec := n.Publish(1, 2000)[0]
		wiped := rec.Holders[0]
		n.Isolate(rec.Holders[1:]...) // so that it stays empty
		n.Wipe(wiped)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		n.Lie(ctx, liar, []object.Record{rec})
		time.Sleep(20 * time.Second)
		if !slices.Contains(n.Log.Names(rec), wiped) {
			t.Errorf("%s has resigned", wiped)
		}
	})
}

func TestALiarThatIsTheLastNamedHolderHidesNoCopy(t *testing.T) {
	scenario(t, 4, 2, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		unnamed := n.Names(rec.Holders...)[0]
		plant(t, n, rec, unnamed)
		for _, box := range rec.Holders {
			n.Crash(box)
		}
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		n.Lie(ctx, rec.Holders[0], []object.Record{rec})
		time.Sleep(2 * deadline)
		honest := without(n.Holding(rec), rec.Holders...)
		findable := slices.Concat(n.Log.Names(rec), n.Log.Announcers(rec))
		if len(honest) < 2 || len(without(honest, findable...)) > 0 {
			t.Errorf("%v have copies, and readers would ask %v", honest, findable)
		}
	})
}

func TestAStandInsCopyCanBeFoundAtEveryMomentAfterAHeal(t *testing.T) {
	scenario(t, 4, 3, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		n.Log.SetLeader(false)
		n.Crash(rec.Holders[0])
		time.Sleep(deadline)
		standIn := without(n.Holding(rec), rec.Holders...)[0]

		n.Restart(rec.Holders[0])
		n.Log.SetLeader(true)
		for range 100 {
			time.Sleep(200 * time.Millisecond)
			findable := slices.Concat(n.Log.Names(rec), n.Log.Announcers(rec))
			if slices.Contains(n.Holding(rec), standIn) && !slices.Contains(findable, standIn) {
				t.Fatalf("%s has a copy, but readers know only of %v", standIn, findable)
			}
		}
	})
}

func TestARescuedCopyThatFindsNoStandInHasTheFirstPossibleOnesPointToIt(t *testing.T) {
	scenario(t, 9, 1, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 200_000)[0]
		others := n.Names(rec.Holders...)
		rescuer := others[0]
		for _, box := range others[1:] {
			n.Resize(box, 100_000)
		}
		n.GiveDemandCopy(rescuer, rec)
		time.Sleep(deadline)
		n.Log.SetLeader(false)
		for _, box := range rec.Holders {
			n.Crash(box)
		}
		time.Sleep(5 * deadline)
		if have := without(n.Holding(rec), rec.Holders...); !slices.Equal(have, others[:1]) {
			t.Fatalf("it is on %v", have)
		}
		sample := without(custody.PossibleStandIns(n.Roster(), object.Copyset{ID: rec.Copyset}), rec.Holders...)
		for _, pointer := range sample[:custody.FloorBoxes] {
			if listed := n.Box(pointer).FloorHolders(rec); !slices.Contains(listed, rescuer) {
				t.Errorf("%s points only to %v", pointer, listed)
			}
		}
	})
}
