package liveness

import (
	"time"

	"harborline.example/tidewater/internal/roster"
)

// Sites is what one box knows of whether other sites can be reached. It lets the box learn of a cut once, and not
// box by box. It is only a guide to what is worth trying: it never shows that some box is out of reach.
//
// The zero value is ready. Its methods need the caller's lock, a shared one for Silent, Marked, CutOff and Rumour.
type Sites struct {
	bySite map[roster.Site]*Site
	// cutAt is when most other sites were found silent, or zero. Every site that has not been heard since is presumed silent too.
	cutAt time.Time
}

// A Site is the record of one site.
type Site struct {
	heard Instant
	// failed is the latest of its boxes to go unanswered, at failedAt.
	failed   roster.Box
	failedAt time.Time
	// markedAt is when it was found silent, or zero. Probes go only to sites that are marked.
	markedAt time.Time
	probedAt time.Time
}

// Hear notes a sign of life from any of the site's boxes. It needs no lock.
func (s *Site) Hear(now time.Time) { s.heard.Store(now) }

// HeardSince reports whether there has been a sign of life since t.
func (s *Site) HeardSince(t time.Time) bool { return s.heard.Load().After(t) }

// Of returns a site's record.
func (s *Sites) Of(site roster.Site) *Site {
	if s.bySite == nil {
		s.bySite = map[roster.Site]*Site{}
	}
	if s.bySite[site] == nil {
		s.bySite[site] = new(Site)
	}
	return s.bySite[site]
}

// Marked reports whether a site has itself been found silent.
func (s *Sites) Marked(site roster.Site) bool {
	record := s.bySite[site]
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
	record := s.bySite[site]
	return record == nil || !record.HeardSince(s.cutAt)
}

// Rumour notes a sign of life that came by a relay, which could have made it up. That keeps a site from being
// taken for silent, but doesn't bring back one that is marked.
func (s *Sites) Rumour(site roster.Site, now time.Time) {
	if record := s.bySite[site]; record != nil && record.markedAt.IsZero() {
		record.Hear(now)
	}
}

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
		s.Of(site).markedAt = now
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
	s.cutAt = began
	for _, site := range silent {
		s.Mark(site, now)
	}
}

// NextProbe chooses the marked site that has gone longest without a probe, if there is one.
func (s *Sites) NextProbe(now time.Time) (next roster.Site, ok bool) {
	var oldest *Site
	for site, record := range s.bySite {
		if record.markedAt.IsZero() {
			continue
		}
		if oldest == nil || record.probedAt.Before(oldest.probedAt) {
			next = site
			oldest = record
		}
	}
	if oldest == nil {
		return "", false
	}
	oldest.probedAt = now
	return next, true
}

// Healed reports whether a marked site has been heard again.
func (s *Sites) Healed() bool {
	for _, record := range s.bySite {
		if !record.markedAt.IsZero() && record.HeardSince(record.markedAt) {
			return true
		}
	}
	return false
}

// Reset gives every site another chance. Sites that fell silent together nearly always come back together, so
// one that has healed speaks for the rest. Any that are still silent are found so again, when they are next needed.
func (s *Sites) Reset() {
	s.cutAt = time.Time{}
	for _, record := range s.bySite {
		record.markedAt = time.Time{}
		record.failed = ""
	}
}
