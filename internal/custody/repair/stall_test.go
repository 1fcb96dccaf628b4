package repair_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

func expectDrained(t *testing.T, n *custodytest.Network, box roster.Box, within time.Duration) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), within)
	defer cancel()
	err := n.Drain(ctx, box)
	if err != nil {
		t.Error(err)
	}
}

// expectReplaced fails unless every version of a dead box has three holders without it. A thief may be one, if it is named.
func expectReplaced(t *testing.T, n *custodytest.Network, records []object.Record, dead, thief roster.Box) {
	t.Helper()
	for _, rec := range records {
		want := custody.FloorBoxes
		if slices.Contains(n.Log.Names(rec), thief) {
			want--
		}
		if honest := without(n.Holding(rec), dead, thief); len(honest) < want {
			t.Fatalf("version %d is only on %v", rec.Version, honest)
		}
	}
}

func TestAStandInThatStaysJustInsideItsTimeHoldsARepairUpOnlyOnce(t *testing.T) {
	scenario(t, 4, 2, func(t *testing.T, n *custodytest.Network) {
		records := n.Publish(1200, 100)
		// s1-1 is the first choice to stand in for its site-mate.
		n.Steal("s1-1", custodytest.Thief{Says: custody.Holds, Copy: 55 * time.Second})
		n.Crash("s1-0")
		time.Sleep(2*deadline + 15*time.Second)
		expectReplaced(t, n, records, "s1-0", "s1-1")
	})
}

func TestAStandInThatStaysJustInsideItsTimeHoldsNoRepairUp(t *testing.T) {
	late := false
	scenario(t, 4, 2, func(t *testing.T, n *custodytest.Network) {
		records := n.Publish(30, 100)
		n.Steal("s1-1", custodytest.Thief{Says: custody.Lacks, Copy: 55 * time.Second})
		n.Crash("s1-0")
		time.Sleep(deadline + 15*time.Second)
		late = slices.ContainsFunc(records, func(rec object.Record) bool {
			wasSpared := !slices.Contains(rec.Holders, "s1-1")
			return wasSpared && len(without(n.Holding(rec), "s1-0")) < custody.FloorBoxes
		})
	})
	if late {
		t.Error("the first copies wait for the thief")
	}
}

func TestAHolderThatIsSlowOverEveryQuestionHoldsARepairUpOnlyOnce(t *testing.T) {
	scenario(t, 5, 1, func(t *testing.T, n *custodytest.Network) {
		records := n.Publish(900, 100)
		n.Steal("s1-0", custodytest.Thief{Says: custody.Holds, Question: 14 * time.Second})
		n.Crash("s2-0")
		time.Sleep(2 * deadline)
		expectReplaced(t, n, records, "s2-0", "s1-0")
	})
}

func TestAHolderThatNeverReReadsItsCopyStallsNoDrain(t *testing.T) {
	scenario(t, 6, 1, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		n.Steal(rec.Holders[0], custodytest.Thief{Says: custody.Holds})
		expectDrained(t, n, rec.Holders[1], 2*deadline)
		n.ExpectFloor(rec, rec.Holders[0])
	})
}

func TestAFalseSuccessorStallsNoDrain(t *testing.T) {
	scenario(t, 4, 2, func(t *testing.T, n *custodytest.Network) {
		publishOn(t, n, 20, 2000, "s0-0", "s1-0", "s2-0")
		n.Crash("s3-0")
		n.Crash("s3-1")
		n.Steal("s1-1", custodytest.Thief{Says: custody.Lacks}) // the only box in a third site
		expectDrained(t, n, "s1-0", 2*deadline)
	})
}

func TestAThiefAmongTheHoldersBlocksNoRescue(t *testing.T) {
	for name, says := range map[string]custody.CopyState{"it says that it has the copy": custody.Holds, "it takes the copy and keeps none": custody.Lacks} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 6, 1, func(t *testing.T, n *custodytest.Network) {
				rec := n.Publish(1, 2000)[0]
				thief := rec.Holders[0]
				n.GiveDemandCopy(n.Names(rec.Holders...)[0], rec)
				n.Steal(thief, custodytest.Thief{Says: says})
				n.Wipe(rec.Holders[1])
				n.Wipe(rec.Holders[2])
				time.Sleep(3 * deadline)
				if honest := without(n.Holding(rec), thief); len(honest) < 2 {
					t.Errorf("the version is only on %v", honest)
				}
			})
		})
	}
}

func TestADemandCopyLeavesTheRepairToALastHolder(t *testing.T) {
	scenario(t, 6, 1, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		reader := n.Names(rec.Holders...)[0]
		n.GiveDemandCopy(reader, rec)
		n.Log.SetLeader(false) // so that the stand-ins have no names
		n.Crash(rec.Holders[1])
		n.Crash(rec.Holders[2])
		time.Sleep(10 * deadline)
		n.ExpectFloor(rec, rec.Holders[1:]...)
		if rescued := n.Box(reader).Repairer.Status().Rescued; rescued != 0 {
			t.Errorf("it was rescued %d times", rescued)
		}
	})
}
