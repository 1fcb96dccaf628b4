// Package report sets runs side by side, as Markdown tables and as one HTML page with plots.
// It reads only the runs' folders, so they may have been made on different days or machines.
package report

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/lab/bench/figures"
	"harborline.example/tidewater/lab/bench/history"
)

// The files that Write makes.
const (
	PageFile     = "report.html"
	MarkdownFile = "report.md"
)

const (
	// labelFile, in a run's folder, names its contender. Without one, the system does.
	labelFile = "label"
	// loadingAtOnce bounds the histories in memory, each of a few hundred MB.
	loadingAtOnce = 4
)

// A Report is runs, grouped by workload and then by contender.
type Report struct {
	contests []contest
	// labels lists every contender, Tidewater's builds first. A label's place gives its colour.
	labels []string
}

// A contest is all the runs of one workload.
type contest struct {
	workload string
	entries  []entry
}

// An entry is one contender's runs of one workload. It has at least one.
type entry []*run

func (e entry) label() string { return e[0].label }
func (e entry) isPeer() bool  { return e[0].timeline.Caches }

type run struct {
	*figures.Report
	profile
	label    string
	timeline history.Timeline
	faults   []history.Fault
	flash    *flash // or nil
}

// HasRun reports whether a run in dir came to its end.
func HasRun(dir string) bool {
	_, err := figures.Read(dir)
	return err == nil
}

// SetLabel names the contender of the run in dir.
func SetLabel(dir, label string) error {
	return os.WriteFile(filepath.Join(dir, labelFile), []byte(label+"\n"), 0o644)
}

// Load reads every run in or under the folders.
func Load(roots ...string) (*Report, error) {
	var dirs []string
	for _, root := range roots {
		err := filepath.WalkDir(root+string(filepath.Separator), func(dir string, d fs.DirEntry, err error) error {
			if err != nil || !d.IsDir() || !HasRun(dir) {
				return err
			}
			dir = filepath.Clean(dir)
			if !slices.Contains(dirs, dir) {
				dirs = append(dirs, dir)
			}
			return fs.SkipDir
		})
		if err != nil {
			return nil, err
		}
	}
	if len(dirs) == 0 {
		return nil, fmt.Errorf("there is no finished run in %s", strings.Join(roots, " or "))
	}
	runs := make([]*run, len(dirs))
	var loading errgroup.Group
	loading.SetLimit(loadingAtOnce)
	for i, dir := range dirs {
		loading.Go(func() (err error) {
			runs[i], err = loadRun(dir)
			return err
		})
	}
	if err := loading.Wait(); err != nil {
		return nil, err
	}
	return group(runs), nil
}

func loadRun(dir string) (*run, error) {
	figured, errFigures := figures.Read(dir)
	record, errRecord := history.Open(dir)
	rows, errRows := history.Details().All(dir)
	if err := cmp.Or(errFigures, errRecord, errRows); err != nil {
		return nil, err
	}
	label, _ := os.ReadFile(filepath.Join(dir, labelFile)) // most runs have none
	return &run{
		Report: figured, label: cmp.Or(strings.TrimSpace(string(label)), figured.System), timeline: record.Timeline, faults: record.Faults,
		profile: newProfile(rows, cutsIn(record.Faults)), flash: findFlash(rows, record.Timeline),
	}, nil
}

// group keeps workloads, contenders and runs in the order in which they first come, but puts the peers last.
func group(runs []*run) *Report {
	r := new(Report)
	var workloads []string
	for _, peers := range []bool{false, true} {
		for _, run := range runs {
			if name := filepath.Base(run.Workload); !slices.Contains(workloads, name) {
				workloads = append(workloads, name)
			}
			if run.timeline.Caches == peers && !slices.Contains(r.labels, run.label) {
				r.labels = append(r.labels, run.label)
			}
		}
	}
	for _, name := range workloads {
		c := contest{workload: name}
		for _, label := range r.labels {
			e := slices.DeleteFunc(slices.Clone(runs), func(run *run) bool { return run.label != label || filepath.Base(run.Workload) != name })
			if len(e) > 0 {
				c.entries = append(c.entries, e)
			}
		}
		r.contests = append(r.contests, c)
	}
	return r
}

// PromiseBroken reports whether any run of Tidewater broke one. The peers make no promises.
func (r *Report) PromiseBroken() bool {
	for _, c := range r.contests {
		for _, e := range c.entries {
			if !e.isPeer() && slices.ContainsFunc(e, func(run *run) bool { return len(run.Violations) > 0 }) {
				return true
			}
		}
	}
	return false
}

// Write saves PageFile and MarkdownFile in dir, and each workload's distribution of waits as a picture of its own.
func (r *Report) Write(dir string) error {
	page, err := r.page()
	err = cmp.Or(err, os.MkdirAll(dir, 0o755))
	if err != nil {
		return err
	}
	for _, c := range r.contests {
		if err := r.writeDistribution(c, dir); err != nil {
			return err
		}
	}
	return errors.Join(os.WriteFile(filepath.Join(dir, PageFile), page, 0o644), os.WriteFile(filepath.Join(dir, MarkdownFile), []byte(r.Markdown()), 0o644))
}
