package span

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/lab/bench/check"
	"harborline.example/tidewater/lab/bench/figures"
	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/workload"
)

const summaryFile = "summary.gob.gz"

// A summary stands in for one machine's reads, which are too many to collect. The machine has itself held
// each of them against the whole run's publishes, faults and floor copies.
type summary struct {
	Basis   basis
	Check   check.Share
	Figures figures.Share
}

// A basis tells the records that a summary was made from. A machine's record grows for as long as it runs.
type basis struct {
	StartedUnix int64
	AuditedMs   int64
}

func basisOf(records []history.Record) basis {
	b := basis{StartedUnix: records[0].Started.Unix()}
	for _, record := range records {
		b.AuditedMs += int64(record.AuditedUntilMs)
	}
	return b
}

// Sum checks and sums up the reads in one machine's folder, and saves the summary there. all has
// every machine's small tables. A copy of own's may be among them.
func Sum(sites []workload.Site, own string, all []string) error {
	mine, err := history.Open(own)
	if err != nil {
		return err
	}
	records, err := open(all)
	if err != nil {
		return err
	}
	records = slices.DeleteFunc(records, func(r history.Record) bool { return slices.Equal(r.Boxes, mine.Boxes) })
	records, err = unite(sites, append([]history.Record{mine}, records...))
	if err != nil {
		return err
	}
	s := summary{Basis: basisOf(records)}
	var both errgroup.Group
	both.Go(func() (err error) {
		s.Check, err = check.Sum(sites, 0, records...)
		return err
	})
	both.Go(func() (err error) {
		s.Figures, err = figures.Sum(0, records...)
		return err
	})
	err = both.Wait()
	if err != nil {
		return err
	}
	return s.write(own)
}

func (s summary) write(dir string) error {
	var file bytes.Buffer
	zip := gzip.NewWriter(&file)
	err := errors.Join(gob.NewEncoder(zip).Encode(s), zip.Close())
	if err != nil {
		return fmt.Errorf("encoding the summary of %s: %w", dir, err)
	}
	return os.WriteFile(filepath.Join(dir, summaryFile), file.Bytes(), 0o644)
}

func readSummary(dir string) (s summary, err error) {
	file, err := os.Open(filepath.Join(dir, summaryFile))
	if err != nil {
		return s, err
	}
	defer file.Close()
	zip, err := gzip.NewReader(file)
	if err == nil {
		err = gob.NewDecoder(zip).Decode(&s)
	}
	if err != nil {
		return s, fmt.Errorf("reading %s: %w", file.Name(), err)
	}
	return s, nil
}

// HaveReads reports whether every folder has its machine's reads. If not, they must all have summaries.
func HaveReads(folders []string) bool {
	return !slices.ContainsFunc(folders, func(folder string) bool {
		_, err := os.Stat(filepath.Join(folder, history.Details().File))
		return errors.Is(err, fs.ErrNotExist)
	})
}

// JudgeSummaries makes the report of a run from what Sum left in each folder. records are those folders', from Merge.
func JudgeSummaries(w *workload.Workload, folders []string, records []history.Record) (*figures.Report, error) {
	var checked []check.Share
	var summed []figures.Share
	var gaps []string
	now := basisOf(records)
	for i, folder := range folders {
		s, err := readSummary(folder)
		switch missing := errors.Is(err, fs.ErrNotExist); {
		case missing && records[i].Unfinished:
			gaps = append(gaps, records[i].Host+" has no summary, so its reads are neither checked nor counted")
		case missing:
			return nil, fmt.Errorf("%s has no summary, and not every folder has its reads: run `sum` on each machine", folder)
		case err != nil:
			return nil, err
		case s.Basis.StartedUnix != now.StartedUnix:
			return nil, fmt.Errorf("the summary in %s is of another run", folder)
		case s.Basis != now:
			gaps = append(gaps, records[i].Host+" was summed up when the others' tables were not as they are here")
		}
		checked = append(checked, s.Check)
		summed = append(summed, s.Figures)
	}
	var findings check.Findings
	var report *figures.Report
	var both errgroup.Group
	both.Go(func() (err error) {
		findings, err = check.Combine(w.Sites, checked, records...)
		return err
	})
	both.Go(func() (err error) {
		report, err = figures.Combine(summed, records...)
		return err
	})
	err := both.Wait()
	if err != nil {
		return nil, err
	}
	report.AddFindings(findings)
	report.Gaps = append(report.Gaps, gaps...)
	return report, nil
}
