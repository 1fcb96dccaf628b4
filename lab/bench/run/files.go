package run

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/lab/bench/history"
)

// files are the tables that a run streams its record to.
type files struct {
	requests, details, probes *history.Writer[history.Row]
	faults                    *history.Writer[history.Fault]
	sightings                 *history.Writer[history.Sighting]
	uses                      *history.Writer[history.DiskUse]
}

func createFiles(dir string) (*files, error) {
	// An earlier run's verdict must not pass for this one's, should this one fail.
	for _, old := range []string{"report.json", "report.html", "timeline.json"} {
		os.Remove(filepath.Join(dir, old))
	}
	var f files
	errs := [7]error{os.MkdirAll(dir, 0o755)}
	f.requests, errs[1] = history.Requests().Create(dir)
	f.details, errs[2] = history.Details().Create(dir)
	f.probes, errs[3] = history.Probes().Create(dir)
	f.faults, errs[4] = history.Faults().Create(dir)
	f.sightings, errs[5] = history.Sightings().Create(dir)
	f.uses, errs[6] = history.DiskUses().Create(dir)
	return &f, cmp.Or(errs[:]...)
}

func (f *files) close() error {
	return errors.Join(f.requests.Close(), f.details.Close(), f.probes.Close(), f.faults.Close(), f.sightings.Close(), f.uses.Close())
}

func makeScratch(parent string) (string, error) {
	parent, err := filepath.Abs(parent)
	if err = cmp.Or(err, os.MkdirAll(parent, 0o755)); err != nil {
		return "", err
	}
	dir, err := os.MkdirTemp(parent, "scratch-")
	if err != nil {
		return "", err
	}
	// A cache's workers may run as another user.
	return dir, cmp.Or(os.Chmod(dir, 0o755), os.Mkdir(filepath.Join(dir, "system"), 0o755))
}

// removeScratch works on the boxes side by side, since a large run leaves most of a million files.
func removeScratch(dir string) {
	boxes, _ := fs.Glob(os.DirFS(dir), "system/boxes/*")
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, box := range boxes {
		group.Go(func() error { return os.RemoveAll(filepath.Join(dir, box)) })
	}
	group.Wait()
	os.RemoveAll(dir)
}

func hasFiles(dir string) (found bool) {
	filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if found = err == nil && !entry.IsDir(); found {
			return filepath.SkipAll
		}
		return nil
	})
	return found
}

// mostLogBytes are kept from the end of each box's log.
const mostLogBytes = 1 << 20

// saveLogs keeps the boxes' logs, which would otherwise go with the scratch folder.
func (s *session) saveLogs() error {
	for _, box := range s.localBoxes() {
		log, err := os.Open(box.Log)
		if err != nil {
			continue // it has none
		}
		log.Seek(-mostLogBytes, io.SeekEnd) // fails, and stays at the start, if the log is shorter
		text, err := io.ReadAll(log)
		if err := cmp.Or(err, log.Close(), s.save("logs", box.Name+".log", text)); err != nil {
			return err
		}
	}
	return nil
}

func (s *session) save(folder, name string, text []byte) error {
	return cmp.Or(os.MkdirAll(filepath.Join(s.Out, folder), 0o755), os.WriteFile(filepath.Join(s.Out, folder, name), text, 0o644))
}
