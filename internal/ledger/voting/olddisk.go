package voting

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"harborline.example/tidewater/internal/sys/durable"
)

// A disk is found to be old because the replica is short of the recorded progress, and catching up wipes that sign out.
// But the seat may also have lost entries that it never heard were committed. So a file keeps the finding through restarts.

func oldDiskPath(dir string) string { return filepath.Join(dir, "old-disk") }

// noteOldDisk reports whether the disk is known to be old. It must be called before the replica takes any entry.
func (v *Voter) noteOldDisk() bool {
	if v.Replica.Position() >= v.Replica.Reached() {
		_, err := os.Stat(oldDiskPath(v.Dir))
		return !errors.Is(err, fs.ErrNotExist)
	}
	if err := durable.WriteFile(oldDiskPath(v.Dir), nil); err != nil {
		v.Log.Warn("can't record that this disk is old, so a restart may hide it", "err", err)
	}
	return true
}

// forgetOldDisk is for a seat that has all that it could have lost. To be seated is not enough: logs are
// compared again while there is no leader, and each comparison must count this disk as bad.
func (v *Voter) forgetOldDisk() {
	v.mu.Lock()
	v.diskIsOld = false
	v.mu.Unlock()
	_ = os.Remove(oldDiskPath(v.Dir)) // if it stays, the next start is only more careful
}
