package read

import (
	"context"
	"sync"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/version"
	"harborline.example/tidewater/internal/transport/liveness"
)

// It takes seconds to give up on a box that is heard and doesn't answer, as across a cut that goes one way. A read has no time
// to do that for its best choice's holders, and then again for its other choices'. So a fetch that is late has those sought beside it.
// If the holders of the best choice answer, that search finds nothing else, and a cut may yet come. So it is made once more, as late as it can be.

// A scout is a search that began before its read had missed anything.
type scout struct {
	seeker
	// from is the version from which it searches back.
	from    object.Version
	setsOut *time.Timer
	callOff context.CancelFunc
	// missed is closed when the read needs the result.
	missed chan struct{}
	// spans is held for each call of the query's Span.
	spans sync.Mutex
	// done is closed once the seeker and err may be read.
	done chan struct{}
	err  error
}

// scoutIfLate has a scout set out, unless keepScoutHome is called in time. It asks what the read itself would ask after a miss.
func (s *seeker) scoutIfLate(ctx context.Context, q *api.Query, rec *object.Record) {
	hasOtherChoices := rec.Previous != 0 || rec.Encoded != object.Encoded{}
	if !hasOtherChoices || s.scout != nil {
		return
	}
	query := *q
	newest := *rec
	ctx, callOff := context.WithCancel(ctx)
	ahead := &scout{from: rec.Version, callOff: callOff, missed: make(chan struct{}), done: make(chan struct{})}
	ahead.seeker = seeker{Reader: s.Reader, began: s.began, known: s.known, excerpt: s.excerpt, scout: ahead}
	ahead.setsOut = time.AfterFunc(version.ScoutAfter, func() {
		defer close(ahead.done)
		ahead.err = ahead.seek(ctx, query, newest)
		if ahead.err == nil && ahead.foundBestChoice(&query, &newest) && ahead.awaitLastSearch(ctx) {
			ahead.err = ahead.seek(ctx, query, newest)
		}
	})
	s.scout = ahead
}

// foundBestChoice reports whether the last search found the very bytes that the read began to fetch.
func (s *seeker) foundBestChoice(q *api.Query, newest *object.Record) bool {
	var first choice
	return s.best != nil && s.fillBest(&first, q, newest) && first.needs.Record.Version == s.best.needs.Record.Version
}

// awaitLastSearch reports true once the read has time left for just one search, or false if its fetch ends first.
func (s *scout) awaitLastSearch(ctx context.Context) bool {
	for {
		wait := s.timing(s.began).UntilLastSearch()
		if wait == 0 {
			return true
		}
		select {
		case <-time.After(min(max(wait, liveness.Turn), overtimeCheck)):
		case <-s.missed:
			return false
		case <-ctx.Done():
			return false
		}
	}
}

// keepScoutHome drops a scout that has yet to set out.
func (s *seeker) keepScoutHome() {
	if s.scout != nil && s.scout.setsOut.Stop() {
		s.scout.callOff()
		s.scout = nil
	}
}

// recallScout returns once no scout is using the read's query.
func (s *seeker) recallScout() {
	if s.scout != nil {
		s.scout.callOff()
		<-s.scout.done
		s.scout = nil
	}
}

// seekAfterScout is seek, unless a scout has found something that the read has not already missed.
func (s *seeker) seekAfterScout(ctx context.Context, q api.Query, newest object.Record) error {
	defer s.recallScout()
	if ahead := s.scout; ahead != nil && ahead.from == newest.Version {
		close(ahead.missed)
		select {
		case <-ahead.done:
			if s.adopt(ahead, &q, &newest) {
				return nil
			}
		case <-ctx.Done():
		}
	}
	return s.seek(ctx, q, newest)
}

func (s *seeker) adopt(ahead *scout, q *api.Query, newest *object.Record) bool {
	if ahead.err != nil || ahead.best == nil || ahead.foundBestChoice(q, newest) || s.hasFailed(ahead.best) {
		return false
	}
	s.best = ahead.best
	s.onBox = ahead.onBox
	s.busy = ahead.busy
	s.finding = ahead.finding
	return true
}
