// Package fetch gets the chunks that this box lacks, and hands chunks to boxes that lack them.
//
// A miss takes one or two hops. It goes to the site-mate that leads the piece, so that a chunk crosses the uplink once
// however many boxes want it, and the lead goes to the copy that should answer soonest. Each hop is one request,
// answered by a stream of chunks. Package machine decides whom to ask, and when, and verifies what comes.
// This package feeds it events and carries out its effects, on whichever goroutine brought the event.
package fetch

import (
	"context"
	"time"

	"harborline.example/tidewater/internal/custody/keep"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/placement/orders"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/read/cache"
	"harborline.example/tidewater/internal/read/fetch/machine"
	"harborline.example/tidewater/internal/read/locate"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/barge"
	"harborline.example/tidewater/internal/sys/buffer"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/liveness"
	"harborline.example/tidewater/internal/transport/peer"
)

// handshakeTrips is what a new connection costs before it can carry a request.
const handshakeTrips = 2

// A Catalog is what fetch needs of the ledger.
type Catalog interface {
	Roster() *roster.Roster
	Lookup(object.Version) (object.Record, bool)
	Await(context.Context, object.Version) error
}

// A Locator knows where floor copies are, and has the last word on whether any copy is in reach.
type Locator interface {
	Holders(object.Record) []roster.Box
	OnBox(object.Record, object.Span) bool
	// Rescuer is the trusted holder that a search has lately turned to, because the floor failed.
	Rescuer(object.Record) (roster.Box, bool)
	Find(context.Context, locate.Want) ([]roster.Box, error)
}

// Scent knows where demand copies are.
type Scent interface {
	// Leads lists, in order, the boxes that keep a piece for this site. It ends with this box.
	Leads(name object.Name, piece int) []roster.Member
	Nearby(rec object.Record, chunk int) []roster.Box
	Forget(object.Piece, roster.Box)
}

// Placement hears of demand, and may keep the chunks that pass through. None of its methods blocks, or calls the Fetcher.
type Placement interface {
	// Read counts a read of a piece.
	Read(object.Record, placement.Reading)
	// Ranged says that a client has asked for only part of a version, and returns what to prefetch for its next range.
	Ranged(object.Record, object.Span) []placement.Prefetch
	// Offer is lent data for the length of the call.
	Offer(rec object.Record, chunk int, data buffer.Bytes, hashes object.ChunkHashes, uplink bool)
}

// Config is a Fetcher's parts.
type Config struct {
	Clock     *liveness.Clock
	Net       peer.Network
	Catalog   Catalog
	Cache     *cache.Cache
	Locator   Locator
	Scent     Scent
	Placement Placement
	// Overloaded reports whether the box is short of CPU.
	Overloaded func() bool
	// Kept is nil on an ordinary box.
	Kept *keep.Shelf
	// Orders may be nil.
	Orders *orders.StandingOrders
}

// A Fetcher moves chunks for one box.
type Fetcher struct {
	Config
	self  roster.Member
	born  time.Time
	crowd *crowd
	ahead readAhead
	// life ends with Run.
	life context.Context
	stop context.CancelFunc

	// mu is held for one step of the machine, which never blocks.
	mu       barge.Mutex
	machine  *machine.Machine
	requests requests
	alarm    sleep.Alarm
	wake     time.Duration // when the alarm rings, or zero
}

// New makes a Fetcher, and has it answer other boxes.
func New(cfg Config) *Fetcher {
	f := &Fetcher{Config: cfg, self: cfg.Net.Self(), born: time.Now().Add(-time.Nanosecond)}
	f.crowd = newCrowd(f.speed)
	f.life, f.stop = context.WithCancel(context.Background())
	f.machine = machine.New(view{f})
	f.alarm.Ring = f.tick
	cfg.Net.Handle(peer.KindAskChunks, f.serve)
	cfg.Net.HandleInline(peer.KindChunkData, f.arrived)
	cfg.Net.HandleInline(peer.KindNoChunks, f.refused)
	cfg.Net.HandleInline(peer.KindTurnedBack, f.turnedBack)
	cfg.Net.HandleInline(peer.KindUplinkQueue, f.reported)
	cfg.Net.HandleInline(peer.KindBooking, f.booked)
	return f
}

// Run returns when ctx ends, and ends every search and wait.
func (f *Fetcher) Run(ctx context.Context) {
	<-ctx.Done()
	f.stop()
}

// A waiter is anything on this box that waits for chunks. deliver is called under the Fetcher's lock.
type waiter interface{ deliver(machine.Result) }

// step gives the machine an event, and carries out the effects.
func (f *Fetcher) step(event func(now time.Duration)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := time.Since(f.born)
	event(now)
	f.machine.LimitSpeed(f.Catalog.Roster().Venue(f.self.Site).UplinkBytesPerSecond(), now)
	f.machine.NoteLag(f.Clock.Lag())
	effects := f.machine.Flush(now)
	for _, ask := range effects.Asks {
		if ask.To.Role == machine.Feeder {
			go f.askFeeder(ask)
		} else {
			f.askLocked(ask)
		}
	}
	f.requests.send(f.Net)
	for _, r := range effects.Results {
		if relay, ok := r.Waiter.(machine.Relay); ok {
			f.answer(relay, r)
		} else {
			r.Waiter.(waiter).deliver(r)
		}
	}
	// A chunk is in the cache before the lock is let go, so nobody finds it neither there nor on its way.
	for _, a := range effects.Arrivals {
		if a.Chunk == machine.ChunkHashes {
			f.Cache.NoteChunkHashes(a.Record, a.Data)
		} else {
			f.Placement.Offer(a.Record, a.Chunk, buffer.Bytes{Data: a.Data, Ref: a.Ref}, a.ChunkHashes, a.Uplink)
		}
	}
	for _, box := range effects.Probes {
		f.Net.Probe(box)
	}
	if effects.Report != nil {
		f.tellMates(peer.Message{Kind: peer.KindUplinkQueue, Class: peer.Urgent, Tag: reportTag(effects.Report)})
	}
	for _, b := range effects.Bookings {
		f.book(b)
	}
	for _, s := range effects.Searches {
		go f.search(s)
	}
	clear(effects.Results)
	clear(effects.Arrivals)
	if effects.Wake != f.wake && f.life.Err() == nil {
		f.wake = effects.Wake
		if f.wake == 0 {
			f.alarm.Clear()
		} else {
			f.alarm.Set(f.wake - now)
		}
	}
}

// askLocked adds a request to those that leave at the end of the step.
func (f *Fetcher) askLocked(ask machine.Ask) {
	f.requests.add(ask.To, run{version: ask.Version, first: ask.Chunk, count: 1, near: ask.Near, priority: ask.Priority, role: ask.To.Role})
}

func (f *Fetcher) tick() {
	f.step(func(now time.Duration) {
		f.wake = 0
		f.machine.Tick(now)
	})
}

func (f *Fetcher) search(s machine.Search) {
	boxes, err := f.Locator.Find(f.life, locate.Want{Record: s.Record, Span: s.Record.ChunkSpan(s.Chunk), Also: s.Pointed, Failed: s.Failed})
	sources := f.describe(nil, boxes, machine.NoReferral)
	if err == nil && len(sources) == 0 {
		err = object.Refuse(object.NotNow, "the box that has it is not yet known here; try again")
	}
	f.step(func(now time.Duration) { f.machine.Found(s, sources, err, now) })
}

func (f *Fetcher) arrived(from roster.Member, m peer.Message) {
	version, chunk, fetched := parseTag(m.Tag)
	c := machine.Chunk{
		From:    from.Box,
		Version: version,
		Chunk:   chunk,
		Data:    m.Body,
		Hash:    object.Sum(m.Body),
		Fetched: fetched != 0,
	}
	// ChunkHashes are kept and shared without counting, so their buffer is left to the collector.
	if chunk != machine.ChunkHashes {
		c.Ref = m.Ref
		defer m.Ref.Release()
	}
	f.step(func(now time.Duration) { f.machine.Arrived(c, now) })
}

func (f *Fetcher) refused(from roster.Member, m peer.Message) {
	version, chunk, code := parseTag(m.Tag)
	why := machine.Refusal(code)
	boxes := parseBoxes(m.Body)
	role := machine.Holder
	if why == machine.Crowded {
		role = machine.Referred
	}
	instead := f.describe(nil, boxes, role)
	f.step(func(time.Duration) {
		if rec, asked := f.machine.Refused(from.Box, version, chunk, why, instead); asked && why == machine.Absent && chunk != machine.ChunkHashes {
			f.Scent.Forget(rec.PieceOf(chunk), from.Box)
		}
	})
}

// turnedBack takes a request that did not reach its box, because that or a relay is late. The box
// is asked again if no other will do.
func (f *Fetcher) turnedBack(from roster.Member, m peer.Message) {
	runs, _ := parseRuns(m.Body) // one that is malformed has none
	f.step(func(time.Duration) {
		for _, r := range runs {
			for chunk := r.first; chunk < r.first+r.count; chunk++ {
				f.machine.Refused(from.Box, r.version, chunk, machine.Crowded, nil)
			}
		}
	})
}

func (f *Fetcher) reported(from roster.Member, m peer.Message) {
	if from.Site == f.self.Site {
		f.step(func(now time.Duration) { f.machine.Reported(parseReport(m.Tag), now) })
	}
}

// A view is how the machine sees the rest of the box.
type view struct{ *Fetcher }

func (v view) Starved() bool { return v.Clock.Starved() }

func (v view) BoxesInSite() int { return max(1, len(v.Catalog.Roster().In(v.self.Site))) }

func (v view) Contact(box roster.Box) machine.Contact {
	link := v.Net.Link(box)
	return machine.Contact{
		Heard:     v.machineTime(link.Heard),
		Suspect:   link.Suspect,
		MayAnswer: (link.Warm || link.Shared) && link.Ignored.IsZero(),
		Slow:      link.Slow,
		Service:   link.Service,
	}
}

func (v view) Arriving(box roster.Box) time.Duration { return v.machineTime(v.Net.Arriving(box)) }

// machineTime is a moment as the machine counts it. The zero time is zero.
func (f *Fetcher) machineTime(t time.Time) time.Duration { return max(0, t.Sub(f.born)) }

// Sources has the site's floor holders first, then any Feeder, then its leads. A site with a floor copy needs neither.
func (v view) Sources(rec object.Record, chunk int) []machine.Source {
	if trustedHolder, ok := v.Locator.Rescuer(rec); ok { // or each chunk would have to find out again
		return v.describe(nil, []roster.Box{trustedHolder}, machine.Holder)
	}
	sources := v.describe(make([]machine.Source, 0, 8), v.Locator.Holders(rec), machine.Holder)
	sources = v.withFeeder(sources, &rec)
	for _, m := range v.Scent.Leads(rec.Name, rec.PieceOf(chunk).Index) {
		sources = v.describe(sources, []roster.Box{m.Box}, machine.Lead)
	}
	return v.describe(sources, v.Scent.Nearby(rec, chunk), machine.Holder)
}

// describe appends boxes to sources, but for this one and any that are not enrolled.
func (f *Fetcher) describe(sources []machine.Source, boxes []roster.Box, role machine.Role) []machine.Source {
	members := f.Catalog.Roster()
	insideSite, _ := f.Net.RTT(f.self.Site)
	for _, box := range boxes {
		m, ok := members.Lookup(box)
		if !ok || box == f.self.Box {
			continue
		}
		s := machine.Source{Box: box, Site: m.Site, Role: role, Mate: m.Site == f.self.Site}
		s.RTT, ok = f.Net.RTT(m.Site)
		if !ok && !s.Mate {
			s.RTT = peer.UnmeasuredRTT
		}
		link := f.Net.Link(box)
		s.RTT += link.Detour
		if !link.Warm && link.Shared {
			s.RTT += insideSite // at least one relay, at one end or the other
		}
		if !link.Warm && !link.Shared {
			s.Setup = handshakeTrips * s.RTT
			if m.Hidden() && !s.Mate {
				s.Setup *= 2 // its home is dialled first
			}
		}
		sources = append(sources, s)
	}
	return sources
}

// wantLocked has a waiter wait for a chunk, and for the ChunkHashes too if the box lacks them.
func (f *Fetcher) wantLocked(w machine.Want, hashes object.ChunkHashes, now time.Duration) {
	if hashes == nil && w.Chunk != machine.ChunkHashes {
		first := w
		first.Chunk = machine.ChunkHashes
		first.Near = w.Chunk
		first.Priority = machine.Start
		f.machine.Want(first, nil, now)
	}
	f.machine.Want(w, hashes, now)
}

// Uplink gives the uplink's speed in bytes a second, and whether anything is waiting for room on it.
func (f *Fetcher) Uplink() (speed float64, busy bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.machine.Speed(), f.machine.Busy()
}

func (f *Fetcher) speed() float64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.machine.Speed()
}

// Backlog is about how long the uplink may keep a read that began at some time.
func (f *Fetcher) Backlog(began time.Time) time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.machine.Backlog(f.machineTime(began), time.Since(f.born))
}

// Queued reports whether the answer to a question, which was put to a box in another site, seems only to be waiting behind this site's chunks.
func (f *Fetcher) Queued(box roster.Box, asked time.Time) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.machine.Queued(box, f.machineTime(asked), time.Since(f.born))
}

// Stats reports the counts.
func (f *Fetcher) Stats() machine.Stats {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.machine.Stats
}
