package replica

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/ledger/tables"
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

func TestASlowSyncMakesAReplicaLateAndNotUnfit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answered := make(chan error)
		defer close(answered)
		r := openBehind(t, func() error { return <-answered })
		go follow(r)
		time.Sleep(10 * time.Second)
		if r.Unfit() != nil || r.Syncing() != 1 {
			t.Errorf("it says %v, and is on its way to %d", r.Unfit(), r.Syncing())
		}
		time.Sleep(hungAfter)
		if r.Unfit() == nil {
			t.Error("it answers for ever without the entry")
		}
	})
}

// runUntilCleanup runs a replica, and stops it before it is closed.
func runUntilCleanup(t *testing.T, r *Replica) {
	var running sync.WaitGroup
	running.Go(func() { r.Run(t.Context()) })
	t.Cleanup(running.Wait)
}

func TestAReplicaRecordsWhatItMissedOnceItsDiskRecoversThoughNobodySendsItAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mended := time.Now().Add(30 * time.Second)
		r := openBehind(t, func() error {
			if time.Now().Before(mended) {
				return errors.New("no space left on device")
			}
			return nil
		})
		runUntilCleanup(t, r)
		_ = follow(r)
		time.Sleep(29 * time.Second)
		if r.Unfit() == nil {
			t.Error("it serves while its disk is still full")
		}
		time.Sleep(3 * time.Second)
		if r.Unfit() != nil || r.Position() != 1 {
			t.Errorf("it says %v, at %d", r.Unfit(), r.Position())
		}
	})
}

func TestAReplicaIsUnfitForAsLongAsAReadOfItsCatalogueHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := openEmpty(t)
		must(t, r.Commit(formatEntry(1, catalog.NewestFormat)))
		must(t, r.Catalog.Flush())
		packs, _ := filepath.Glob(filepath.Join(tables.PacksOf(filepath.Join(r.dir, CatalogFile)), "*"))
		copied := t.TempDir()
		must(t, os.CopyFS(copied, os.DirFS(r.dir)))
		sound := openIn(t, copied, Progress{})
		defer sound.Close()
		must(t, os.Truncate(packs[0], 0))
		r.Catalog.Store().MendFrom(func(page tables.Hash) []byte {
			time.Sleep(time.Minute)
			return sound.Catalog.Store().Page(page)
		})
		runUntilCleanup(t, r)
		go r.Catalog.Store().View(func(v *tables.View) { v.Get('h', "") })
		time.Sleep(10 * time.Second)
		if !r.IsHung() || r.Unfit() == nil {
			t.Error("it has not noticed")
		}
		time.Sleep(time.Minute)
		must(t, r.Unfit())
	})
}
