package replica

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/ledger/chain"
)

func TestCallersOfExtendDoNotPileUpBehindAWriteThatHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, err := Open(t.TempDir(), Progress{}, anySeal{}, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		defer r.Close()
		entry := chain.Entry{Position: 1, Term: 1}
		run := chain.Run{Entries: []chain.Entry{entry}, Head: r.Catalog.Summary().Mark.Then(entry)}

		r.mu.Lock() // as a write does, for as long as it hangs
		hang := time.AfterFunc(time.Hour, r.mu.Unlock)
		err = r.Extend(run)
		if !hang.Stop() || err == nil {
			t.Fatalf("it waited for the disk, and ended with %v", err)
		}

		time.AfterFunc(time.Second, r.mu.Unlock)
		err = r.Extend(run)
		if err != nil || r.Position() != 1 {
			t.Errorf("behind a write that was only slow, it reached %d: %v", r.Position(), err)
		}
	})
}
