package volatile

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestAProcessWhoseDateIsYearsAheadRemovesNoFileThatWasJustWritten(t *testing.T) {
	dir := t.TempDir()
	note := filepath.Join(dir, "note")
	if err := os.WriteFile(note, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(*testing.T) {
		time.Sleep(100 * 365 * 24 * time.Hour)
		removeUnwritten(dir)
	})
	if _, err := os.Stat(note); err != nil {
		t.Error(err)
	}
}
