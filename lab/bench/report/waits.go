package report

import (
	"math"
	"slices"
	"time"

	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/workload"
)

// waits are in milliseconds. A failed read waits for ever.
type waits []float64

func (w *waits) add(row history.Row) {
	if row.Outcome == history.OK {
		*w = append(*w, history.Ms(row.Wait))
	} else {
		*w = append(*w, math.Inf(1))
	}
}

// quantile is by nearest rank, and NaN if there are no waits.
func (w waits) quantile(q float64) float64 {
	if len(w) == 0 {
		return math.NaN()
	}
	if !slices.IsSorted(w) {
		slices.Sort(w)
	}
	return w[max(0, int(math.Ceil(q*float64(len(w))-1e-9))-1)]
}

// liveRead reports whether the row counts toward the waits that are compared.
func liveRead(row history.Row) bool {
	return row.Op == workload.Get && row.Live && row.Outcome != history.Unscored
}

// A profile is what the report takes from a run's history, which is too large to keep.
type profile struct {
	// p50 and p99 have a value for each step of the clock.
	step     time.Duration
	p50, p99 []float64
	// tail has the scored wait at each of tailSteps to a nine: the 90th percentile is one nine, the 99th two.
	tail []float64
	// siteP99 is each site's scored p99, best first.
	siteP99 []float64
	// staleShare is of the scored reads that were due while nothing was cut.
	staleShare float64
}

const (
	tailSteps = 20
	tailNines = 4
	// readsPerStep gives a p99 that rests on some tens of reads.
	readsPerStep = 3000
)

func newProfile(rows []history.Row, cuts []span) profile {
	if len(rows) == 0 {
		return profile{}
	}
	end := rows[len(rows)-1].Due
	p := profile{step: max(time.Second, min(end/20, max(end/200, end*readsPerStep/time.Duration(len(rows)))).Round(time.Second))}
	byStep := make([]waits, end/p.step+1)
	bySite := map[string]waits{}
	var scored waits
	for _, row := range rows {
		if !liveRead(row) {
			continue
		}
		byStep[min(row.Due, end)/p.step].add(row)
		if row.Phase != workload.Warmup {
			scored.add(row)
			site := bySite[workload.SiteOf(row.Box)]
			site.add(row)
			bySite[workload.SiteOf(row.Box)] = site
		}
	}
	for _, w := range byStep {
		p.p50 = append(p.p50, w.quantile(0.5))
		p.p99 = append(p.p99, w.quantile(0.99))
	}
	for i := range tailSteps*tailNines + 1 {
		p.tail = append(p.tail, scored.quantile(1-math.Pow(10, -float64(i)/tailSteps)))
	}
	for _, w := range bySite {
		p.siteP99 = append(p.siteP99, w.quantile(0.99))
	}
	slices.Sort(p.siteP99)
	p.staleShare = staleShare(rows, cuts)
	return p
}

func staleShare(rows []history.Row, cuts []span) float64 {
	puts := map[string][]history.Row{}
	for _, row := range rows {
		if row.Op == workload.Put && row.Outcome == history.OK {
			puts[row.Object] = append(puts[row.Object], row)
		}
	}
	var reads, stale float64
	for _, row := range rows {
		if row.Op != workload.Get || row.Phase == workload.Warmup || row.Outcome == history.Unscored ||
			slices.ContainsFunc(cuts, func(s span) bool { return s.from <= row.Due && row.Due < s.to }) {
			continue
		}
		reads++
		if row.Outcome == history.OK && slices.ContainsFunc(puts[row.Object], func(put history.Row) bool { return put.End() <= row.Due && put.Version > row.Version }) {
			stale++
		}
	}
	return stale / reads
}

// A span is a stretch of the clock.
type span struct {
	from, to time.Duration
	name     string
}

// cutsIn finds when the network was cut.
func cutsIn(faults []history.Fault) (cuts []span) {
	const never = math.MaxInt64
	for _, f := range faults {
		if n := len(cuts); n > 0 && cuts[n-1].to == never && (f.Op == workload.Cut || f.Op == workload.Heal) {
			cuts[n-1].to = f.Done
		}
		if f.Op == workload.Cut {
			cuts = append(cuts, span{from: f.Began, to: never, name: "cut off: " + f.Arg})
		}
	}
	return cuts
}
