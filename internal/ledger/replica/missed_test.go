package replica

import (
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/ledger/chain"
)

// openBehind opens a replica whose every write of entries must first pass a function.
func openBehind(t *testing.T, disk func() error) *Replica {
	r, err := Open(t.TempDir(), Progress{}, anySeal{}, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { r.Close() })
	r.Write = func(run chain.Run) error {
		if err := disk(); err != nil {
			return err
		}
		return r.log.Append(run)
	}
	return r
}

// follow gives a replica its next entry, as another box would.
func follow(r *Replica) error {
	entry := chain.Entry{Position: r.Position() + 1, Term: 1}
	return r.Extend(chain.Run{Entries: []chain.Entry{entry}, Head: r.Catalog.Summary().Mark.Then(entry)})
}

func TestNoEntryIsShownBeforeItIsSyncedHoweverSlowTheDisk(t *testing.T) {
	for name, take := range map[string]func(*Replica) error{
		"from another box": follow,
		"from Raft":        func(r *Replica) error { return r.Commit([]chain.Entry{{Position: 1, Term: 1}}) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				answered := make(chan error)
				r := openBehind(t, func() error { return <-answered })
				go take(r)
				time.Sleep(time.Hour)
				if r.Position() != 0 || r.SealedHead().Seal != nil {
					t.Errorf("it shows %d, and a power cut would leave nothing", r.Position())
				}
				close(answered)
				synctest.Wait()
				if r.Position() != 1 {
					t.Errorf("once synced, it shows %d", r.Position())
				}
			})
		})
	}
}

func TestAReplicaSaysSoWhileASyncIsTwoSecondsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answered := make(chan error)
		r := openBehind(t, func() error { return <-answered })
		go follow(r)
		time.Sleep(1900 * time.Millisecond)
		if err := r.Unrecorded(); err != nil {
			t.Errorf("before 2 s: %v", err)
		}
		time.Sleep(200 * time.Millisecond)
		if r.Unrecorded() == nil {
			t.Error("after 2 s it would still answer without the entry")
		}
		close(answered)
		synctest.Wait()
		if err := r.Unrecorded(); err != nil {
			t.Errorf("with the entry synced: %v", err)
		}
	})
}

func TestAnEntryWhoseSyncFailedIsShownOnlyOnceAnotherHasPassed(t *testing.T) {
	fault := errors.New("input/output error")
	r := openBehind(t, func() error { return fault })
	if follow(r) == nil || r.Position() != 0 || r.Unrecorded() == nil {
		t.Fatalf("it shows %d, and says %v", r.Position(), r.Unrecorded())
	}
	fault = nil
	if follow(r) != nil || r.Position() != 1 || r.Unrecorded() != nil {
		t.Errorf("with the disk mended it shows %d, and says %v", r.Position(), r.Unrecorded())
	}
}

func TestASlowDiskKeepsUpThoughRunsArriveFasterThanItSyncs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const syncTime = 200 * time.Millisecond
		r := openBehind(t, func() error {
			time.Sleep(syncTime)
			return nil
		})
		var run chain.Run
		for range 100 {
			entry := chain.Entry{Position: run.Head.Position + 1, Term: 1}
			run = chain.Run{Entries: append(run.Entries, entry), Head: run.Head.Then(entry)}
			go r.Extend(run)
			time.Sleep(syncTime / 4)
		}
		time.Sleep(2 * syncTime)
		if r.Position() != run.Head.Position {
			t.Errorf("it has %d of %d entries", r.Position(), run.Head.Position)
		}
		time.Sleep(2 * extendWait)
	})
}
