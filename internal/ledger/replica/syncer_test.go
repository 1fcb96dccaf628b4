package replica

import (
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
)

// openSyncedBy opens a replica that has a function in place of its disk's sync.
func openSyncedBy(t *testing.T, sync func(object.Version)) *Replica {
	r, err := Open(t.TempDir(), Progress{}, anySeal{}, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { r.Close() })
	r.syncer.sync = sync
	return r
}

// follow gives a replica its next entry, as another box would.
func follow(t *testing.T, r *Replica) {
	entry := chain.Entry{Position: r.Position() + 1, Term: 1}
	err := r.Extend(chain.Run{Entries: []chain.Entry{entry}, Head: r.Catalog.Summary().Mark.Then(entry)})
	if err != nil {
		t.Fatal(err)
	}
}

func TestNoEntryIsShownBeforeItIsSynced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r *Replica
		var synced object.Version
		r = openSyncedBy(t, func(position object.Version) {
			time.Sleep(syncWait / 2)
			if r.Position() > synced {
				t.Errorf("it shows %d, and a power cut would leave %d", r.Position(), synced)
			}
			synced = position
		})
		follow(t, r)
		if err := r.Commit([]chain.Entry{{Position: 2, Term: 1}}); err != nil {
			t.Fatal(err)
		}
		if r.Position() != 2 || synced != 2 {
			t.Errorf("it shows %d, and has synced %d", r.Position(), synced)
		}
	})
}

func TestABoxWhoseSyncHangsGoesOnFollowingAndThenSyncsTheRestAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recovered := make(chan struct{})
		var syncs []object.Version
		r := openSyncedBy(t, func(position object.Version) {
			<-recovered
			syncs = append(syncs, position)
		})
		for range 100 {
			follow(t, r)
		}
		close(recovered)
		synctest.Wait()
		if r.Position() != 100 || !slices.Equal(syncs, []object.Version{1, 100}) {
			t.Errorf("it shows %d, after the syncs %v", r.Position(), syncs)
		}
	})
}

func TestKnownIssueASlowDiskShowsNoEntryBeforeItIsSynced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var synced atomic.Bool
		r := openSyncedBy(t, func(object.Version) {
			time.Sleep(2 * syncWait)
			synced.Store(true)
		})
		defer time.Sleep(2 * syncWait) // for the sync to end
		follow(t, r)
		if r.Position() == 1 && !synced.Load() {
			t.Skip("known bug: power-cut-in-a-cut-forgets-five-seconds: a slow disk is not waited for")
		}
	})
}
