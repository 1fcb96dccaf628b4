package overview

import (
	"maps"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/diagnosis"
	"harborline.example/tidewater/internal/observe/tally"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
)

// A Picture is the network as one box last heard of it.
type Picture struct {
	From   roster.Box `json:"from"`
	UnixMs int64      `json:"unix_ms"`
	// FirstWaitMs is the upper bound of the first of a Report's Waits. Each later bound is twice the last.
	FirstWaitMs float64    `json:"first_wait_ms"`
	Sites       []Site     `json:"sites"`
	Decisions   []Decision `json:"decisions"`
	// Findings is what is wrong, worst first.
	Findings []diagnosis.Finding `json:"findings"`
	// Versions has the newest first.
	Versions []Version `json:"versions"`

	// These are the chosen site's, or with none the whole network's. Hour has the latest minute first.
	Objects []Busy   `json:"objects"`
	Buckets []Busy   `json:"buckets"`
	Hour    []Minute `json:"hour"`
}

// A Version is one of the program's, which is empty for boxes that report none, and how many boxes run it.
type Version struct {
	Version string `json:"version"`
	Boxes   int    `json:"boxes"`
}

// A Minute is a tally.Minute as it is drawn.
type Minute struct {
	Boxes    uint64  `json:"boxes"`
	Unwell   uint64  `json:"unwell"`
	Requests uint64  `json:"requests"`
	Errors   uint64  `json:"errors"`
	P99Ms    float64 `json:"p99_ms"`
}

// A Site is a site's latest Report.
type Site struct {
	Name  roster.Site  `json:"name"`
	Boxes []roster.Box `json:"boxes"`
	diagnosis.State
	// AgeMs is how old the Report is, or -1 if there is none.
	AgeMs int64 `json:"age_ms"`
	// Unreachable is set when the last visit went unanswered. Silent is the boxes that the Report lacks.
	Unreachable bool         `json:"unreachable,omitempty"`
	Silent      []roster.Box `json:"silent,omitempty"`
	// DistanceMs is the round trip from the box that drew the Picture, if it has measured one.
	DistanceMs float64 `json:"distance_ms,omitempty"`
	// Expected is how much it has of all that it expects, if that is anything.
	Expected placement.Fill `json:"expected,omitzero"`
	Traffic
	Report
}

// Look returns the Picture, with the copies of one name, and sees that it is fresher next time.
// name and chosen, a site that is then refreshed in every round, may be empty.
func (o *Overview) Look(name object.Name, chosen roster.Site) Picture {
	now := time.Now()
	members := o.cfg.Roster()
	p := Picture{From: o.cfg.Net.Self().Box, UnixMs: now.UnixMilli(), FirstWaitMs: milliseconds(tally.Bound(0))}

	o.mu.Lock()
	o.watchLocked(name, now)
	if now.Sub(o.lastRound) >= roundEvery {
		o.startRoundLocked(now, members, chosen)
	}
	boxes, lines := o.boxesLocked(members, now.Add(-forgetAfter))
	known := make([]site, len(members.Sites()))
	for i, siteName := range members.Sites() {
		known[i] = *o.siteLocked(siteName) // reports and hours are replaced, and never modified
	}
	o.mu.Unlock()

	found, _ := o.diagnose(boxes)
	p.Findings = found.Findings
	for _, v := range diagnosis.Versions(boxes).Versions {
		p.Versions = append(p.Versions, Version{v.Version, len(v.Boxes)})
	}
	var hour tally.Hour
	for i, siteName := range members.Sites() {
		s := &known[i]
		n := len(members.In(siteName))
		view := o.viewOf(siteName, s, now, boxes[:n], lines[:n])
		boxes = boxes[n:]
		lines = lines[n:]
		view.State = found.Sites[siteName]
		view.Expected = found.Expected[siteName]
		view.Copies = slices.DeleteFunc(slices.Clone(view.Copies), func(c WatchedCopy) bool { return c.Name != name })
		p.Sites = append(p.Sites, view)
		p.Decisions = append(p.Decisions, view.Decisions...)
		if chosen != "" && chosen != siteName {
			continue
		}
		hour.Add(s.hour, int(now.Sub(s.hourHeard)/time.Minute))
		if !view.Unreachable {
			p.Objects = append(p.Objects, view.Objects...)
			p.Buckets = append(p.Buckets, view.Buckets...)
		}
	}
	p.Decisions = latest(p.Decisions, shownDecisions, []object.Name{name})
	p.Objects = busiest(p.Objects)
	p.Buckets = busiest(p.Buckets)
	for _, m := range hour {
		p.Hour = append(p.Hour, Minute{
			Boxes:    m.Boxes,
			Unwell:   m.Unwell,
			Requests: m.Requests,
			Errors:   m.Errors,
			P99Ms:    milliseconds(m.Waits.P99()),
		})
	}
	return p
}

// watchLocked has later rounds ask for a name's copies, if need be in place of the name that was looked at longest ago.
func (o *Overview) watchLocked(name object.Name, now time.Time) {
	if name == "" {
		return
	}
	o.watched[name] = now
	if len(o.watched) > maxWatched {
		byAge := func(a, b object.Name) int { return o.watched[a].Compare(o.watched[b]) }
		delete(o.watched, slices.MinFunc(slices.Collect(maps.Keys(o.watched)), byAge))
	}
}

func (o *Overview) viewOf(name roster.Site, s *site, now time.Time, boxes []diagnosis.Box, lines []Line) Site {
	view := Site{Name: name, AgeMs: -1, Unreachable: s.latelyUnreachable(now)}
	if rtt, measured := o.cfg.Net.RTT(name); measured {
		view.DistanceMs = milliseconds(rtt)
	}
	if now.Sub(s.heard) < forgetAfter {
		view.Report = s.report.shownAt(o.cfg.Position())
		view.AgeMs = now.Sub(s.heard).Milliseconds()
	}
	for i, b := range boxes {
		view.Boxes = append(view.Boxes, b.Name)
		if view.AgeMs >= 0 && !slices.Contains(view.Heard, b.Name) {
			view.Silent = append(view.Silent, b.Name)
		}
		t := lines[i].traffic()
		view.Requests += t.Requests
		view.Errors += t.Errors
	}
	return view
}
