package replica

import (
	"log/slog"
	"testing"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// A sealsAnything is a signer whose seals always hold.
type sealsAnything struct{}

func (sealsAnything) Sign([]byte) ([]byte, error) { return []byte("sealed"), nil }

func (sealsAnything) Verify(_, _ []byte) bool { return true }

func openEmpty(t *testing.T) *Replica {
	r, err := Open(t.TempDir(), Progress{}, sealsAnything{}, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { r.Close() })
	return r
}

func formatEntry(position object.Version, f catalog.Format) []chain.Entry {
	return []chain.Entry{{Position: position, Term: 1, Command: wire.Encode(catalog.BeginFormat(f, 0))}}
}

func TestAReplicaPreparesForANewFormatBeforeItStoresTheEntry(t *testing.T) {
	r := openEmpty(t)
	var storedThen []int
	r.BeforeFormat(func() error {
		run, _ := r.log.Since(0, 1<<10)
		storedThen = append(storedThen, len(run.Entries))
		return nil
	})
	for position := range object.Version(2) {
		if err := r.Commit(formatEntry(position+1, catalog.NewestFormat)); err != nil {
			t.Fatal(err)
		}
	}
	if len(storedThen) != 1 || storedThen[0] != 0 || r.Catalog.Summary().Format != catalog.NewestFormat {
		t.Errorf("it prepared with %v entries stored, and has format %d", storedThen, r.Catalog.Summary().Format)
	}
}

func TestAReplicaStopsBeforeAFormatThatItDoesNotKnowAndStillAnswers(t *testing.T) {
	r := openEmpty(t)
	if err := r.Commit(formatEntry(1, catalog.NewestFormat)); err != nil {
		t.Fatal(err)
	}
	err := r.Commit(formatEntry(2, catalog.NewestFormat+1))
	if err == nil || r.Position() != 1 || r.Unrecorded() != nil {
		t.Errorf("it said %v, is at %d, and blames its disk with %v", err, r.Position(), r.Unrecorded())
	}
}
