package backup

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline.example/tidewater/lab/harness"
)

func TestATrialOfARecoveryLooksPastAFileThatCannotBeRead(t *testing.T) {
	t.Parallel()
	n := start(t, 3, 1)
	n.stock("maps/", 5, 1000)
	b := n.Boxes[0]
	b.Kill()
	catalogue := filepath.Join(b.DataDir, "ledger", "catalog.db")
	harness.Must(t, os.Remove(catalogue))
	harness.Must(t, os.Symlink("catalog.db", catalogue)) // which fails at every try, as a bad sector does

	said, _ := harness.Run(t, "recover", "--credentials", b.Credentials(), "--data", b.DataDir)
	if strings.Contains(said, "copy the ledger") || !strings.Contains(said, "records") {
		t.Errorf("it said: %s", said)
	}
}
