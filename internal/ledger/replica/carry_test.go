package replica

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
)

// A cutScene is a replica's two disks, just before and just after it took entry 6.
type cutScene struct {
	dirAt4, dirAt5 string
	// before and after are the progress file. Before its sync of entry 6, the disk had the record of entry 4.
	before, after []byte
	// carrying is the progress file as its sync of entry 6 left it.
	carrying []byte
}

func playCutScene(t *testing.T) (s cutScene) {
	path := filepath.Join(t.TempDir(), "progress")
	r := openIn(t, t.TempDir(), Progress{Path: path, Boot: "one"})
	defer r.Close()
	image := func() string {
		dir := t.TempDir()
		must(t, os.CopyFS(dir, os.DirFS(r.dir)))
		return dir
	}
	read := func() []byte {
		data, err := os.ReadFile(path)
		must(t, err)
		return data
	}
	// take gives the progress file as it is while the log's sync is still under way.
	take := func(position object.Version) (during []byte) {
		r.Write = func(run chain.Run) error {
			for began := time.Now(); furthestCarried(during, r.Origin()).Head.Position != position; during = read() {
				if time.Since(began) > 20*time.Second {
					return errors.New("the progress is not written beside the log")
				}
			}
			return r.log.Append(run)
		}
		commitUpTo(t, r, position)
		return during
	}
	commitUpTo(t, r, 4)
	s.dirAt4 = image()
	s.before = take(5)
	s.dirAt5 = image()
	s.carrying = take(6)
	s.after = read()
	return s
}

func TestAPowerCutBetweenTheTwoSyncsMakesNoSoundDiskLookOldAndNoOldDiskLookSound(t *testing.T) {
	for name, c := range map[string]struct {
		disks             func(cutScene) (dir string, progress []byte)
		position, reached object.Version
	}{
		"only the progress was synced": {
			disks:    func(s cutScene) (string, []byte) { return s.dirAt5, s.carrying },
			position: 6, reached: 6,
		},
		"the progress was torn": {
			disks:    func(s cutScene) (string, []byte) { return s.dirAt5, s.carrying[:len(s.carrying)-1] },
			position: 5, reached: 5,
		},
		"the progress was torn before its record moved on, and the disk is old": {
			disks: func(s cutScene) (string, []byte) {
				return t.TempDir(), append(s.before[:recordBytes], s.carrying[recordBytes:len(s.carrying)-1]...)
			},
			position: 0, reached: 5,
		},
		"the disk is older than the run that was carried": {
			disks:    func(s cutScene) (string, []byte) { return s.dirAt4, s.carrying },
			position: 4, reached: 6,
		},
		"the disk lacks a run that it is known to have synced": {
			disks:    func(s cutScene) (string, []byte) { return s.dirAt5, s.after },
			position: 5, reached: 6,
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir, progress := c.disks(playCutScene(t))
			path := filepath.Join(t.TempDir(), "progress")
			must(t, os.WriteFile(path, progress, 0o600))
			r := openIn(t, dir, Progress{Path: path, Boot: "another"})
			defer r.Close()
			if r.Position() != c.position || r.Reached() != c.reached {
				t.Errorf("it is at %d, and remembers reaching %d", r.Position(), r.Reached())
			}
		})
	}
}

func TestARunThatTheLogRefusedIsNotInTheProgress(t *testing.T) {
	dir := t.TempDir()
	r := bootIn(t, dir, "one")
	commitUpTo(t, r, 4)
	r.Write = func(chain.Run) error { return errors.New("no space left on device") }
	if follow(r) == nil {
		t.Fatal("it took the entry")
	}
	must(t, r.Close())
	r = bootIn(t, dir, "one")
	defer r.Close()
	if r.Reached() != 4 {
		t.Errorf("it remembers reaching %d", r.Reached())
	}
}
