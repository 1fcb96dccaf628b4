package box

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"

	"harborline.example/tidewater/internal/sys/volatile"
)

// noteDir is where a voter keeps the note by which it knows its disk after a restart, or empty if there is no such place.
func (b *box) noteDir() string {
	if !b.self.Trusted {
		return ""
	}
	dir, err := volatile.Dir()
	if err != nil {
		b.log.Warn("this box will take each restart for a reboot, and so may wait longer to vote", "err", err)
	}
	return dir
}

// progressNote is the file in which this box notes how far its ledger has got, or empty if there is no such place. Its name has
// the credentials' path, since a copy of them elsewhere on the machine may be rehearsing a restore.
func (b *box) progressNote() string {
	dir, err := volatile.Dir()
	if err != nil {
		return ""
	}
	path, _ := filepath.Abs(b.cfg.CredentialsDir)
	return filepath.Join(dir, fmt.Sprintf("progress-%x", sha256.Sum256(fmt.Append(nil, b.self.Key, path))))
}
