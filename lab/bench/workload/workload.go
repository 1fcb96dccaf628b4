// Package workload reads and writes the lab's input: a folder of four CSV files that say
// what a network looks like and what happens to it. lab/workloads/README.md describes the format.
package workload

import (
	"iter"
	"strconv"
	"strings"
	"time"
)

// BytesPerMB is the unit of a site's DiskMB.
const BytesPerMB = 1_000_000

// A Workload says nothing about placement, so the same one drives any system.
type Workload struct {
	Sites []Site
	// RTTs has one entry for each unordered pair of sites, and one for the inside of each.
	RTTs    []RTT
	Objects []Object
	// Compression is how many times faster than life the workload's day runs, or zero if it doesn't say.
	Compression float64
	// Called lists the buckets whose objects are the subject of a call. Load fills it in.
	Called []string
	// Trusted lists the boxes that take publishes, in order. The rest are ordinary. Load fills it in.
	Trusted []string
	// Events yields the events in order of time, from the start each time that it is ranged
	// over. It is a stream because a large workload's events don't fit in memory.
	Events iter.Seq2[Event, error]
}

// A Site is a group of boxes behind one uplink.
type Site struct {
	Name                string
	Boxes               int
	UplinkMbit, BoxMbit float64
	// DiskMB is the room for object bytes on each box.
	DiskMB float64
	// The rest describe the uplink, and need packet links: the percentage of packets lost each way,
	// the most that is added at random to a round trip, and other people's endless downloads.
	LossPct    float64
	Jitter     time.Duration
	RivalFlows int
}

// Box is the name of the site's box number index.
func (s Site) Box(index int) string { return s.Name + "-" + strconv.Itoa(index) }

// BoxNames lists the site's boxes in order.
func (s Site) BoxNames() []string {
	names := make([]string, s.Boxes)
	for i := range names {
		names[i] = s.Box(i)
	}
	return names
}

// DiskBytes is DiskMB in bytes.
func (s Site) DiskBytes() int64 { return int64(s.DiskMB * BytesPerMB) }

// SiteOf is the site in a box's name. A site's own name may contain hyphens.
func SiteOf(box string) string { return box[:max(0, strings.LastIndexByte(box, '-'))] }

// An RTT is the round trip between a box of site A and a box of site B.
type RTT struct {
	A, B string
	Time time.Duration
}

// An Object is published through a box of Site before the clock starts.
type Object struct {
	Name  string
	Bytes int64
	Site  string
}

// RoundTrips returns a look-up of the round trip between two sites, in either order.
func (w *Workload) RoundTrips() func(a, b string) time.Duration {
	times := make(map[[2]string]time.Duration, len(w.RTTs))
	for _, r := range w.RTTs {
		times[pair(r.A, r.B)] = r.Time
	}
	return func(a, b string) time.Duration { return times[pair(a, b)] }
}

// SendTime is how long bytes take to enter a link.
func SendTime(bytes int64, mbit float64) time.Duration {
	return time.Duration(float64(bytes) * 8 / mbit * float64(time.Microsecond))
}

func pair(a, b string) [2]string { return [2]string{min(a, b), max(a, b)} }

// Targets lists the boxes that an event's Box stands for: itself, or a whole site for "<site>-*".
func (w *Workload) Targets(box string) []string {
	if name, all := strings.CutSuffix(box, "-*"); all {
		for _, site := range w.Sites {
			if site.Name == name {
				return site.BoxNames()
			}
		}
	}
	return []string{box}
}

// FirstPhase is the phase of the first request, or the first to be named if that comes sooner.
func (w *Workload) FirstPhase() string {
	for e := range w.Events {
		if e.Op == Phase {
			return e.Arg
		} else if e.Op.ByClient() {
			break
		}
	}
	return Unnamed
}

// List makes a Workload's Events from a slice.
func List(events []Event) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		for _, event := range events {
			if !yield(event, nil) {
				return
			}
		}
	}
}
