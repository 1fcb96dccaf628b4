package judge

import (
	"fmt"
	"slices"
	"time"
)

// The promised numbers.
const (
	FloorBoxes = 3
	VisibleIn  = 10 * time.Second
	RepairedIn = 60 * time.Second
)

// A Promise is one of those in docs/GUARANTEES.md.
type Promise string

const (
	Saved     Promise = "saved"
	Exact     Promise = "exact"
	Forward   Promise = "forward"
	Visible   Promise = "visible"
	Placement Promise = "placement"
	Dipless   Promise = "dipless" // placement again, judged by the order of the changes and not by looks
	Ordered   Promise = "ordered"
	Candid    Promise = "candid"
	Repaired  Promise = "repaired"
	CaughtUp  Promise = "caught-up"
	Confirmed Promise = "confirmed"

	Atomic     Promise = "atomic"  // a release takes effect whole and once, or not at all
	Unmixed    Promise = "unmixed" // a client with cookies gets nothing of an earlier release
	Compressed Promise = "compressed"
	Private    Promise = "private"
	Expiry     Promise = "expiry"
	Origin     Promise = "origin"
)

// A Violation is one broken promise.
type Violation struct {
	Promise Promise
	At      time.Duration
	What    string
}

// A Verdict lists the violations, and counts the times that each promise was put to the test.
// A promise that never was has not been shown to hold.
type Verdict struct {
	Violations []Violation
	// Expected has the broken promises that are a known bug's symptom. They are not among the Violations.
	Expected map[KnownBug][]Violation
	Tested   map[Promise]int
}

type judge struct {
	Record
	Verdict
	writes   map[string][]*Write // by name
	holdings map[*Write][]Holding
	parts    map[*Write][]*Write // of each large write
	boxes    map[string]bool     // that were read from
	// released is when the first release of a version that may have taken effect began.
	released map[uint64]time.Duration
	// spares and spareOn are the result of findSpares.
	spares  map[string]bool
	spareOn map[spare]bool
	// repeats is the result of findRepeats.
	repeats map[*Write][]upload
	// cookieReads is the result of findCookieReads.
	cookieReads map[int][]*Read
}

// Judge checks a record. It fills in the versions of writes that were not acknowledged but were read.
func Judge(r Record) Verdict {
	j := &judge{Record: r, Verdict: Verdict{Expected: map[KnownBug][]Violation{}, Tested: map[Promise]int{}},
		writes: map[string][]*Write{}, holdings: map[*Write][]Holding{}, boxes: map[string]bool{}, released: map[uint64]time.Duration{}}
	for i := range r.Writes {
		w := &r.Writes[i]
		if w.PartOf != 0 {
			continue
		}
		j.writes[w.Name] = append(j.writes[w.Name], w)
		if w.Kind == Release && !w.Refused() {
			j.released[w.Target] = min(j.releasedAt(w.Target), w.From)
		} else if w.Expires && w.Acknowledged() {
			j.released[w.Version] = w.From + ExpireAfter
		}
	}
	for _, h := range r.Holdings {
		w := &r.Writes[h.Write-1]
		j.holdings[w] = append(j.holdings[w], h)
	}
	for _, v := range r.Visits {
		j.boxes[v.Box] = true
	}
	for i := range r.Reads {
		j.boxes[r.Reads[i].Box] = true
		j.exact(&r.Reads[i])
	}
	j.findParts()
	j.findSpares()
	j.findRepeats()
	j.findCookieReads()
	j.order()
	j.forward()
	for i := range r.Reads {
		j.candid(&r.Reads[i])
		j.visible(&r.Reads[i])
		j.caughtUp(&r.Reads[i])
		j.confirmed(&r.Reads[i])
	}
	for i := range r.Writes {
		j.condition(&r.Writes[i])
		j.floor(&r.Writes[i])
	}
	j.dips()
	j.buckets()
	return j.Verdict
}

func (j *judge) require(p Promise, holds bool, at time.Duration, format string, args ...any) {
	j.Tested[p]++
	if !holds {
		j.Violations = append(j.Violations, Violation{Promise: p, At: at, What: fmt.Sprintf(format, args...)})
	}
}

func (j *judge) releasedAt(version uint64) time.Duration {
	if at, ok := j.released[version]; ok {
		return at
	}
	return Forever
}

// calm reports whether no fault at all was in force.
func (j *judge) calm(during Span) bool {
	return !slices.ContainsFunc(j.Outages, func(o Outage) bool { return o.overlaps(during) })
}

// obstacles are the outages that stop one of two boxes, or part them.
func (j *judge) obstacles(a, b string, during Span) (found []Span) {
	for _, o := range j.Outages {
		if o.overlaps(during) && (o.Box == a || o.Box == b || o.parts(SiteOf(a), SiteOf(b))) {
			found = append(found, o.Span)
		}
	}
	return append(found, j.obstaclesToMeeting(a, b, during)...)
}

func (j *judge) reaches(a, b string, during Span) bool { return j.obstacles(a, b, during) == nil }

// Whole reports whether copies on these boxes make a floor.
func Whole(boxes []string) bool {
	boxes = slices.Compact(slices.Sorted(slices.Values(boxes)))
	return len(boxes) >= FloorBoxes && SiteOf(boxes[0]) != SiteOf(boxes[len(boxes)-1])
}
