package ledger

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

type anySeal struct{}

func (anySeal) Sign([]byte) ([]byte, error) { return []byte("seal"), nil }

func (anySeal) Verify(_, _ []byte) bool { return true }

// ticked is a ledger, on a new disk, of so many ticks in one term. In term zero it records no tenure, as an early build did in any.
func ticked(t *testing.T, progress Progress, term uint64, ticks object.Version) *Ledger {
	return tickedIn(t, t.TempDir(), progress, term, ticks)
}

func tickedIn(t *testing.T, dir string, progress Progress, term uint64, ticks object.Version) *Ledger {
	r, err := replica.Open(dir, progress, anySeal{}, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { r.Close() })
	for i := range ticks {
		tick := wire.Encode(catalog.Command{Op: catalog.OpTick})
		if err := r.Commit([]chain.Entry{{Position: i + 1, Term: term, Command: tick}}); err != nil {
			t.Fatal(err)
		}
	}
	return &Ledger{replica: r, catalog: r.Catalog}
}

func TestAFileWithATenureIsNotDeletedOnTheWordOfACatalogueWithNone(t *testing.T) {
	progress := Progress{Path: filepath.Join(t.TempDir(), "progress"), Boot: "the only one"}
	upgraded := ticked(t, progress, 1, 5)
	ticket := Ticket{Since: 3, Tenure: upgraded.Here().Tenure, Until: 4}
	if _, got := ticked(t, progress, 0, 20).Outcome(object.UploadID{1}, ticket); got != Foreign {
		t.Errorf("at a box that once had the tenure, the outcome is %d", got)
	}
	if _, got := ticked(t, Progress{}, 0, 20).Outcome(object.UploadID{1}, ticket); got != InDoubt {
		t.Errorf("at a box that never had it, the outcome is %d", got)
	}
}

func TestAFileWithNoTenureIsKeptIfItsCatalogueIsReplacedByAnotherWithNone(t *testing.T) {
	newProgress := func() Progress { return Progress{Path: filepath.Join(t.TempDir(), "progress"), Boot: "the only one"} }
	expect := func(when string, l *Ledger, want UploadOutcome) {
		_, byTicket := l.Outcome(object.UploadID{1}, Ticket{Since: 3, Until: 4})
		if byVersion := l.VersionOutcome(object.UploadID{1}, 4, Place{Position: 4}); byTicket != want || byVersion != want {
			t.Errorf("%s: %d by its ticket and %d by its version, not %d", when, byTicket, byVersion, want)
		}
	}
	holder := ticked(t, newProgress(), 0, 10)
	expect("in the catalogue that the box has followed", holder, Never)

	snapshot, err := holder.catalog.BeginImport()
	if err != nil {
		t.Fatal(err)
	}
	defer snapshot.Discard()
	mark, err := ticked(t, Progress{}, 0, 20).catalog.Export(snapshot.Add)
	if err := errors.Join(err, holder.replica.Adopt(snapshot, mark.Position)); err != nil {
		t.Fatal(err)
	}
	expect("after a snapshot", holder, Foreign)

	progress := newProgress()
	ticked(t, progress, 0, 10)
	expect("after a lost ledger", ticked(t, progress, 0, 20), Foreign)
}

// The box gets no further than the renaming, which here fails and is then as good as done: it starts again with the other catalogue.
func TestABoxWithNoTenureThatDiesAsItTakesASnapshotRemembersTheBreak(t *testing.T) {
	for term, want := range map[uint64]catalog.Relation{0: catalog.Foreign, 1: catalog.Ours} {
		progress := Progress{Path: filepath.Join(t.TempDir(), "progress"), Boot: "the only one"}
		before := t.TempDir()
		after := t.TempDir()
		holder := tickedIn(t, before, progress, 0, 10)
		snapshot, err := holder.catalog.BeginImport()
		if err != nil {
			t.Fatal(err)
		}
		defer snapshot.Discard()
		other := tickedIn(t, after, Progress{}, term, 20)
		mark, err := other.catalog.Export(snapshot.Add)
		if err := errors.Join(err, other.replica.Close(), os.Remove(filepath.Join(before, replica.CatalogFile+".arriving"))); err != nil {
			t.Fatal(err)
		}
		if holder.replica.Adopt(snapshot, mark.Position) == nil {
			t.Fatal("the snapshot was taken")
		}
		if got := holder.replica.RelateSince(3); got != want {
			t.Errorf("with a snapshot of term %d, the relation is %d", term, got)
		}
		if got := tickedIn(t, after, progress, term, 0).replica.RelateSince(3); term == 0 && got != want {
			t.Errorf("after the restart it is %d", got)
		}
	}
}
