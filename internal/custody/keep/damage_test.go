package keep_test

import (
	"bytes"
	"slices"
	"syscall"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

func TestTwoKeptCopiesWithDifferentBadChunksRebuildALostFloor(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		rec := publishUntil(t, n, 0, 3*object.ChunkBytes)
		time.Sleep(soon)
		for i, box := range n.Keeping(rec) {
			n.Box(box).Disk.Rot("kept/", i*object.ChunkBytes)
		}
		for _, box := range rec.Holders {
			n.Wipe(box)
		}
		time.Sleep(later)
		n.ExpectFloor(rec)
	})
}

func TestAKeptCopyCountsAsALastCopyOnceItsFloorHasGone(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		rec := publishUntil(t, n, 0, 2000)
		time.Sleep(soon)
		trustedHolder := n.Keeping(rec)[0]
		expectLast := func(want int) {
			t.Helper()
			last, err := n.Box(without(trustedHolders, trustedHolder)[0]).Repairer.LastCopies(t.Context(), trustedHolder)
			if err != nil || last != want {
				t.Errorf("it has %d last copies, want %d: %v", last, want, err)
			}
		}
		expectLast(0)
		for _, box := range rec.Holders {
			n.Crash(box)
		}
		expectLast(1)
		n.Crash(trustedHolder)
		expectLast(1)
	})
}

func TestNothingIsDeletedForTheRoomOfFloorFilesWhoseSizesCannotBeRead(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		records := publishMany(t, n, 20, 2000)
		publishUntil(t, n, 2, 2000)
		time.Sleep(soon)
		for _, rec := range records {
			n.Log.Erase(rec, true)
		}
		time.Sleep(soon)
		for _, box := range trustedHolders {
			n.Box(box).Disk.Spoil("floor/", syscall.EACCES)
			n.LoseLedger(box) // so that no record gives the sizes for some seconds
		}
		time.Sleep(soon)
		expectHeld(t, n, records)
	})
}

func TestWhatARuleErasedOutlastsACutOfPowerWithItsNote(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		rec := publishUntil(t, n, 2, 2000)
		time.Sleep(soon)
		content, _ := n.Box(rec.Holders[0]).Disk.Durable(custodytest.Path(rec))
		n.Log.Erase(rec, true)
		time.Sleep(soon)
		for _, box := range trustedHolders {
			n.Box(box).Disk.LosePower(true)
		}
		if !slices.EqualFunc(trash(n)[rec.Name], [][]byte{content, content}, bytes.Equal) {
			t.Error("two boxes don't hold it under its name")
		}
	})
}

func TestAGivenUpVersionThatOnlyATrustedHolderHasIsAdoptedIntoLostAndFound(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		fork := n.Fork()
		fork.BeginKeeping()
		rec := publishUntil(t, n, 0, 2000)
		time.Sleep(soon)
		for range rec.Version { // so that the fork has gone past it
			fork.Edit(slices.Clone)
		}
		n.Follow(fork, trustedHolders...)
		time.Sleep(later)
		if !slices.ContainsFunc(fork.Records(), func(found object.Record) bool { return found.Root == rec.Root }) {
			t.Errorf("it was not adopted, and its trusted holder has %v", n.Box(trustedHolders[0]).Disk.Paths())
		}
	})
}

func TestAFloorFileThatCannotBeReadAsARuleReleasesItIsHeld(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		rec := publishUntil(t, n, 2, 2000)
		time.Sleep(soon)
		for _, box := range rec.Holders {
			n.Box(box).Disk.Spoil("floor/", syscall.EACCES)
			if n.Box(box).Floor.Verify(rec) == nil {
				t.Fatalf("%s can read its file", box)
			}
		}
		time.Sleep(soon)
		n.Log.Erase(rec, true)
		time.Sleep(soon)
		for _, box := range trustedHolders {
			n.Box(box).Disk.Spoil("", nil)
		}
		time.Sleep(later)
		if count := len(trash(n)[rec.Name]); count != 2 {
			t.Errorf("%d boxes hold it", count)
		}
	})
}

func TestAThirdHolderHoldsWhatARuleErasedIfTheOtherTwoAreSilent(t *testing.T) {
	for _, survivor := range trustedHolders {
		t.Run(string(survivor), func(t *testing.T) {
			scenarioOf(t, members(roomy, roomy, roomy)[:len(trustedHolders)], func(t *testing.T, n *custodytest.Network) {
				n.Log.BeginKeeping()
				time.Sleep(soon)
				rec := publish(t, n, 2000)
				for _, box := range n.Names(survivor) {
					n.Crash(box)
				}
				time.Sleep(soon)
				n.Log.Erase(rec, true)
				time.Sleep(soon)
				if len(trash(n)[rec.Name]) == 0 {
					t.Error("it deleted the last copy")
				}
			})
		})
	}
}

func TestAFloorIsRebuiltFromAKeptCopyWithNoLeaderAndUndoneIfItsHoldersReturn(t *testing.T) {
	rebuildWithNoLeader(t, func(_ *custodytest.Network, dead []roster.Box) []roster.Box { return dead })
}

func TestAFloorIsRebuiltWithNoLeaderThoughItsTrustedHolderHasRestartedAndAHolderIsEmpty(t *testing.T) {
	rebuildWithNoLeader(t, func(n *custodytest.Network, dead []roster.Box) []roster.Box {
		n.Restart(trustedHolders[0])
		n.Wipe(dead[0])
		return dead[1:]
	})
}

func rebuildWithNoLeader(t *testing.T, then func(n *custodytest.Network, dead []roster.Box) (stillDead []roster.Box)) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		rec := publishUntil(t, n, 0, 2000)
		time.Sleep(soon)
		dead := slices.Concat(rec.Holders, trustedHolders[1:])
		n.Log.SetLeader(false)
		for _, box := range dead {
			n.Crash(box)
		}
		dead = then(n, dead)
		time.Sleep(3 * time.Minute)
		n.ExpectFloor(rec, dead...)

		for _, box := range dead {
			n.Restart(box)
		}
		n.Log.SetLeader(true)
		time.Sleep(repairTime)
		expectTwoCopies(t, n, []object.Record{rec})
		if holders := n.Holding(rec); len(holders) != 3 {
			t.Errorf("it ends on %v", holders)
		}
	})
}

func TestAGivenUpVersionIsAdoptedOnlyUnderItsNameThoughItsTicketHadYetToEnd(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		fork := n.Fork()
		fork.BeginKeeping()
		rec := publishUntil(t, n, 0, 2000)
		time.Sleep(time.Second)
		n.Follow(fork, trustedHolders...)
		time.Sleep(55 * time.Second) // as long as a real ticket keeps its holders waiting
		n.Follow(fork, ordinary(n)...)
		time.Sleep(repairTime)
		found := slices.DeleteFunc(fork.Records(), func(found object.Record) bool { return found.Root != rec.Root })
		if len(found) != 1 || found[0].Upload != rec.Upload {
			t.Errorf("it was adopted %d times", len(found))
		}
	})
}
