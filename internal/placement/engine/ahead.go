package engine

import (
	"context"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// maxTidings is a second of a bulk publish. News beyond it is dropped.
	maxTidings = 2048
	// quietAfter is how long a box goes without readers before it stops sweeping. It would
	// learn nothing from an empty station, except that nothing is ever read.
	quietAfter = 10 * time.Second
	// maxLag is the lateness at which a box stops pulling. Readers that are here come before those that may be.
	maxLag = 10 * time.Millisecond
	// maxPulls is how many may be waiting their turn.
	maxPulls = 128
	// pullers is how many are under way at once. Few, so that a sweep's pulls are spread over the second and not a burst.
	pullers = 4
	// pullLimit ends a pull that the links had no room for.
	pullLimit = 5 * time.Second
)

// A tiding is something for the forecast, which has a goroutine to itself so that no read waits on a sweep.
type tiding struct {
	news placement.News
	// came says that the piece was read here, and released that its version is gone. Neither has a hint.
	came, released bool
	previous       object.Record
}

func (p *Placer) tell(t tiding) {
	select {
	case p.tidings <- t:
	default:
	}
}

// Published hears of a new version, and of the one that it follows, if any. It doesn't block.
func (p *Placer) Published(rec, previous object.Record) {
	if rec.Size > 0 {
		p.tell(tiding{news: placement.News{Hint: placement.Published, Record: rec}, previous: previous})
	}
}

// Released hears that a version is gone for good. It doesn't block.
func (p *Placer) Released(rec object.Record) {
	p.tell(tiding{news: placement.News{Record: rec}, released: true})
}

// A seer fetches copies ahead of demand.
type seer struct {
	*Placer
	forecast *placement.Forecast
	pulls    chan job
}

func (p *Placer) foresee(ctx context.Context) {
	s := &seer{Placer: p, forecast: placement.NewForecast(p.Scales, p.Seed), pulls: make(chan job, maxPulls)}
	var work sync.WaitGroup
	defer work.Wait()
	for range pullers {
		work.Go(func() { s.fetch(ctx) })
	}
	// The timer is set only while there is news or demand, so an idle box sleeps.
	var due <-chan time.Time
	for {
		select {
		case t := <-p.tidings:
			s.hear(ctx, t)
			if due == nil {
				due = time.After(rand.N(placement.SweepEvery)) // out of step with the neighbours
			}
		case <-due:
			s.Scent.Strained(s.Strain.Lag() > maxLag)
			if due = nil; s.sweep(ctx) {
				due = time.After(placement.SweepEvery)
			}
		case <-ctx.Done():
			return
		}
	}
}

func (s *seer) hear(ctx context.Context, t tiding) {
	news, rec := t.news, t.news.Record
	if t.previous.Version != 0 {
		defer s.supersede(t.previous) // once its demand has spoken for the new one
	}
	switch {
	case t.came:
		s.forecast.Came(rec.Name, news.Piece, s.now())
		return
	case t.released:
		s.dissolveVersion(rec.Version)
		return
	case !s.fetcher.Leads(rec.Name, news.Piece):
		return
	}
	chunk := news.Piece * object.PieceChunks
	s.mu.Lock()
	e := s.entries[rec.PieceOf(chunk)]
	readHere := e != nil && e.announced != 0 && (e.bytes > 0 || s.now()-e.announced < placement.SweepEvery)
	if old := s.entries[t.previous.PieceOf(0)]; old != nil && old.announced != 0 {
		news.Hint, news.Reads = placement.Successor, old.demand.Starts.At(s.now(), s.Scales)
	}
	s.mu.Unlock()
	if t.previous.Version != 0 {
		news.Lasted = time.Duration(max(1, rec.PublishedUnixMs-t.previous.PublishedUnixMs)) * time.Millisecond
	}
	if readHere {
		return
	}
	trip := s.fetcher.Nearest(rec, chunk)
	if news.Delay = trip.Delay; !trip.Uplink {
		return
	}
	pull, open := s.forecast.Hear(news, s.now())
	s.mu.Lock()
	pressing := open && s.allowance.Pressing(pull)
	s.mu.Unlock()
	if pressing {
		s.pull(ctx, rec, pull)
	}
}

// sweep pulls the best prospects that the allowance covers. It reports whether the box still has readers.
func (s *seer) sweep(ctx context.Context) bool {
	heard := s.Scent.HeardBooks()
	s.mu.Lock()
	if s.lastUse == 0 || s.now()-s.lastUse > quietAfter {
		s.mu.Unlock()
		return false
	}
	price, books := s.allowance.Settle(heard), s.allowance.Books()
	s.mu.Unlock()
	s.Scent.TellBooks(books)

	for _, pull := range s.forecast.Sweep(price, s.now()) {
		rec, ok := s.Catalog.Lookup(pull.Piece.Version)
		if !ok || !s.fetcher.Leads(rec.Name, pull.Piece.Index) {
			s.forecast.Pulled(pull)
			continue
		}
		again := s.forecast.Reconsider(pull, s.fetcher.Nearest(rec, pull.Piece.Index*object.PieceChunks).Delay, s.now())
		if again.Holds(pull) && !s.pull(ctx, rec, again) {
			break
		}
	}
	return true
}

// pull starts to fetch a piece. It reports false if there is no allowance for it now.
func (s *seer) pull(ctx context.Context, rec object.Record, pull placement.Pull) bool {
	if len(s.pulls) == maxPulls || s.Strain.Lag() > maxLag || s.Pacer.Choked() {
		return false
	}
	roomy := s.Budget.Free() > 2*object.PieceBytes

	s.mu.Lock()
	defer s.mu.Unlock()
	if roomy {
		s.rent = 0
	}
	if !pull.Pays(s.rent) || s.Cache.Has(rec, pull.Piece.Index*object.PieceChunks) {
		return true
	}
	if !s.allowance.Spend(pull) {
		return false
	}
	s.forecast.Pulled(pull)
	e := s.enterLocked(pull.Piece)
	e.pull = &pull
	e.demand.Expect(pull, s.now(), s.Scales)
	s.count.pulls.Add(1)
	s.count.pulledBytes.Add(pull.Bytes)

	s.pulls <- job{rec, pull.Piece.Index}
	return true
}

// A job is a pull that has been paid for.
type job struct {
	rec   object.Record
	piece int
}

// fetch carries out pulls, one after another.
func (s *seer) fetch(ctx context.Context) {
	for {
		select {
		case j := <-s.pulls:
			ctx, cancel := context.WithTimeout(ctx, pullLimit)
			// The chunks come back through Offer. If they don't, the first read will fetch them.
			_ = s.fetcher.Copy(ctx, j.rec, j.rec.PieceSpan(j.piece), nil, peer.Background, io.Discard)
			cancel()
		case <-ctx.Done():
			return
		}
	}
}
