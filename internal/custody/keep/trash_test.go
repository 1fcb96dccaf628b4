package keep_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/custody/keep"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// expectHeld wants each version on two boxes, or on all three of its holders if they are trusted.
func expectHeld(t *testing.T, n *custodytest.Network, records []object.Record) {
	t.Helper()
	files := trash(n)
	for _, rec := range records {
		want := max(2, len(rec.Holders)-len(without(rec.Holders, trustedHolders...)))
		if len(files[rec.Name]) != want || !bytes.Equal(files[rec.Name][0], files[rec.Name][want-1]) {
			t.Fatalf("%d boxes hold version %d, want %d with the same bytes", len(files[rec.Name]), rec.Version, want)
		}
	}
}

func releaseByRule(t *testing.T, n *custodytest.Network, count, size int) []object.Record {
	records := publishMany(t, n, count, size)
	time.Sleep(soon)
	for _, rec := range records {
		n.Log.Erase(rec, true)
	}
	time.Sleep(soon)
	return records
}

func TestNoTrustedHolderLeavesWhatARuleErasedToOthersThatItHasNotAsked(t *testing.T) {
	scenarioOf(t, members(roomy, roomy, roomy)[:len(trustedHolders)], func(t *testing.T, n *custodytest.Network) {
		n.Log.BeginKeeping()
		expectHeld(t, n, releaseByRule(t, n, 3, 2000))
	})
}

func TestWhatARuleErasedIsCopiedAgainWhenADiskThatHoldsItIsLost(t *testing.T) {
	for name, lose := range map[string]func(*custodytest.Network, roster.Box){"wiped": (*custodytest.Network).Wipe, "dead": (*custodytest.Network).Crash} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(t *testing.T, n *custodytest.Network) {
				records := slices.DeleteFunc(releaseByRule(t, n, 10, 100_000), func(rec object.Record) bool { return len(without(rec.Holders, trustedHolders...)) == 0 })
				time.Sleep(later)
				lose(n, trustedHolders[0])
				n.Box(trustedHolders[0]).Disk.Delete("released/")
				time.Sleep(later)
				expectHeld(t, n, records)
			})
		})
	}
}

func TestAVersionThatARuleReleasesBeforeItsSecondCopyIsHeldTwice(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		time.Sleep(later)
		rec := publishUntil(t, n, 0, 2000)
		n.Log.Erase(rec, true)
		time.Sleep(later)
		expectHeld(t, n, []object.Record{rec})
	})
}

func TestTrashFilesOutlastALimitThatIsLoweredForAWhile(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		const mistyped = 400_000
		records := releaseByRule(t, n, 10, 100_000)
		n.Resize(trustedHolders[0], mistyped)
		time.Sleep(later)
		expectHeld(t, n, records)

		before := n.Box(trustedHolders[0]).TrustedHolder.Status().Trash
		publishMany(t, n, 10, 1000)
		if after := n.Box(trustedHolders[0]).TrustedHolder.Status().Trash; after < before-1 {
			t.Errorf("ten small versions took the room of %d trash files", before-after)
		}
		for _, box := range n.Names(trustedHolders[0]) { // which makes the hour cheap
			n.Crash(box)
		}
		time.Sleep(time.Hour)
		if used := n.Box(trustedHolders[0]).Disk.Used(); used > mistyped {
			t.Errorf("it still has %d bytes", used)
		}
	})
}

func TestAFloorFileThatCannotBeReadAsItMovesIsKept(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		rec := publishUntil(t, n, 1, 2000)
		time.Sleep(soon)
		box := rec.Holders[slices.IndexFunc(rec.Holders, isTrustedHolder)]
		b := n.Box(box)
		b.Disk.Spoil(custodytest.Path(rec), syscall.EACCES)
		if b.Floor.Verify(rec) == nil {
			t.Fatal("it can be read")
		}
		err := b.TrustedHolder.Retire(rec)
		if err != nil || len(b.Disk.Files("kept/")) != 1 || b.Shelf.Has(rec) {
			t.Errorf("it ended with %v, left %v, and counts: %v", err, b.Disk.Paths(), b.Shelf.Has(rec))
		}
	})
}

func TestTrashFilesOutlastAFileSystemThatIsFullForAMoment(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		releaseByRule(t, n, 5, 2000)
		disk := n.Box(trustedHolders[0]).Disk.Clone()
		before := len(disk.Files("released/"))
		budget := store.NewBudget(roomy)
		keep.OpenShelf(disk.Mount(), budget)
		budget.Fit(-roomy)
		if after := len(disk.Files("released/")); after == 0 || after != before {
			t.Errorf("%d files of %d are left", after, before)
		}
	})
}

func TestWhatAFullBoxHeldOnTheLeadersWordGoesOnceTheEntryShowsThatAPublisherErasedIt(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		rec := publishUntil(t, n, 2, 2000)
		time.Sleep(soon)
		full := rec.Holders[slices.IndexFunc(rec.Holders, isTrustedHolder)]
		n.Blind(full)
		n.Log.Erase(rec, false)
		n.AnnounceErasure(full, rec)
		time.Sleep(soon)
		before := len(trash(n)[rec.Name])
		n.Blind()
		time.Sleep(soon)
		if before != 1 || len(trash(n)) > 0 {
			t.Errorf("it was held %d times before the entry, and %d after", before, len(trash(n)))
		}
	})
}

func TestAnIncomingCopyThatTheDiskWouldNotRemoveGoesOnceItWill(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		disk := n.Box(trustedHolders[0]).Disk
		n.BeforeStep(func(box roster.Box, op, path string) {
			if box == trustedHolders[0] && op == "write" && strings.HasPrefix(path, "kept/") {
				disk.RefuseChanges(syscall.EROFS)
			}
		})
		publish(t, n, 2000)
		n.BeforeStep(nil)
		disk.RefuseChanges(nil)
		time.Sleep(later)
		if len(disk.Files("kept/incoming")) > 0 {
			t.Errorf("it has %v", disk.Paths())
		}
	})
}

func TestAVersionThatIsErasedAsItsFirstCopyIsKeptIsHeldOnlyIfARuleDidThat(t *testing.T) {
	for _, byRule := range []bool{true, false} {
		t.Run(fmt.Sprint("by a rule ", byRule), func(t *testing.T) {
			scenarioOf(t, tinyTrustedHolders(5, 1), func(t *testing.T, n *custodytest.Network) {
				n.Log.BeginKeeping()
				var isOver atomic.Bool
				n.BeforeStep(func(_ roster.Box, op, path string) {
					if op != "sync" || !strings.HasPrefix(path, "kept/") || isOver.Swap(true) {
						return
					}
					for len(n.Log.Records()) == 0 {
						time.Sleep(10 * time.Millisecond)
					}
					n.Log.Erase(n.Log.Records()[0], byRule)
					time.Sleep(2 * time.Second)
				})
				rec := publishUntil(t, n, 0, 200)
				time.Sleep(later)
				if count := len(trash(n)[rec.Name]); byRule && count != 2 || !byRule && len(trash(n)) > 0 {
					t.Errorf("%d boxes hold it", count)
				}
			})
		})
	}
}
