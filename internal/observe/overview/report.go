package overview

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/diagnosis"
	"harborline.example/tidewater/internal/observe/tally"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
)

const (
	// rateWindow is the stretch of time over which rates and waits are reported.
	rateWindow = 5 * time.Second
	// maxNeighbours is enough round trips from each site to lay the map out.
	maxNeighbours = 8
	// maxDecisions is how many of its latest a site reports, and how many more for each watched name.
	maxDecisions = 6
	// maxCopiesOfName is how many of a box's versions of a name are reported, the newest first.
	maxCopiesOfName = 2
)

// A Report describes some boxes of one site. Reports of different boxes add up.
type Report struct {
	// Heard is the boxes that it describes.
	Heard []roster.Box `cbor:"1,keyasint" json:"-"`

	// Reads, by where their first bytes were, and the other rates are for each second.
	Reads       map[api.Source]float64 `cbor:"3,keyasint,omitempty" json:"reads,omitempty"`
	Refused     float64                `cbor:"4,keyasint,omitempty" json:"refused,omitempty"`
	Calls       float64                `cbor:"15,keyasint,omitempty" json:"calls,omitempty"`
	ServedBytes float64                `cbor:"5,keyasint,omitempty" json:"served_bytes,omitempty"`
	UplinkBytes float64                `cbor:"6,keyasint,omitempty" json:"uplink_bytes,omitempty"`
	Waits       tally.Waits            `cbor:"7,keyasint,omitempty" json:"waits,omitempty"`

	DiskBytes   int64 `cbor:"8,keyasint,omitempty" json:"disk_bytes"`
	FloorBytes  int64 `cbor:"9,keyasint,omitempty" json:"floor_bytes"`
	DemandBytes int64 `cbor:"10,keyasint,omitempty" json:"demand_bytes"`
	BelowFloor  int   `cbor:"11,keyasint,omitempty" json:"below_floor,omitempty"`

	// RTTMs is the round trip to its nearest sites.
	RTTMs     map[roster.Site]float64 `cbor:"12,keyasint,omitempty" json:"rtt_ms,omitempty"`
	Copies    []WatchedCopy           `cbor:"13,keyasint,omitempty" json:"copies,omitempty"`
	Decisions []Decision              `cbor:"14,keyasint,omitempty" json:"-"`

	// UnixMs is the clock of the box that sent it, as it did.
	UnixMs  int64  `cbor:"16,keyasint,omitempty" json:"-"`
	Lines   []Line `cbor:"17,keyasint,omitempty" json:"-"`
	Objects []Busy `cbor:"18,keyasint,omitempty" json:"-"`
	Buckets []Busy `cbor:"19,keyasint,omitempty" json:"-"`

	// AsOf is a position in the ledger. The Report tells of nothing that was published after it.
	AsOf object.Version `cbor:"20,keyasint,omitempty" json:"-"`
}

// shownAt is as much of a Report as a box may show when it is at some position. Names from further on may have been
// published after their bucket turned private, or the viewer's token was revoked, of which the box knows nothing yet.
func (r Report) shownAt(position object.Version) Report {
	if r.AsOf > position {
		r.Copies = nil
		r.Decisions = nil
		r.Objects = nil
	}
	return r
}

// A Line is what a Report says of one box.
type Line struct {
	Box    roster.Box       `cbor:"1,keyasint"`
	Health diagnosis.Health `cbor:"2,keyasint"`
	// ClockAheadMs is how far its clock is ahead of that of whichever box has the Report.
	ClockAheadMs int64 `cbor:"3,keyasint,omitempty"`
	// These are of about the last minute. P99 is an upper bound.
	PerMinute uint64        `cbor:"4,keyasint,omitempty"`
	P99       time.Duration `cbor:"5,keyasint,omitempty"`
}

// A Copy is a box's copy of a watched name.
type WatchedCopy struct {
	Name object.Name `cbor:"5,keyasint" json:"-"`
	Box  roster.Box  `cbor:"6,keyasint" json:"box"`
	Copy
}

// A Decision is one that a box made. Its time is by that box's clock.
type Decision struct {
	UnixMs  int64          `cbor:"1,keyasint" json:"unix_ms"`
	Box     roster.Box     `cbor:"2,keyasint" json:"box"`
	Site    roster.Site    `cbor:"3,keyasint" json:"site"`
	Rule    placement.Rule `cbor:"4,keyasint" json:"rule"`
	Name    object.Name    `cbor:"5,keyasint" json:"name"`
	Version object.Version `cbor:"6,keyasint" json:"version"`
	Reason  string         `cbor:"7,keyasint" json:"reason"`
}

func (r *Report) add(other Report) {
	r.Heard = append(r.Heard, other.Heard...)
	for source, rate := range other.Reads {
		r.Reads[source] += rate
	}
	r.Refused += other.Refused
	r.Calls += other.Calls
	r.ServedBytes += other.ServedBytes
	r.UplinkBytes += other.UplinkBytes
	r.Waits.Add(other.Waits)
	r.DiskBytes += other.DiskBytes
	r.FloorBytes += other.FloorBytes
	r.DemandBytes += other.DemandBytes
	r.BelowFloor += other.BelowFloor
	r.Copies = append(r.Copies, other.Copies...)
	r.Decisions = append(r.Decisions, other.Decisions...)
	r.Lines = append(r.Lines, other.Lines...)
	r.Objects = append(r.Objects, other.Objects...)
	r.Buckets = append(r.Buckets, other.Buckets...)
	r.AsOf = max(r.AsOf, other.AsOf)
}

// latest keeps the newest n decisions, and the newest n about each watched name, newest first.
func latest(decisions []Decision, n int, watched []object.Name) []Decision {
	slices.SortFunc(decisions, func(a, b Decision) int {
		return cmp.Or(cmp.Compare(b.UnixMs, a.UnixMs), cmp.Compare(a.Box, b.Box), cmp.Compare(a.Name, b.Name))
	})
	var kept []Decision
	about := map[object.Name]int{}
	for _, d := range slices.Compact(decisions) {
		about[d.Name]++
		amongLatestOfWatched := about[d.Name] <= n && slices.Contains(watched, d.Name)
		if len(kept) < n || amongLatestOfWatched {
			kept = append(kept, d)
		}
	}
	return kept
}

// A sample is a box's counters at one moment.
type sample struct {
	at          time.Time
	stats       tally.Stats
	calls       uint64
	uplinkBytes int64
}

// describe reports on this box alone.
func (o *Overview) describe(watched []object.Name) Report {
	self := o.cfg.Net.Self()
	health := o.cfg.Health()
	r := Report{
		Heard:       []roster.Box{self.Box},
		Reads:       map[api.Source]float64{},
		DiskBytes:   health.DiskBytes,
		FloorBytes:  health.FloorBytes,
		DemandBytes: health.DemandBytes,
		BelowFloor:  health.BelowFloor,
	}
	minute, _ := o.cfg.History.Recent()
	r.Lines = []Line{{
		Box:       self.Box,
		Health:    health,
		PerMinute: minute.PerMinute(minute.Requests),
		P99:       tally.Waits(minute.Waits.Counts[:]).P99(),
	}}
	r.Objects = busiestObjects(o.cfg.ReadsPerMinute())
	r.Buckets = busiestBuckets(minute)
	r.setRates(o.sample())
	for _, name := range watched {
		for _, c := range o.newestCopies(name) {
			r.Copies = append(r.Copies, WatchedCopy{Name: name, Box: self.Box, Copy: c})
		}
	}
	for _, d := range o.cfg.Decisions() {
		r.Decisions = append(r.Decisions, Decision{
			UnixMs:  d.At.UnixMilli(),
			Box:     self.Box,
			Site:    self.Site,
			Rule:    d.Rule,
			Name:    d.Name,
			Version: d.Version,
			Reason:  d.Reason,
		})
	}
	r.Decisions = latest(r.Decisions, maxDecisions, watched)
	r.AsOf = o.cfg.Position() // last, so that it covers all of the above
	return r
}

// newestCopies lists this box's copies of a name's latest versions, and the one that it runs if the name is a service's.
func (o *Overview) newestCopies(name object.Name) []Copy {
	var copies []Copy
	if version, ok := o.cfg.Running(name); ok {
		copies = append(copies, Copy{Version: version, Kind: Running})
	}
	copies = append(copies, o.cfg.Copies(name)...)
	slices.SortStableFunc(copies, func(a, b Copy) int { return cmp.Compare(b.Version, a.Version) })
	return copies[:min(len(copies), maxCopiesOfName)]
}

// setRates fills in what happened between two samples, if any time passed.
func (r *Report) setRates(then, now sample) {
	if !now.at.After(then.at) {
		return
	}
	seconds := now.at.Sub(then.at).Seconds()
	for source, waits := range now.stats.Waits {
		for i, before := range then.stats.Waits[source].Counts {
			waits.Counts[i] -= before
		}
		if reads := waits.Count(); reads > 0 {
			r.Reads[source] = float64(reads) / seconds
		}
		r.Waits.Add(waits.Counts[:])
	}
	r.Refused = float64(now.stats.ReadsRefused-then.stats.ReadsRefused) / seconds
	r.ServedBytes = float64(now.stats.ServedBytes-then.stats.ServedBytes) / seconds
	r.Calls = float64(now.calls-then.calls) / seconds
	r.UplinkBytes = float64(now.uplinkBytes-then.uplinkBytes) / seconds
}

// sample reads the counters, and returns them with those of about a window ago.
// Samples are taken only when someone asks, so the first answer has no rates.
func (o *Overview) sample() (then, now sample) {
	o.mu.Lock()
	defer o.mu.Unlock()
	now = sample{at: time.Now(), stats: o.cfg.Tally.Stats(), calls: o.cfg.Calls(), uplinkBytes: o.cfg.UplinkBytes()}
	for len(o.samples) > 1 && now.at.Sub(o.samples[1].at) >= rateWindow {
		o.samples = o.samples[1:]
	}
	if len(o.samples) == 0 || now.at.Sub(o.samples[len(o.samples)-1].at) >= roundEvery {
		o.samples = append(o.samples, now)
	}
	then = o.samples[0]
	if now.at.Sub(then.at) > forgetAfter {
		o.samples = []sample{now}
		return now, now
	}
	return then, now
}
