package box

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"harborline.example/tidewater/internal/ledger"
)

func TestALinkToALedgerWhoseVolumeIsAwayStopsTheStartAndIsKept(t *testing.T) {
	link := filepath.Join(t.TempDir(), "ledger")
	if err := os.Symlink(filepath.Join(t.TempDir(), "away"), link); err != nil {
		t.Fatal(err)
	}
	b := &box{log: slog.New(slog.DiscardHandler)}
	_, err := b.openLedger(ledger.Config{Dir: link})
	if _, notLink := os.Readlink(link); err == nil || notLink != nil {
		t.Errorf("the start gave %v, and the link %v", err, notLink)
	}
}
