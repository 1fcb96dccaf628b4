package figures

import (
	"cmp"
	"errors"
	"iter"
	"slices"
	"strings"

	"harborline.example/tidewater/lab/bench/bounds"
	"harborline.example/tidewater/lab/bench/causes"
	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/workload"
)

// A Cause is the slow reads that had one cause.
type Cause struct {
	Cause  causes.Cause `json:"cause"`
	Reads  int          `json:"reads"`
	WaitMs Ms           `json:"median_wait_ms"`
}

// Bounds are how fast the reads after the warmup could have been.
type Bounds struct {
	// Planner knows the future, and moves no more bytes between sites than the run did, if it can.
	Planner    bounds.Bound `json:"planner"`
	LinksAlone bounds.Bound `json:"links_alone"`
}

// mostExplained reads take about a minute to go through twice more, on one core.
const mostExplained = 10_000_000

// Large reports whether the run has too many reads to explain, or to put in one file.
func (r *Report) Large() bool { return r.Total.Reads > mostExplained }

// Explain adds what needs the workload as well as the record: the causes of the slowest reads, and the bounds.
func (r *Report) Explain(w *workload.Workload, records ...history.Record) error {
	if r.Large() {
		return nil
	} else if err := r.findCauses(w, records); err != nil {
		return err
	}
	demand, err := bounds.NewDemand(w)
	if errors.Is(err, bounds.ErrTooLarge) {
		return nil
	} else if err != nil {
		return err
	}
	r.Bounds = &Bounds{bounds.Within(demand.Plans(), r.ScoredIntersiteBytes()), demand.LinksAlone()}
	return nil
}

// ScoredIntersiteBytes crossed between sites after the warmup.
func (r *Report) ScoredIntersiteBytes() int64 {
	return r.Total.IntersiteBytes - r.Phases[workload.Warmup].IntersiteBytes
}

// slow reports whether a scored read is among the slowest 1% of those that f describes.
func (f Figures) slow(row history.Row) bool {
	return row.Outcome != history.OK || f.Wait.P99 != nil && history.Ms(row.Wait) >= *f.Wait.P99
}

func (r *Report) findCauses(w *workload.Workload, records []history.Record) error {
	var details []iter.Seq2[history.Row, error]
	for _, record := range records {
		details = append(details, record.Details)
	}
	inTotal := func(row history.Row) bool { return row.Phase != workload.Warmup && r.Total.slow(row) }
	var slow []history.Row
	err := history.Each(func(row history.Row) {
		if row.Op == workload.Get && row.Outcome != history.Unscored && (inTotal(row) || r.Phases[row.Phase].slow(row)) {
			slow = append(slow, row)
		}
	}, details...)
	found, errCauses := causes.Explain(w, slow, details...)
	err = cmp.Or(err, errCauses)
	if err != nil {
		return err
	}
	r.Total.Causes = countCauses(slow, found, inTotal)
	for name, f := range r.Phases {
		f.Causes = countCauses(slow, found, func(row history.Row) bool { return row.Phase == name && f.slow(row) })
		r.Phases[name] = f
	}
	return nil
}

func countCauses(slow []history.Row, found []causes.Cause, counts func(history.Row) bool) []Cause {
	waits := map[causes.Cause]*samples{}
	for i, row := range slow {
		if counts(row) {
			waits[found[i]] = cmp.Or(waits[found[i]], new(samples))
			waits[found[i]].add(row.Wait, row.Outcome == history.OK)
		}
	}
	tally := []Cause{}
	for cause, s := range waits {
		tally = append(tally, Cause{Cause: cause, Reads: s.count(), WaitMs: union{s}.percentile(500)})
	}
	slices.SortFunc(tally, func(a, b Cause) int {
		return cmp.Or(b.Reads-a.Reads, strings.Compare(string(a.Cause), string(b.Cause)))
	})
	return tally
}
