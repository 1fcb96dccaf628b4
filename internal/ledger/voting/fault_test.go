package voting

import (
	"io/fs"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/chain"
)

func TestAVoterWhoseDiskWasFullVotesAgainThoughAnotherIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		voters := openVoters(t, 3)
		var isFull atomic.Bool
		voters[0].sync = func(d *seatDisk) error {
			if isFull.Swap(false) {
				return &fs.PathError{Op: "sync", Err: syscall.ENOSPC}
			}
			return d.sync()
		}
		runVoters(t, voters)
		commitAtAny(t, voters, time.Minute)
		voters[0].world.Kill("b2")
		leader := commitAtAny(t, voters[:2], time.Minute)
		isFull.Store(true)
		_ = leader.commit(t, 3*time.Second) // which may or may not outlast the fault
		if isFull.Load() {
			t.Fatal("no sync failed")
		}
		commitAtAny(t, voters[:2], time.Minute)
	})
}

func TestASeatMatchesItsNoteOnEitherSideOfARewritesRename(t *testing.T) {
	dir := t.TempDir()
	disk, err := createSeat(dir, newSeatID(), catalog.Summary{Mark: chain.Mark{Position: 1, Term: 1}})
	must(err)
	defer disk.close()
	disk.noteDir = t.TempDir()
	must(disk.note())
	before, err := os.ReadFile(disk.path)
	must(err)

	// A folder in the file's place stops the rewrite at its rename.
	must(os.Remove(disk.path))
	must(os.Mkdir(disk.path, 0o700))
	if disk.rewrite() == nil {
		t.Fatal("the rewrite was not stopped")
	}
	after, err := os.ReadFile(disk.path + ".new")
	must(err)
	must(os.Remove(disk.path))

	for side, content := range map[string][]byte{"before": before, "after": after} {
		must(os.WriteFile(disk.path, content, 0o600))
		found, err := openSeat(dir)
		must(err)
		if !found.matchesNote(disk.noteDir) {
			t.Errorf("a kill just %s the rename is taken for a reboot", side)
		}
		found.close()
	}
}
