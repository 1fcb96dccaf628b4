package recovery

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/ledger/tables"
)

const (
	// scratchDir, in the box's own ledger directory, has a folder for each other history that is looked at.
	scratchDir = "recovering"
	logDir     = "log"
)

// A candidate is one history, open in a directory.
type candidate struct {
	*replica.Replica
	dir string
}

func catalogIn(dir string) string { return filepath.Join(dir, replica.CatalogFile) }

func (s *Search) open(dir string, progress replica.Progress) (*candidate, error) {
	r, err := replica.Open(dir, progress, s.cfg.Signer, slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, fmt.Errorf("open the ledger in %s: %w", dir, err)
	}
	c := &candidate{Replica: r, dir: dir}
	s.opened = append(s.opened, c)
	return c, nil
}

// openScratch opens what fill puts in a new folder.
func (s *Search) openScratch(fill func(dir string) error) (*candidate, error) {
	parent := filepath.Join(s.cfg.Dir, scratchDir)
	if err := os.MkdirAll(parent, 0o700); err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp(parent, "")
	if err == nil {
		err = fill(dir)
	}
	if err != nil {
		return nil, err
	}
	return s.open(dir, replica.Progress{})
}

// openSetAside opens a copy of each history that has been set aside in a ledger's directory, the furthest first. One that is damaged is empty.
func (s *Search) openSetAside(dir string, copyLedger func(to, from string) error) (candidates []*candidate, _ error) {
	folders, err := replica.SetAside(dir)
	if err != nil {
		return nil, err
	}
	for _, folder := range slices.Backward(folders) {
		c, err := s.openScratch(func(scratch string) error { return copyLedger(scratch, folder) })
		if err != nil {
			return nil, fmt.Errorf("read what was set aside in %s; to do without it, move it elsewhere: %w", folder, err)
		}
		candidates = append(candidates, c)
	}
	return candidates, nil
}

// salvage extends the best history by the sound entries in damaged logs, and reports whether there were any.
func (s *Search) salvage() bool {
	best := s.best.Load()
	before := best.Position()
	for _, c := range s.opened {
		best.ReplayCutOff(c.dir)
		folders, _ := replica.SetAside(c.dir) // opening it has just listed it
		for _, folder := range folders {
			best.Replay(folder)
		}
	}
	if best.Position() == before {
		return false
	}
	s.report.Source = "what was sound in a damaged log"
	return true
}

func (s *Search) closeCandidates() (err error) {
	for _, c := range s.opened {
		err = errors.Join(err, c.Close())
	}
	s.opened = nil
	return err
}

func (s *Search) clearScratch() error { return os.RemoveAll(filepath.Join(s.cfg.Dir, scratchDir)) }

// replaceLedger moves a flushed catalogue into dir. The old log goes second, and a start would drop it anyway, since it doesn't join up.
func replaceLedger(dir, from string) error {
	if err := tables.Move(catalogIn(from), catalogIn(dir)); err != nil {
		return err
	}
	return os.RemoveAll(filepath.Join(dir, logDir))
}

// copyWhole copies whatever a stopped box's ledger directory has of its history into an empty folder.
func copyWhole(to, from string) error {
	err := copyFile(catalogIn(to), catalogIn(from))
	for _, folder := range []string{tables.PacksOf(replica.CatalogFile), logDir} {
		if err == nil || errors.Is(err, fs.ErrNotExist) { // an earlier build has no packs
			err = os.CopyFS(filepath.Join(to, folder), os.DirFS(filepath.Join(from, folder)))
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("copy the ledger in %s: %w", from, err)
	}
	return nil
}

// CopyProgress gives a copy, in dir, of a record of progress.
func CopyProgress(dir string, p replica.Progress) (replica.Progress, error) {
	copied := replica.Progress{Path: filepath.Join(dir, "progress"), Boot: p.Boot}
	if err := copyFile(copied.Path, p.Path); !errors.Is(err, fs.ErrNotExist) {
		return copied, err
	}
	return copied, nil
}

func copyFile(to, from string) error {
	in, err := os.Open(from)
	if err != nil {
		return err
	}
	defer in.Close()
	out, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(out, in)
	return errors.Join(err, out.Sync(), out.Close())
}
