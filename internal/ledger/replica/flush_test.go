package replica

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/ledger/chain"
)

type anySeal struct{}

func (anySeal) Sign([]byte) ([]byte, error) { return []byte("signed"), nil }
func (anySeal) Verify(_, _ []byte) bool     { return true }

func TestEntriesThatChangeNothingDoNotFillTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		r, err := Open(dir, Progress{}, anySeal{}, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		stopped := make(chan struct{})
		go func() {
			defer close(stopped)
			r.Run(t.Context())
		}()
		t.Cleanup(func() {
			<-stopped
			r.Close()
		})
		for range 700 { // 42 MB, at 100 Mbit/s
			if err := r.Commit([]chain.Entry{{Position: r.Position() + 1, Term: 1, Command: make([]byte, 60_000)}}); err != nil {
				t.Fatal(err)
			}
			time.Sleep(5 * time.Millisecond)
		}
		if segments, _ := os.ReadDir(filepath.Join(dir, "log")); len(segments) > 13 {
			t.Errorf("the log has %d segments of 2 MB", len(segments))
		}
	})
}
