package replica

import (
	"errors"
	"testing"
	"testing/synctest"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

func TestEntriesArePassedOnWhileTheyAreSyncedAndAreShownOnlyAfterwards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answered := make(chan error, 1)
		r := openBehind(t, func() error { return <-answered })
		answered <- nil
		must(t, follow(r))
		go r.Commit([]chain.Entry{{Position: 2, Term: 1}, {Position: 3, Term: 1}})
		must(t, r.UntilHeard(t.Context(), func() bool { return r.Heard() == 3 }))

		for had := range 3 {
			child := openEmpty(t)
			for range had {
				must(t, follow(child))
			}
			run, err := r.HeardSince(child.Position(), 1<<20)
			must(t, err)
			must(t, child.Extend(run))
			if child.Position() != 3 || len(run.Entries) != 3-had {
				t.Errorf("a child at %d got %d entries, and reached %d", had, len(run.Entries), child.Position())
			}
		}
		if r.Position() != 1 || r.SealedHead().Head.Position != 1 {
			t.Errorf("it shows %d before the sync", r.Position())
		}

		answered <- errors.New("input/output error")
		synctest.Wait()
		if r.Heard() != 1 {
			t.Errorf("after the sync has failed it offers entries up to %d", r.Heard())
		}
	})
}

func TestARevocationIsNotPassedOnBeforeItIsApplied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answered := make(chan error)
		defer close(answered)
		r := openBehind(t, func() error { return <-answered })
		revocation := catalog.Command{Op: catalog.OpRevoke, Member: roster.Member{Box: "stolen"}}
		go r.Commit([]chain.Entry{{Position: 1, Term: 1, Command: wire.Encode(revocation)}, {Position: 2, Term: 1}})
		synctest.Wait()
		run, _ := r.HeardSince(0, 1<<20)
		if r.Syncing() != 2 || r.Heard() != 0 || len(run.Entries) > 0 {
			t.Errorf("on its way to %d, it offers %d entries", r.Syncing(), len(run.Entries))
		}
	})
}
