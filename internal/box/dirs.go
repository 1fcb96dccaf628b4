package box

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/durable"
)

const (
	// dataFormat is the version of everything under a data directory. Raise it when an older release would misread that.
	dataFormat = 4
	labelFile  = "label.json"
	// labelSumBytes is how much of its hash a label keeps.
	labelSumBytes = 8
)

// A label says whose a data directory is. A disk from another box, or another network, would answer for it wrongly.
type label struct {
	Format  int        `json:"format"`
	Network string     `json:"network"`
	Box     roster.Box `json:"box"`
	// Sum says the same again, so that a label which has rotted can be told from another box's.
	Sum string `json:"sum"`
}

func newLabel(format int, network string, box roster.Box) label {
	sum := sha256.Sum256(fmt.Append(nil, format, " ", network, " ", box))
	return label{Format: format, Network: network, Box: box, Sum: hex.EncodeToString(sum[:labelSumBytes])}
}

// lockDirs makes the directories if need be, and keeps other boxes out of them until unlock or the end of the process.
func lockDirs(dirs ...string) (unlock func(), err error) {
	var held []*os.File
	unlock = func() {
		for _, f := range held {
			f.Close()
		}
	}
	for _, dir := range dirs {
		f, err := lockDir(dir)
		if err != nil {
			unlock()
			return nil, err
		}
		held = append(held, f)
	}
	return unlock, nil
}

func lockDir(dir string) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	f, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	err = syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if err == nil {
		return f, nil
	}
	f.Close()
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, fmt.Errorf("another box is already running in %s", dir)
	}
	return nil, fmt.Errorf("locking %s: %w", dir, err)
}

// claimDataDir checks the data directory's label, or gives it one.
func (b *box) claimDataDir() error {
	own := b.ownLabel()
	found, err := b.checkLabel()
	switch {
	case err != nil || found == own:
		return err
	case found.halfMatches(own):
		_ = writeLabel(b.cfg.DataDir, own) // one half has rotted. If it can't be mended, the other still does
		return nil
	}
	return writeLabel(b.cfg.DataDir, own) // before anything is written that an older release would misread
}

func (b *box) ownLabel() label { return newLabel(dataFormat, b.credentials.NetworkID(), b.self.Box) }

// checkLabel refuses a data directory that is not this box's, or is too new. The label is zero if there is none, or it is beyond reading.
func (b *box) checkLabel() (found label, _ error) {
	dir := b.cfg.DataDir
	own := b.ownLabel()
	data, err := os.ReadFile(filepath.Join(dir, labelFile))
	switch {
	case err != nil || json.Unmarshal(data, &found) != nil:
		return label{}, nil
	case found.halfMatches(own):
	case found.Format > own.Format:
		return found, fmt.Errorf("%s is in format %d, and this release reads only up to %d: upgrade tidewater", dir, found.Format, own.Format)
	case found.Network != own.Network:
		return found, fmt.Errorf("%s holds the data of another network: give this box an empty directory", dir)
	case found.Box != own.Box:
		return found, fmt.Errorf("%s holds the data of %s: give %s an empty directory", dir, found.Box, own.Box)
	}
	return found, nil
}

// halfMatches reports whether either the fields or the sum are the box's own.
func (l label) halfMatches(own label) bool {
	return l.Sum == own.Sum || l == label{Format: own.Format, Network: own.Network, Box: own.Box, Sum: l.Sum}
}

// writeLabel also makes the directory itself durable, on which everything that is saved in it depends.
func writeLabel(dir string, l label) error {
	data, err := json.Marshal(l)
	if err != nil {
		return err
	}
	path := filepath.Join(dir, labelFile)
	if info, err := os.Lstat(path); err == nil && info.IsDir() {
		_ = durable.SetAside(path) // if it stays, the write will say so
	}
	if err := durable.WriteFile(path, append(data, '\n')); err != nil {
		return err
	}
	return durable.SyncDir(filepath.Join(dir, ".."))
}

// within reports whether path is dir or lies under it.
func within(path, dir string) bool {
	path, _ = filepath.Abs(path)
	dir, _ = filepath.Abs(dir)
	relative, err := filepath.Rel(dir, path)
	return err == nil && filepath.IsLocal(relative)
}
