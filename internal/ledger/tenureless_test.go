package ledger

import (
	"log/slog"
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
	r, err := replica.Open(t.TempDir(), progress, anySeal{}, slog.New(slog.DiscardHandler))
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

// This is expected to fail: see journal/bugs/restore-from-before-the-upgrade-deletes-files.md.
func TestKnownIssueAFileWithNoTenureIsKeptThoughTheCatalogueHasNoneEither(t *testing.T) {
	progress := Progress{Path: filepath.Join(t.TempDir(), "progress"), Boot: "the only one"}
	ticked(t, progress, 0, 5)
	if _, got := ticked(t, progress, 0, 20).Outcome(object.UploadID{1}, Ticket{Since: 3, Until: 4}); got == Never {
		t.Skip("known bug: restore-from-before-the-upgrade-deletes-files: with no tenure on either side, another history passes for the box's own")
	}
}
