package repair_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/knownbug"
)

// countOrphanOfSilentBox gives a box an orphan, and has its last copies counted once it has died. Nobody probes it unless it shares some versions.
func countOrphanOfSilentBox(t *testing.T, shared int, isConfirmed bool) (last int, err error) {
	scenario(t, 3, 1, func(t *testing.T, n *custodytest.Network) {
		n.Publish(shared, 2000)
		fork := n.Fork()
		fork.SetLeader(false)
		n.Publish(1, 2000)
		n.Follow(fork, n.Names()...)
		time.Sleep(2 * deadline)
		n.Crash("s1-0")
		if isConfirmed {
			fork.ConfirmRecovery()
		}
		last, err = n.Box("s0-0").Repairer.LastCopies(t.Context(), "s1-0")
	})
	return last, err
}

func TestTheOrphansThatASilentBoxLastToldOfCountAsLastCopies(t *testing.T) {
	if last, err := countOrphanOfSilentBox(t, 1, true); last != 1 || err != nil {
		t.Errorf("it has %d last copies: %v", last, err)
	}
}

func TestASilentBoxThatToldOfNoOrphansIsNotRevokedWhileARecoveryIsUnconfirmed(t *testing.T) {
	if last, err := countOrphanOfSilentBox(t, 0, false); last == 0 && err == nil {
		t.Error("it would be revoked without --force")
	}
}

func TestASilentBoxThatToldOfNoOrphansIsRevokedOnceARecoveryIsConfirmed(t *testing.T) {
	if last, err := countOrphanOfSilentBox(t, 0, true); last != 0 || err != nil {
		t.Errorf("it has %d last copies: %v", last, err)
	}
}

func TestOnlyTheCopiesThatABoxCannotAccountForAreMadeAgainWhenItFallsBehind(t *testing.T) {
	var symptom error
	scenario(t, 4, 2, func(t *testing.T, n *custodytest.Network) {
		n.Publish(20, 2000)
		n.Blind("s1-0")
		before := n.Box("s1-0").Floor.Count()
		newer := n.Publish(20, 2000)
		unaccounted := int64(n.Box("s1-0").Floor.Count() - before)
		time.Sleep(5 * deadline)
		expectFloors(n, newer, "s1-0")
		if made := adopted(n, n.Names()...); made > unaccounted {
			symptom = fmt.Errorf("it can't account for %d copies, and %d were made", unaccounted, made)
		}
	})
	knownbug.Expect(t, "lagging-box-is-stood-in-for-wholly", symptom)
}

func TestAStolenStandInSlowsARepairByOnlyAboutAMinute(t *testing.T) {
	scenario(t, 3, 2, func(t *testing.T, n *custodytest.Network) {
		rec := publishOn(t, n, 1, 1_000_000, "s0-0", "s1-0", "s2-0")[0]
		n.Steal("s1-1", custodytest.Thief{Says: custody.Lacks, Lacks: map[object.CopysetID]int{rec.Copyset: 1}})
		n.Crash("s1-0")
		time.Sleep(deadline + 90*time.Second)
		if holders := without(n.Holding(rec), "s1-0"); len(holders) < custody.FloorBoxes {
			t.Errorf("it is still only on %v", holders)
		}
	})
}

// The stand-in runs this very program until it has the copy, so it would meet any deadline, and
// pass any proof of progress, that an honest box does.
func TestAStolenStandInThatFetchesAndDeletesCostsOnlyItsOwnCopy(t *testing.T) {
	scenario(t, 3, 2, func(t *testing.T, n *custodytest.Network) {
		rec := publishOn(t, n, 1, 1_000_000, "s0-0", "s1-0", "s2-0")[0]
		n.Crash("s1-0")
		time.Sleep(deadline)
		if !slices.Contains(n.Holding(rec), "s1-1") {
			t.Fatalf("the stand-in has not fetched it, and it is on %v", n.Holding(rec))
		}
		n.Vouch("s1-1")
		n.Box("s1-1").Disk.Delete("floor/")
		time.Sleep(time.Hour)
		if holders := without(n.Holding(rec), "s1-0"); len(holders) < custody.FloorBoxes-1 {
			t.Errorf("it is only on %v", holders)
		}
	})
}

func TestADeploysCensusCountsAHolderThatIsBehind(t *testing.T) {
	scenario(t, 3, 1, func(t *testing.T, n *custodytest.Network) {
		n.Blind("s1-0")
		rec, err := n.Try("s0-0", n.Upload(2000))
		if err != nil || len(rec.Holders) != custody.FloorBoxes {
			t.Fatalf("it is on %v: %v", rec.Holders, err)
		}
		time.Sleep(3 * time.Second) // for the box that asks to have the record
		if n.Box("s0-0").Census.BelowFloor(t.Context(), []object.Version{rec.Version})[rec.Version] {
			t.Errorf("version %d is said to be below its floor", rec.Version)
		}
		n.Box("s1-0").Disk.Rot("floor/", 0)
		if !n.Box("s0-0").Census.BelowFloor(t.Context(), []object.Version{rec.Version})[rec.Version] {
			t.Error("it vouched for a copy that has rotted")
		}
	})
}

func TestALastCopyMeetsTheDeadlineThoughMostSitesAreWhollyDead(t *testing.T) {
	var symptom error
	scenario(t, 10, 1, func(t *testing.T, n *custodytest.Network) {
		rec := publishOn(t, n, 1, 2000, "s0-0", "s3-0", "s4-0")[0]
		dead := n.Names()[3:]
		n.Log.SetLeader(false)
		for _, box := range dead {
			n.Crash(box)
		}
		time.Sleep(deadline - time.Second)
		if len(without(n.Holding(rec), dead...)) == 1 {
			symptom = fmt.Errorf("version %d still has one copy", rec.Version)
		}
		time.Sleep(deadline)
		n.ExpectFloor(rec, dead...)
	})
	knownbug.Expect(t, "dead-boxes-in-most-sites-pass-for-a-cut", symptom)
}
