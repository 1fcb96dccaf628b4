package read

import (
	"iter"
	"slices"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/locate"
	"harborline.example/tidewater/internal/read/version"
)

// A read tries its best choice at once. If that is out of reach, one search covers every other choice that its client may have,
// of any version and in any encoding. The fetch is then told which boxes the search found, so that it knows all that the search did.

// A way is which of a version's variants is fetched, and whether it is sent as it comes, or is first decoded whole.
type way struct {
	stored  object.Encoding
	decoded bool
}

// ways lists, best first, how a client that prefers an encoding can be answered. Every client takes the plain bytes.
func ways(preferred object.Encoding) [3]way {
	plain := way{stored: object.Plain}
	fromGzip := way{stored: object.Gzip, decoded: true}
	fromBrotli := way{stored: object.Brotli, decoded: true}
	switch preferred {
	case object.Brotli:
		return [...]way{{stored: object.Brotli}, plain, fromGzip}
	case object.Gzip:
		return [...]way{{stored: object.Gzip}, plain, fromBrotli}
	}
	return [...]way{plain, fromGzip, fromBrotli}
}

// A choice is one way to answer a query, with one version.
type choice struct {
	way
	version object.Version
	// span is what the client is sent.
	span object.Span
	// needs is what must be in reach. Its record may be a staged version's: nothing that finds or fetches bytes sees any other.
	needs locate.Want
	// found is set once a search has found that. needs.Also are then the boxes that have it.
	found bool
	// later is what follows needs, in a large version.
	later laterParts
}

// fill makes c the choice of one way to one version, if there is such a variant. Records are large, and every
// connection keeps the stack that a hit needs, so they go by pointer here.
func (s *seeker) fill(c *choice, q *api.Query, rec *object.Record, w way, whole bool) (ok bool) {
	if rec.IsLarge() && w.stored == object.Plain {
		return !w.decoded && s.fillLarge(c, q, rec, whole)
	}
	c.later = laterParts{}
	switch stored := rec.Variant(w.stored); stored {
	case 0:
		return false
	case rec.Version:
		c.needs.Record = *rec
	default:
		c.needs.Record, ok = lookup(s.Catalog, s.excerpt, stored)
		if !ok {
			return false // it has just been erased
		}
	}
	if s.excerpt != nil {
		c.needs.Also = slices.Clone(c.needs.Record.Holders) // the box may not know where it has moved to
	}
	c.way = w
	c.version = rec.Version
	c.span = object.Span{Length: rec.Size}
	if q.Span != nil {
		c.span = s.spanOf(q, rec)
	}
	all := object.Span{Length: c.needs.Record.Size}
	c.needs.Span = c.span
	if w.stored != object.Plain && c.span.Length > 0 {
		c.needs.Span = all
	}
	if !w.decoded {
		c.span = c.needs.Span
	}
	if whole {
		c.needs.Span = all
	} else if q.Peek {
		c.needs.Span.Length = min(c.needs.Span.Length, 1)
	}
	return true
}

// spanOf asks a query for its span. Frontends keep state in that function, so a read and its scout take turns.
func (s *seeker) spanOf(q *api.Query, rec *object.Record) object.Span {
	if s.scout != nil {
		s.scout.spans.Lock()
		defer s.scout.spans.Unlock()
	}
	return q.Span(*rec)
}

// fillBest is fill for the best way that there is.
func (s *seeker) fillBest(c *choice, q *api.Query, rec *object.Record) bool {
	whole := s.goesByWhole(q, rec)
	for _, w := range ways(q.Encoding) {
		if s.fill(c, q, rec, w, whole) {
			return true
		}
	}
	return false
}

// goesByWhole reports whether the parts of one download could otherwise come from different versions.
func (s *seeker) goesByWhole(q *api.Query, newest *object.Record) bool {
	if !q.OnePartOfMany {
		return false
	}
	_, hasOlder := version.Older(bounds(*q), s.known, *newest)
	return hasOlder
}

// choices yields all that would answer a query, best first, from a version back.
func (s *seeker) choices(q api.Query, newest object.Record) iter.Seq[choice] {
	return func(yield func(choice) bool) {
		yieldWays := func(rec object.Record, whole bool) bool {
			for _, w := range ways(q.Encoding) {
				var c choice
				if s.fill(&c, &q, &rec, w, whole) && !yield(c) {
					return false
				}
			}
			return true
		}
		whole := s.goesByWhole(&q, &newest)
		for rec := range version.Candidates(bounds(q), s.known, newest) {
			if !yieldWays(rec, whole) {
				return
			}
		}
		if whole {
			yieldWays(newest, false) // no version is whole, so no other part will be of an older one
		}
	}
}
