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
	details, probes *history.Writer[history.Row]
	faults          *history.Writer[history.Fault]
	sightings       *history.Writer[history.Sighting]
	uses            *history.Writer[history.DiskUse]
	// A machine that is one of several has puts and boxes, and leaves requests to the merge.
	requests, puts *history.Writer[history.Row]
	boxes          *history.Writer[history.BoxUse]

	open []table
	err  error
}

type table interface {
	Flush() error
	Close() error
}

func create[T any](f *files, t history.Table[T], dir string) *history.Writer[T] {
	w, err := t.Create(dir)
	if err != nil {
		f.err = cmp.Or(f.err, err)
		return nil
	}
	f.open = append(f.open, w)
	return w
}

func createFiles(dir string, spans bool) (*files, error) {
	// An earlier run's verdict must not pass for this one's, should this one fail.
	for _, old := range []string{"report.json", "report.html", "timeline.json"} {
		os.Remove(filepath.Join(dir, old))
	}
	f := &files{err: os.MkdirAll(dir, 0o755)}
	f.details = create(f, history.Details(), dir)
	f.probes = create(f, history.Probes(), dir)
	f.faults = create(f, history.Faults(), dir)
	f.sightings = create(f, history.Sightings(), dir)
	f.uses = create(f, history.DiskUses(), dir)
	if spans {
		f.puts = create(f, history.Puts(), dir)
		f.boxes = create(f, history.BoxUses(), dir)
	} else {
		f.requests = create(f, history.Requests(), dir)
	}
	return f, f.err
}

func (f *files) flush() (err error) {
	for _, t := range f.open {
		err = errors.Join(err, t.Flush())
	}
	return err
}

// close may be called again, and then does nothing.
func (f *files) close() (err error) {
	for _, t := range f.open {
		err = errors.Join(err, t.Close())
	}
	f.open = nil
	return err
}

// checkpoint leaves a record that can be judged, should the machine be stopped.
func (s *session) checkpoint() {
	timeline := s.timeline
	timeline.Unfinished = true
	timeline.AuditedUntilMs = history.Ms(s.auditor.ScannedUntil()) // before the flush, which must cover it
	err := errors.Join(s.files.flush(), timeline.Write(s.Out))
	if err != nil {
		s.say("could not save the record so far: %v", err)
	}
}

func makeScratch(parent string) (string, error) {
	parent, err := filepath.Abs(parent)
	err = cmp.Or(err, os.MkdirAll(parent, 0o755))
	if err != nil {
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
		found = err == nil && !entry.IsDir()
		if found {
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
