package backup

import (
	"os"
	"path/filepath"
	"testing"

	"harborline.example/tidewater/lab/harness"
)

func TestRootMakesASuccessorFromCredentialsThatOnlyRootCanRead(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	const owner = 61234
	kept := t.TempDir()
	credentials := t.TempDir()
	harness.MustRun(t, "init", "--credentials", kept, "--name", "depot-1", "--site", "depot")
	harness.Must(t, os.Chmod(kept, 0o700))
	harness.Must(t, os.Chmod(filepath.Dir(credentials), 0o755))
	harness.Must(t, os.Chown(credentials, owner, owner))
	harness.MustRun(t, "init", "--from", kept, "--credentials", credentials, "--name", "depot-9", "--site", "depot")
}
