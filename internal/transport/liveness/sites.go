package liveness

import (
	"maps"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/roster"
)

// favour is how many times as often as the rest a silent site is probed, if something waits for it or a site-mate has heard it.
// One such site among a hundred has its turn every few seconds, and the rest still have theirs.
const favour = 16

// Sites is what one box knows of whether other sites can be reached. It lets the box learn of a cut once, and not
// box by box. It is only a guide to what is worth trying: it never shows that some box is out of reach.
//
// The zero value is ready. Its methods need the caller's lock, but for Marked, Silent, CutOff and Rumour.
type Sites struct {
	// ProbeGap is the least time between probes of a site that nothing awaits, unless this box is cut off.
	ProbeGap time.Duration

	// records is replaced, and never modified.
	records atomic.Pointer[map[roster.Site]*Site]
	// cutAt is when most other sites were found silent, or zero. Every site that has not been heard since is presumed silent too.
	cutAt Instant
}

// A Site is the record of one site.
type Site struct {
	heard Instant
	// failed is the latest of its boxes to go unanswered, at failedAt.
	failed   roster.Box
	failedAt time.Time
	// markedAt is when it was found silent, or zero. Probes go only to sites that are marked.
	markedAt Instant
	probedAt time.Time
	// heardOfAt is when a site-mate last heard it, while it was marked here.
	heardOfAt time.Time
}

// Hear notes a sign of life from any of the site's boxes. It needs no lock.
func (s *Site) Hear(now time.Time) { s.heard.Store(now) }

// HeardSince reports whether there has been a sign of life since t.
func (s *Site) HeardSince(t time.Time) bool { return s.heard.Load().After(t) }

func (s *Sites) bySite() map[roster.Site]*Site {
	if records := s.records.Load(); records != nil {
		return *records
	}
	return nil
}

// Of returns a site's record.
func (s *Sites) Of(site roster.Site) *Site {
	if s.bySite()[site] == nil {
		more := maps.Clone(s.bySite())
		if more == nil {
			more = map[roster.Site]*Site{}
		}
		more[site] = new(Site)
		s.records.Store(&more)
	}
	return s.bySite()[site]
}

// Marked reports whether a site has itself been found silent.
func (s *Sites) Marked(site roster.Site) bool {
	record := s.bySite()[site]
	return record != nil && !record.markedAt.IsZero()
}

// Silent reports whether a site is marked, or is presumed silent because this box is cut off.
func (s *Sites) Silent(site roster.Site) bool {
	if s.Marked(site) {
		return true
	}
	if !s.CutOff() {
		return false
	}
	record := s.bySite()[site]
	return record == nil || !record.HeardSince(s.CutAt())
}

// Rumour notes a sign of life that came by a relay, which could have made it up. That keeps a site from being
// taken for silent, but doesn't bring back one that is marked.
func (s *Sites) Rumour(site roster.Site, now time.Time) {
	if record := s.bySite()[site]; record != nil && record.markedAt.IsZero() {
		record.Hear(now)
	}
}

// HeardWithin says how long ago each site was heard, of those that have been since a given time.
func (s *Sites) HeardWithin(since, now time.Time) map[roster.Site]time.Duration {
	ages := map[roster.Site]time.Duration{}
	for site, record := range s.bySite() {
		if record.markedAt.IsZero() && record.HeardSince(since) {
			ages[site] = now.Sub(record.heard.Load())
		}
	}
	return ages
}

// HeardOf notes a site-mate's word that it heard a site. That is a rumour, but a site that is marked is soon probed for it.
func (s *Sites) HeardOf(site roster.Site, at time.Time) {
	record := s.Of(site)
	if s.Marked(site) {
		record.heardOfAt = at
	} else if !record.HeardSince(at) {
		record.Hear(at)
	}
}

// CutAt is when this box found that it was cut off. It is zero if it is not.
func (s *Sites) CutAt() time.Time { return s.cutAt.Load() }

// CutOff reports whether most other sites have been found silent.
func (s *Sites) CutOff() bool { return !s.cutAt.IsZero() }

// Unanswered notes that a box has not answered, and reports whether the fault seems to be its site's: another
// of its boxes has failed too, with no sign of life in between, or the site was presumed silent already.
func (s *Sites) Unanswered(box roster.Member, now time.Time) (siteWide bool) {
	record := s.Of(box.Site)
	second := record.failed != "" && record.failed != box.Box && !record.HeardSince(record.failedAt)
	record.failed = box.Box
	record.failedAt = now
	return second || s.Silent(box.Site)
}

// Mark records that a site is silent.
func (s *Sites) Mark(site roster.Site, now time.Time) {
	if !s.Marked(site) {
		s.Of(site).markedAt.Store(now)
	}
}

// Sampled takes the outcome of probing a random sample of sites, which began at a given time.
// If three in four have stayed silent, this box is cut off.
func (s *Sites) Sampled(sample []roster.Site, began, now time.Time) {
	var silent []roster.Site
	for _, site := range sample {
		if !s.Of(site).HeardSince(began) {
			silent = append(silent, site)
		}
	}
	if len(silent) == 0 || 4*len(silent) < 3*len(sample) {
		return
	}
	s.cutAt.Store(began)
	for _, site := range silent {
		s.Mark(site, now)
	}
}

// NextProbe chooses the marked site that is most overdue for a probe, if there is one.
func (s *Sites) NextProbe(now time.Time, awaited map[roster.Site]bool) (next roster.Site, ok bool) {
	mostOverdue := 0.0
	for site, record := range s.bySite() {
		if record.markedAt.IsZero() {
			continue
		}
		overdue := now.Sub(record.probedAt).Seconds()
		isHeardOf := record.heardOfAt.After(record.markedAt.Load()) && record.heardOfAt.After(record.probedAt)
		if awaited[site] || isHeardOf {
			overdue *= favour
		} else if !s.CutOff() && min(now.Sub(record.probedAt), now.Sub(record.markedAt.Load())) < s.ProbeGap {
			continue
		}
		if !ok || overdue > mostOverdue {
			next = site
			mostOverdue = overdue
			ok = true
		}
	}
	if ok {
		s.bySite()[next].probedAt = now
	}
	return next, ok
}

// Healed reports whether a marked site has been heard again.
func (s *Sites) Healed() bool {
	for _, record := range s.bySite() {
		if !record.markedAt.IsZero() && record.HeardSince(record.markedAt.Load()) {
			return true
		}
	}
	return false
}

// Reset gives every site another chance. Sites that fell silent together nearly always come back together, so
// one that has healed speaks for the rest. Any that are still silent are found so again, when they are next needed.
func (s *Sites) Reset() {
	s.cutAt.Clear()
	for _, record := range s.bySite() {
		record.markedAt.Clear()
		record.failed = ""
	}
}
