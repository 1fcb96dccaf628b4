// Package fetch gets the chunks that this box lacks, and hands chunks to boxes that lack them.
//
// A miss takes one or two hops. It goes to the site-mate that leads the piece, so that a chunk crosses the uplink once
// however many boxes want it, and the lead goes to the copy that should answer soonest. Each hop is one request,
// answered by a stream of chunks. Package machine decides whom to ask, and when, and verifies what comes.
// This package feeds it events and carries out its effects, on whichever goroutine brought the event: see steps.go.
package fetch

import (
	"context"
	"sync"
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
	"harborline.example/tidewater/internal/transport/liveness"
	"harborline.example/tidewater/internal/transport/peer"
)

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

	stripes [stripeCount]stripe
	batches sync.Pool

	// mu is the machine's lock. A miss takes it only if it crosses the uplink, or is late.
	mu      barge.Mutex
	machine *machine.Machine
	alarm   alarm
}

// New makes a Fetcher, and has it answer other boxes.
func New(cfg Config) *Fetcher {
	f := &Fetcher{Config: cfg, self: cfg.Net.Self(), born: time.Now().Add(-time.Nanosecond)}
	f.crowd = newCrowd(f.speed)
	f.life, f.stop = context.WithCancel(context.Background())
	f.machine = machine.New(view{f}, &f.mu)
	f.alarm.Ring = f.tick
	f.batches.New = func() any { return &batch{f: f, step: f.machine.NewStep()} }
	cfg.Net.Handle(peer.KindAskChunks, f.serve)
	cfg.Net.HandleInline(peer.KindCallOff, f.calledOff)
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

// now is the time as the machine counts it.
func (f *Fetcher) now() time.Duration { return time.Since(f.born) }

// machineTime is a moment as the machine counts it. The zero time is zero.
func (f *Fetcher) machineTime(t time.Time) time.Duration { return max(0, t.Sub(f.born)) }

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
	return f.machine.Backlog(f.machineTime(began), f.now())
}

// Queued reports whether the answer to a question, which was put to a box in another site, seems only to be waiting behind this site's chunks.
func (f *Fetcher) Queued(box roster.Box, asked time.Time) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.machine.Queued(box, f.machineTime(asked), f.now())
}

// Save is Cache.Save for a version of which a reader has just been given a span. A chunk is offered to the cache before it goes to its reader.
func (f *Fetcher) Save(rec object.Record, _ object.Span) (saved <-chan struct{}) {
	return f.Cache.Save(rec.Version)
}

// Stats reports the counts.
func (f *Fetcher) Stats() machine.Stats { return f.machine.Stats() }
