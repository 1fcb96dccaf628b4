package overview

import (
	"maps"
	"slices"
	"time"

	"harborline.example/tidewater/internal/frontend/tally"
	"harborline.example/tidewater/internal/object"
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
}

// A Site is a site's latest Report.
type Site struct {
	Name  roster.Site  `json:"name"`
	Boxes []roster.Box `json:"boxes"`
	// AgeMs is how old the Report is, or -1 if there is none.
	AgeMs int64 `json:"age_ms"`
	// Unreachable is set when the last question went unanswered. Silent is the boxes that the Report lacks.
	Unreachable bool         `json:"unreachable,omitempty"`
	Silent      []roster.Box `json:"silent,omitempty"`
	// DistanceMs is the round trip from the box that drew the Picture, if it has measured one.
	DistanceMs float64 `json:"distance_ms,omitempty"`
	Report
}

// Look returns the Picture, with the copies of one name, and sees that it is fresher next time.
// name and chosen, a site that is then refreshed in every round, may be empty.
func (o *Overview) Look(name object.Name, chosen roster.Site) Picture {
	now, members := time.Now(), o.cfg.Roster()
	o.mu.Lock()
	defer o.mu.Unlock()
	if name != "" {
		o.watched[name] = now
	}
	if len(o.watched) > maxWatched {
		delete(o.watched, slices.MinFunc(slices.Collect(maps.Keys(o.watched)), func(a, b object.Name) int { return o.watched[a].Compare(o.watched[b]) }))
	}
	if now.Sub(o.lastRound) >= roundEvery {
		o.startRoundLocked(now, members, chosen)
	}

	p := Picture{From: o.cfg.Net.Self().Box, UnixMs: now.UnixMilli(), FirstWaitMs: milliseconds(tally.Bound(0))}
	for _, siteName := range members.Sites() {
		view := Site{Name: siteName, AgeMs: -1}
		if rtt, measured := o.cfg.Net.RTT(siteName); measured {
			view.DistanceMs = milliseconds(rtt)
		}
		if s := o.sites[siteName]; s != nil {
			view.Unreachable = s.failures > 0
			if now.Sub(s.heard) < forgetAfter {
				view.Report, view.AgeMs = s.report, now.Sub(s.heard).Milliseconds()
			}
		}
		view.Copies = slices.DeleteFunc(slices.Clone(view.Copies), func(c Copy) bool { return c.Name != name })
		for _, m := range members.In(siteName) {
			view.Boxes = append(view.Boxes, m.Box)
			if view.AgeMs >= 0 && !slices.Contains(view.Heard, m.Box) {
				view.Silent = append(view.Silent, m.Box)
			}
		}
		p.Sites, p.Decisions = append(p.Sites, view), append(p.Decisions, view.Decisions...)
	}
	p.Decisions = latest(p.Decisions, shownDecisions, []object.Name{name})
	return p
}
