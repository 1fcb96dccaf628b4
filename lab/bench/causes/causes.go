// Package causes says why reads were slow. It works from a run's record alone, so it treats every system alike:
// it knows what was read before, where and by whom, and what the links would need.
package causes

import (
	"iter"
	"math"
	"time"

	"harborline.example/tidewater/lab/bench/client"
	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/workload"
)

// A Cause is why a read was slow. A read has the first of these that fits it.
type Cause string

// The causes.
const (
	Fault Cause = "fault" // it failed, needed a second box, or was made at a box that was down or cut off
	Lab   Cause = "lab"   // the lab began it late, by half of its wait or more
	// InSite is no longer than a hop to another box of the site may take.
	InSite Cause = "hop in the site"
	// Queue is longer than distance explains: the bytes were in the site, or would have come sooner from the
	// farthest one. They waited for a link, a congestion window, a disk or a core. Loss is the same for bytes
	// that had to come in by an uplink which loses packets.
	Queue Cause = "queue"
	Loss  Cause = "loss"
	// NextRange begins where its client's last read of the object ended. Seek is any other that begins past the start.
	NextRange     Cause = "next range"
	Seek          Cause = "seek"
	FirstAnywhere Cause = "first read anywhere"
	// FirstInSite includes those that came while the site's first read was still waiting.
	FirstInSite Cause = "first in the site"
	// Dropped was read in the site before, and came from outside again.
	Dropped Cause = "dropped earlier"
)

// slack is how many times the links' bare time a read may take before it is said to have queued.
const slack = 2

// A point is one byte of one version. A read's is the last that its wait covers.
type point struct {
	version
	offset int64
}

type version struct {
	object string
	number uint64
}

// A past is when a point was first asked for anywhere, and first received in each site.
type past struct {
	offset   int64
	asked    time.Duration
	received map[string]time.Duration
}

type reader struct {
	client int64
	object string
}

// A suspect is a slow read, with what came before it.
type suspect struct {
	history.Row
	first int64
	past  *past
	// Its client's latest earlier read of the object was due at lastDue, and ended before the byte lastEnd.
	lastDue time.Duration
	lastEnd int64
}

// Explain gives the cause of each slow read, in their order. all is every read of the run, in any order.
func Explain(w *workload.Workload, slow []history.Row, all ...iter.Seq2[history.Row, error]) ([]Cause, error) {
	suspects := make([]suspect, len(slow))
	points := map[point]*past{}
	pasts := map[version][]*past{}
	readers := map[reader][]*suspect{}
	for i, row := range slow {
		first := firstByte(row)
		p := point{version{row.Object, row.Version}, first + min(row.Bytes, history.WaitBytes) - 1}
		if points[p] == nil {
			points[p] = &past{offset: p.offset, asked: math.MaxInt64, received: map[string]time.Duration{}}
			pasts[p.version] = append(pasts[p.version], points[p])
		}
		suspects[i] = suspect{Row: row, first: first, past: points[p], lastDue: -1}
		if first > 0 {
			who := reader{row.Client, row.Object}
			readers[who] = append(readers[who], &suspects[i])
		}
	}
	err := history.Each(func(row history.Row) {
		if row.Op != workload.Get {
			return
		}
		first := firstByte(row)
		site := workload.SiteOf(row.Box)
		for _, p := range pasts[version{row.Object, row.Version}] {
			if p.offset < first || p.offset >= first+row.Bytes {
				continue
			}
			received := row.End()
			if p.offset < first+history.WaitBytes {
				received = row.Due + row.Wait
			}
			if earlier, ok := p.received[site]; !ok || received < earlier {
				p.received[site] = received
			}
			p.asked = min(p.asked, row.Due)
		}
		for _, s := range readers[reader{row.Client, row.Object}] {
			if row.Due < s.Due && row.Due > s.lastDue {
				s.lastDue = row.Due
				s.lastEnd = first + row.Bytes
			}
		}
	}, all...)

	links := measure(w)
	causes := make([]Cause, len(slow))
	for i := range suspects {
		causes[i] = suspects[i].cause(links[workload.SiteOf(slow[i].Box)])
	}
	return causes, err
}

func firstByte(row history.Row) int64 {
	if r, ok := workload.ParseRange(row.Range); ok {
		return r.First
	}
	return 0
}

func (s *suspect) cause(l links) Cause {
	received, ok := s.past.received[workload.SiteOf(s.Box)]
	readHere := ok && received <= s.Due
	bytes := min(s.Bytes, history.WaitBytes)
	// A box says only where its first bytes were, and a cache says nothing.
	heldUp := (s.Source == "box" || s.Source == "site") && 2*s.FirstByte >= s.Wait
	// A second box that was asked only for the tail had no part in the wait.
	failedOver := s.Tries > 1 && (s.FirstFrom != s.Box || s.Wait >= client.StandardPatience().Silence)
	switch {
	case s.Outcome != history.OK || failedOver || !s.Live:
		return Fault
	case s.Late > 0 && 2*s.Late >= s.Wait:
		return Lab
	case s.Wait <= slack*(l.inside+workload.SendTime(bytes, l.BoxMbit)) && s.Source != "remote":
		return InSite
	case readHere && (heldUp || s.Wait < l.nearest):
		return Queue
	case s.Wait > slack*(l.farthest+l.Jitter+workload.SendTime(bytes, l.UplinkMbit)):
		if l.LossPct > 0 {
			return Loss
		}
		return Queue
	case s.first > 0 && s.lastEnd == s.first:
		return NextRange
	case s.first > 0:
		return Seek
	case readHere:
		return Dropped
	case s.past.asked >= s.Due:
		return FirstAnywhere
	}
	return FirstInSite
}

// links is what one site's reads have to cross.
type links struct {
	workload.Site
	inside, nearest, farthest time.Duration
}

func measure(w *workload.Workload) map[string]links {
	rtt := w.RoundTrips()
	bySite := map[string]links{}
	for _, site := range w.Sites {
		l := links{Site: site, inside: rtt(site.Name, site.Name), nearest: math.MaxInt64}
		for _, other := range w.Sites {
			trip := rtt(site.Name, other.Name)
			if other.Name != site.Name {
				l.nearest = min(l.nearest, trip)
				l.farthest = max(l.farthest, trip)
			}
		}
		bySite[site.Name] = l
	}
	return bySite
}
