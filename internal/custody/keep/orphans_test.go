package keep_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/object"
)

// giveUpKeptVersion has the trusted holders follow a history that lacks a version of which the first has only a kept copy.
// Its floor holders are dead.
func giveUpKeptVersion(t *testing.T, n *custodytest.Network) (fork *custodytest.Log, rec object.Record) {
	fork = n.Fork()
	fork.BeginKeeping()
	fork.ConfirmRecovery()
	rec = publishUntil(t, n, 0, 2000)
	time.Sleep(soon)
	for range rec.Version { // so that the fork has gone past it
		fork.Edit(slices.Clone)
	}
	for _, box := range rec.Holders {
		n.Crash(box)
	}
	n.Follow(fork, n.Names(rec.Holders...)...)
	return fork, rec
}

func isAdopted(fork *custodytest.Log, rec object.Record) bool {
	return slices.ContainsFunc(fork.Records(), func(found object.Record) bool { return found.Root == rec.Root })
}

func TestAKeptCopyThatARecoveryGaveUpCountsAgainstItsBoxUntilItIsAdopted(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		fork, rec := giveUpKeptVersion(t, n)
		asker := n.Box(trustedHolders[1]).Repairer
		wasShown := false
		for began := time.Now(); time.Since(began) < 2*later; time.Sleep(time.Second / 2) {
			last, err := asker.LastCopies(t.Context(), trustedHolders[0])
			if last == 0 && err == nil && !isAdopted(fork, rec) {
				t.Fatalf("after %v it would be revoked, with the last copy", time.Since(began))
			}
			wasShown = wasShown || time.Since(began) < time.Minute && n.Box(trustedHolders[0]).Repairer.Status().Orphans == 1
		}
		last, err := asker.LastCopies(t.Context(), trustedHolders[0])
		if !wasShown || last != 0 || err != nil {
			t.Errorf("its status showed the copy: %v; in the end it has %d last copies: %v", wasShown, last, err)
		}
	})
}

func TestADrainWaitsUntilItsKeptCopiesWithNoRecordAreOnTheFloor(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		fork, rec := giveUpKeptVersion(t, n)
		b := n.Box(trustedHolders[0])
		err := b.TrustedHolder.AwaitOrphansMoved(t.Context())
		if err != nil || b.Shelf.Has(rec) || !b.Floor.Has(rec) && !isAdopted(fork, rec) {
			t.Errorf("the wait ended with %v, and the disk has %v", err, b.Disk.Paths())
		}
	})
}

func TestAnOrdinaryBoxDoesNotLeaveWithATrustedOnesFiles(t *testing.T) {
	for _, folder := range []string{"kept/", "released/"} {
		t.Run(folder, func(t *testing.T) {
			scenario(t, func(t *testing.T, n *custodytest.Network) {
				rec := publishUntil(t, n, 0, 2000)
				if folder == "released/" {
					n.Log.Erase(rec, true)
				}
				time.Sleep(soon)
				heir := without(ordinary(n), rec.Holders...)[0]
				n.Restore(heir, n.Back(trustedHolders[0]))
				time.Sleep(soon)
				b := n.Box(heir)
				last, _ := n.Box(trustedHolders[1]).Repairer.LastCopies(t.Context(), heir)
				if last != 1 || b.Repairer.Status().Orphans != 1 || b.TrustedHolder.CheckNoStrays() == nil {
					t.Errorf("it has %d last copies, and shows %d orphans, with %v", last, b.Repairer.Status().Orphans, b.Disk.Paths())
				}
				b.Disk.Delete(folder)
				if err := b.TrustedHolder.CheckNoStrays(); err != nil {
					t.Errorf("once they have been removed: %v", err)
				}
			})
		})
	}
}

func TestASilentBoxIsNotRevokedOnceARuleHasErasedAnything(t *testing.T) {
	for _, byRule := range []bool{true, false} {
		t.Run(fmt.Sprint("by a rule: ", byRule), func(t *testing.T) {
			scenario(t, func(t *testing.T, n *custodytest.Network) {
				rec := publishUntil(t, n, 0, 2000)
				time.Sleep(soon)
				holders := n.Keeping(rec)
				n.Log.Erase(rec, byRule)
				time.Sleep(later)
				n.Crash(holders[0])
				n.Wipe(holders[1])
				time.Sleep(later)
				_, err := n.Box(without(trustedHolders, holders...)[0]).Repairer.LastCopies(t.Context(), holders[0])
				if (err != nil) != byRule {
					t.Errorf("it gave: %v", err)
				}
			})
		})
	}
}
