package read

import (
	"context"
	"iter"
	"slices"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/locate"
	"harborline.example/tidewater/internal/read/version"
)

// maxDeepSeeks reads may be looking beyond their first page of choices. A name can have any number of versions.
const maxDeepSeeks = 4

// A seeker is what one read has learnt about its choices.
type seeker struct {
	*Reader
	began time.Time
	// stalled are the stored versions that were promised and not given, or were a last resort and failed.
	stalled []object.Version
	broken  []brokenChoice
	// known is what the read goes by: the catalogue, or else excerpt.
	known   version.Catalog
	excerpt *object.Excerpt
	// overruledAt is the position of the first excerpt that the read found its view to go back from.
	overruledAt object.Version

	// The last search's results: the best choice in reach, and the best on this box. Either may be nil.
	best, onBox *choice
	// busy is the newest version whose holder was too busy to say. It holds back only those that are older.
	busy    object.Version
	finding locate.Finding
	// scout is the search that was begun beside a late fetch, or nil. A scout's own seeker has it too.
	scout *scout
	places
}

// seek asks about the choices from a record back, a page at a time, down to one that is on this box.
func (s *seeker) seek(ctx context.Context, q api.Query, newest object.Record) error {
	s.best = nil
	s.onBox = nil
	s.busy = 0
	s.finding = locate.Finding{}
	key := s.keyOf(&q, &newest)
	last, isKnownVain := s.recallVain(&q, key)
	size := locate.MaxWants
	if isKnownVain {
		size = newestChoices
	}
	scope := locate.Anywhere
	asked := 0
	for page := range s.pages(q, newest, size) {
		if err := s.search(ctx, page, scope); err != nil || s.best != nil {
			return err
		}
		if isKnownVain {
			s.finding.Silent = slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.finding.Silent, last.silent))))
			break
		}
		asked += len(page)
		if scope == locate.Anywhere && len(page) == locate.MaxWants {
			// The first page has woken every connection that works. More dials would grow with the name's history.
			scope = locate.Connected
			select {
			case s.deepSeeks <- struct{}{}:
				defer func() { <-s.deepSeeks }()
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	if asked > newestChoices {
		s.noteVain(&q, key)
	}
	if s.finding.MateBusy {
		s.best = s.guess(q, newest)
	}
	return nil
}

// guess is the version before a record, for when nothing was found and a site-mate would not say what it has. If the
// site has any, that is the likeliest. Nobody has vouched for its last bytes, so all are fetched before any is sent.
func (s *seeker) guess(q api.Query, newest object.Record) *choice {
	older, ok := version.Older(bounds(q), s.known, newest)
	c := &choice{found: true}
	if !ok || q.Peek || older.Size > maxDecodedBytes || !s.fill(c, &q, &older, way{stored: object.Plain, decoded: true}, true) {
		return nil
	}
	if c.span.Length == 0 || slices.Contains(s.stalled, c.needs.Record.Version) {
		return nil
	}
	return c
}

// pages yields the choices that are worth asking about, so many at a time.
func (s *seeker) pages(q api.Query, newest object.Record, size int) iter.Seq[[]choice] {
	type bytes struct {
		version object.Version
		span    object.Span
	}
	return func(yield func([]choice) bool) {
		var page []choice
		listed := map[bytes]bool{} // several releases may share a file
		for c := range s.choices(q, newest) {
			needed := bytes{version: c.needs.Record.Version, span: c.needs.Span}
			if listed[needed] || s.hasFailed(&c) {
				continue
			}
			listed[needed] = true
			page = append(page, c)
			if s.Locator.OnBox(c.needs.Record, c.needs.Span) {
				s.onBox = new(c)
				break
			}
			if len(page) == size {
				if !yield(page) {
					return
				}
				page = nil
				clear(listed)
			}
		}
		if len(page) > 0 {
			yield(page)
		}
	}
}

// hasFailed reports whether the read passes over a choice.
func (s *seeker) hasFailed(c *choice) bool {
	isBroken := c.later.needsOthers() && slices.Contains(s.broken, brokenChoice{version: c.version, isWhole: c.later.isWhole})
	return isBroken || slices.Contains(s.stalled, c.needs.Record.Version)
}

func (s *seeker) search(ctx context.Context, page []choice, scope locate.Scope) error {
	wants := make([]locate.Want, len(page))
	for i := range page {
		wants[i] = page[i].needs
	}
	found, err := s.Locator.Search(ctx, wants, scope, s.began.Add(-version.EvidenceLife))
	if err != nil {
		return err
	}
	if found.Busy {
		s.busy = max(s.busy, page[found.BusyIndex].version)
	}
	s.finding.Erased = max(s.finding.Erased, found.Erased)
	if scope == locate.Anywhere {
		s.finding.Silent = found.Silent
		s.finding.MateBusy = found.MateBusy
	}
	if found.InReach {
		s.best = new(page[found.Index])
		s.best.found = true
		s.best.needs.Also = found.Boxes
	}
	return nil
}

// nextOnBox finds the best choice on this box, from a record back, and asks nobody. It looks no further than one page.
func (s *seeker) nextOnBox(q api.Query, newest object.Record) object.Version {
	s.onBox = nil
	for range s.pages(q, newest, locate.MaxWants) {
		break
	}
	return versionOf(s.onBox)
}

// result is the last search, as evidence.
func (s *seeker) result() *version.Search {
	return &version.Search{Found: versionOf(s.best), Busy: s.busy > versionOf(s.best), Erased: s.finding.Erased}
}

func versionOf(c *choice) object.Version {
	if c == nil {
		return 0
	}
	return c.version
}

// choose fills in the choice by which to serve a record: what a search has found, or else the best that there is.
func (s *seeker) choose(c *choice, q *api.Query, step *version.Step) bool {
	switch {
	case step.LastResort:
		*c = *s.onBox
		c.found = true
	case versionOf(s.best) == step.Record.Version:
		*c = *s.best
	default:
		return s.fillBest(c, q, &step.Record)
	}
	return true
}
