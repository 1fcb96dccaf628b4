package outage

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/workload"
)

// Forever is the end of a Span that never ended.
const Forever = time.Duration(math.MaxInt64 / 2)

// A Span is a stretch of time, both ends included.
type Span struct{ From, To time.Duration }

// Overlaps reports whether the two share a moment.
func (s Span) Overlaps(other Span) bool { return s.From <= other.To && other.From <= s.To }

// A Log answers questions about a finished run from the faults as they were really applied.
// Each outage is taken to last from when its fault began until its remedy was done.
type Log struct {
	down map[string][]Span
	cuts []cut
}

type cut struct {
	Span
	sites []string
}

// NewLog takes the faults in any order.
func NewLog(faults []history.Fault) *Log {
	faults = slices.Clone(faults)
	slices.SortStableFunc(faults, func(a, b history.Fault) int { return cmp.Compare(a.Began, b.Began) })
	l := &Log{down: map[string][]Span{}}
	awaits := map[string]workload.Op{} // the remedy for each box that is down
	for _, f := range faults {
		switch f.Op {
		case workload.Cut, workload.Heal:
			if last := len(l.cuts) - 1; last >= 0 {
				l.cuts[last].To = min(l.cuts[last].To, f.Done)
			}
			if f.Op == workload.Cut {
				l.cuts = append(l.cuts, cut{Span{f.Began, Forever}, strings.Split(f.Arg, "+")})
			}
		case workload.Kill, workload.Pause:
			if awaits[f.Box] == "" {
				l.down[f.Box] = append(l.down[f.Box], Span{f.Began, Forever})
				awaits[f.Box] = workload.Resume
			}
			if f.Op == workload.Kill {
				awaits[f.Box] = workload.Start
			}
		case awaits[f.Box]:
			l.down[f.Box][len(l.down[f.Box])-1].To = f.Done
			delete(awaits, f.Box)
		}
	}
	return l
}

// Down lists when the box was killed or paused.
func (l *Log) Down(box string) []Span { return l.down[box] }

// Cuts lists when any cut was in force.
func (l *Log) Cuts() []Span {
	spans := make([]Span, len(l.cuts))
	for i, c := range l.cuts {
		spans[i] = c.Span
	}
	return spans
}

// Running reports whether the box ran for the whole span.
func (l *Log) Running(box string, during Span) bool {
	return !slices.ContainsFunc(l.down[box], during.Overlaps)
}

// Connected reports whether no cut came between the two boxes during the span.
func (l *Log) Connected(a, b string, during Span) bool {
	siteA := workload.SiteOf(a)
	siteB := workload.SiteOf(b)
	return !slices.ContainsFunc(l.cuts, func(c cut) bool {
		return c.Overlaps(during) && slices.Contains(c.sites, siteA) != slices.Contains(c.sites, siteB)
	})
}

// Reaches reports whether both boxes ran, and were connected, for the whole span.
func (l *Log) Reaches(a, b string, during Span) bool {
	return l.Running(a, during) && l.Running(b, during) && l.Connected(a, b, during)
}
