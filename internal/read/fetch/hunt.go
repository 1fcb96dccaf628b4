package fetch

import (
	"context"
	"errors"
	"slices"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/read/locate"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/pacing"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// maxSources bounds a hunt. It is enough to be referred to the bottom of a tree of 500 sites.
	maxSources = 48
	// The handicaps of a box that has pointed elsewhere. A start would sooner queue than travel.
	busyHandicapUrgent = 30 * time.Millisecond
	busyHandicapBulk   = 200 * time.Millisecond
	// searchesPerHunt allows for a demand copy that dissolves just after it is found.
	searchesPerHunt = 3
)

// ErrUnreachable means that no copy answered. It is never caused by a copy that is merely slow.
var ErrUnreachable = locate.ErrUnreachable

// errSlow means that a box which may have a copy is in reach, but too busy. That is no ground for serving an older version.
var errSlow = object.Refuse(object.NotNow, "the boxes that have it are too busy; try again")

// A source is a box that may have the chunk.
type source struct {
	roster.Member
	flags askFlags
	tried bool
}

// An event is what an attempt tells its hunt.
type event struct {
	from source
	// late is set when the attempt is overdue, but still going. Every other event ends it.
	late bool
	// refused is set when the box, or this one, had too much to do.
	refused bool
	status  status // zero if the box didn't answer
	body    []byte
	trip    time.Duration
	// From the last resort: where the floor is, or what this box got by itself.
	lost  bool
	found []roster.Box // by a search
	got   *result
}

// A hunt is one flight's search. It asks the best source, and another whenever one fails or is late.
type hunt struct {
	f *Fetcher
	want
	step    step
	hurry   <-chan struct{}
	sources []source
	// siteLacked is whether this box thought that no site-mate had the chunk.
	siteLacked bool

	events   chan event
	attempts int  // that have not ended
	admitted bool // to the uplink
	resorted bool
	searches int
	lost     bool
	// refused is set once a source has been too busy.
	refused bool
}

func (h *hunt) run(ctx context.Context) (result, error) {
	h.events = make(chan event)
	// The Sums travel beside the chunk, so that a first read still takes one round trip.
	var sumsFlight *flight
	sums, known := h.f.Cache.Sums(h.rec)
	if !known && !h.sums {
		if h.step == stepSite {
			sumsFlight = h.f.viaSite(h.forSums())
		} else {
			sumsFlight = h.f.fromAfar(h.forSums())
		}
		defer sumsFlight.leave()
	}

	if h.shortcut && h.step == stepSite {
		h.resort(ctx)
	}
	for h.launch(ctx); h.attempts > 0; h.launch(ctx) {
		e, err := h.next(ctx)
		switch {
		case err != nil:
			return result{}, err
		case e.late:
			h.f.count.hedges.Add(1)
			continue
		case e.got != nil:
			return *e.got, nil
		}
		h.attempts--
		if e.status != statusHeld && e.status != statusFetched {
			if h.learn(e); h.step == stepSite && e.from.Box == "" && !h.shortcut {
				break // the last resort has been everywhere that a mate could go
			}
			continue
		}
		if sumsFlight != nil {
			got, err := sumsFlight.wait(ctx)
			if err != nil {
				return result{}, err
			}
			sums = got.data
		}
		if h.sums && h.rec.Matches(e.body) || !h.sums && sums.Verify(h.chunk, e.body) {
			return h.success(e, sums), nil
		}
		h.f.count.badChunks.Add(1)
		if h.f.Net.Link(e.from.Box).Shared {
			h.f.Net.Doubt(e.from.Box) // a box on the way may be to blame, and a suspect is called directly
		}
		h.f.Scent.Forget(h.rec.PieceOf(h.chunk), e.from.Box)
	}
	if err := ctx.Err(); err != nil {
		return result{}, err
	}
	h.f.count.failures.Add(1)
	if h.refused {
		return result{}, errSlow
	}
	return result{}, ErrUnreachable
}

// next waits for an event. If meanwhile a reader comes to be waiting on this chunk, the lead,
// which may have it queued behind other bulk, is told by asking again.
func (h *hunt) next(ctx context.Context) (event, error) {
	for {
		var hurry <-chan struct{}
		if h.class != peer.Urgent {
			hurry = h.hurry
		}
		select {
		case e := <-h.events:
			return e, nil
		case <-ctx.Done():
			return event{}, ctx.Err()
		case <-hurry:
			h.class = peer.Urgent
			if i := slices.IndexFunc(h.sources, func(s source) bool { return s.tried && s.flags&askLead != 0 }); i >= 0 {
				h.attempt(ctx, h.sources[i], 0)
			}
		}
	}
}

func (h *hunt) success(e event, sums object.Sums) result {
	// The trip is what a copy here would save. Only the site's first copy saves the uplink.
	got := result{data: e.body, sums: sums, source: api.FromRemote, trip: placement.Trip{Delay: h.f.Pacer.RTT(h.f.self.Site)}}
	if e.from.Site != h.f.self.Site {
		h.f.count.remoteChunks.Add(1)
		h.f.count.remoteBytes.Add(int64(len(e.body)))
		if !h.shortcut {
			got.trip = placement.Trip{Delay: e.trip, Uplink: true}
		}
		return got
	}
	h.f.count.mateChunks.Add(1)
	if e.from.Box == h.follows {
		got.trip = h.f.Nearest(h.rec, h.chunk)
	} else if e.status == statusHeld {
		got.source = api.FromSite
	}
	return got
}

// learn takes what it can from an attempt that brought no bytes.
func (h *hunt) learn(e event) {
	// Inside the site only the last resort counts, since it has been everywhere that a mate could go.
	if h.step == stepAfar || e.from.Box == "" {
		h.refused = h.refused || e.refused
	}
	h.lost = h.lost || e.lost
	for _, box := range e.found {
		// It has said just now that it has a copy, whatever it said earlier in the hunt.
		if m, ok := h.f.Catalog.Roster().Lookup(box); ok {
			h.sources = append(h.sources, source{Member: m, flags: askInsist})
		}
	}
	switch e.status {
	case statusAbsent:
		if e.from.flags&askLead == 0 {
			h.f.Scent.Forget(h.rec.PieceOf(h.chunk), e.from.Box)
			h.f.Locator.Moved(h.rec, e.from.Box, parseBoxes(e.body))
			h.consider(parseBoxes(e.body), 0)
		}
	case statusBusy:
		h.consider(parseBoxes(e.body), askReferred)
		if e.from.flags&askInsist == 0 {
			h.sources = append(h.sources, source{Member: e.from.Member, flags: askInsist})
		}
	case statusLost:
		h.sources = nil // other leads share its uplink
	}
}

// consider adds sources to a hunt from afar.
func (h *hunt) consider(boxes []roster.Box, flags askFlags) {
	members := h.f.Catalog.Roster()
	for _, box := range boxes {
		m, ok := members.Lookup(box)
		known := slices.ContainsFunc(h.sources, func(s source) bool { return s.Box == box })
		if ok && !known && h.step == stepAfar && box != h.f.self.Box && len(h.sources) < maxSources {
			h.sources = append(h.sources, source{Member: m, flags: flags})
		}
	}
}

// launch starts one more attempt, if there is anything left to try.
func (h *hunt) launch(ctx context.Context) {
	best, otherwise := h.choose()
	if best >= 0 && h.sources[best].Site != h.f.self.Site && !h.admitted {
		if h.f.Pacer.AdmitUplink(ctx, h.transfer()) != nil {
			return
		}
		h.admitted = true
		best, otherwise = h.choose() // the wait may have brought news
	}
	switch {
	case best >= 0:
		h.sources[best].tried = true
		h.attempt(ctx, h.sources[best], otherwise)
	case !h.resorted && h.step == stepSite:
		h.resort(ctx)
	case h.attempts == 0 && h.step == stepAfar && h.searches < searchesPerHunt && !h.lost: // never as a hedge
		h.searches++
		h.attempts++
		go func(rec object.Record, span object.Span) {
			found, err := h.f.Locator.Find(ctx, rec, span)
			h.tell(ctx, event{found: found, lost: err != nil, refused: err != nil && !errors.Is(err, ErrUnreachable)})
		}(h.rec, h.rec.ChunkSpan(h.chunk))
	}
}

// choose finds the source to try next, and how long the one after it would take.
func (h *hunt) choose() (best int, otherwise time.Duration) {
	if h.step == stepSite {
		return slices.IndexFunc(h.sources, func(s source) bool { return !s.tried }), 0
	}
	const never = time.Hour
	best, soonest, otherwise := -1, never, never
	for i, s := range h.sources {
		if s.tried || s.flags&askInsist == 0 && h.f.Net.Link(s.Box).Suspect {
			continue
		}
		wait := h.f.Pacer.Expect(s.Member, h.transfer()) + h.f.Pacer.Toll(s.Site, h.transfer())
		switch {
		case s.flags&askInsist != 0 && h.class == peer.Urgent:
			wait += busyHandicapUrgent
		case s.flags&askInsist != 0:
			wait += busyHandicapBulk
		}
		if wait < soonest {
			best, soonest, otherwise = i, wait, soonest
		} else {
			otherwise = min(otherwise, wait)
		}
	}
	return best, otherwise
}

// resort makes the last attempt. Inside the site, that is to fetch without a lead; from
// afar, it is to ask where the floor has gone.
func (h *hunt) resort(ctx context.Context) {
	h.resorted = true
	h.attempts++
	fl := h.f.fromAfar(h.want)
	go func() {
		var e event
		if got, err := fl.await(ctx); err == nil {
			e.got = &got
		} else {
			e.refused = errors.Is(err, errSlow)
		}
		h.tell(ctx, e)
	}()
}

func (h *hunt) transfer() pacing.Transfer {
	return pacing.Transfer{Class: h.class, Bytes: h.bytes(), Deep: h.deep, Hurry: h.hurry}
}

func (h *hunt) tell(ctx context.Context, e event) {
	select {
	case h.events <- e:
	case <-ctx.Done():
	}
}
