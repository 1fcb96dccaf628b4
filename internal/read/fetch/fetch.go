// Package fetch finds a chunk that this box lacks, and hands chunks to boxes that lack them.
//
// A miss takes two steps. It goes to the site-mate that leads the piece, so that a chunk
// crosses the uplink once however many boxes want it. The lead goes to the copy that it expects
// to answer soonest: one that scent has told of, or a floor copy. At both steps requests for
// one chunk are merged, a late answer is hedged, and nothing is passed on unverified.
package fetch

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/placement/scent"
	"harborline.example/tidewater/internal/read/admission"
	"harborline.example/tidewater/internal/read/cache"
	"harborline.example/tidewater/internal/read/locate"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/liveness"
	"harborline.example/tidewater/internal/transport/pacing"
	"harborline.example/tidewater/internal/transport/peer"
)

// A Catalog is what fetch needs of the ledger.
type Catalog interface {
	scent.Catalog
	Await(context.Context, object.Version) error
}

// Custody knows where floor copies have gone since they were published.
type Custody interface {
	// Holders is what this box knows without asking.
	Holders(object.Version) []roster.Box
	Locate(context.Context, object.Record) []roster.Box
}

// Placement hears of demand, and may keep the chunks that pass through.
type Placement interface {
	Used(rec object.Record, chunk int, use placement.Use)
	// Offer may block on the disk. Readers have been answered by then.
	Offer(rec object.Record, chunk int, data []byte, sums object.Sums, trip placement.Trip)
}

// Config is a Fetcher's parts.
type Config struct {
	Net       peer.Network
	Pacer     *pacing.Pacer
	Catalog   Catalog
	Cache     *cache.Cache
	Scent     *scent.Scent
	Custody   Custody
	Locator   *locate.Locator
	Placement Placement
	Gate      *admission.Gate
	Clock     *liveness.Clock
}

// A Fetcher moves chunks for one box.
type Fetcher struct {
	Config
	self    roster.Member
	flights flights
	crowd   *crowd
	hedges  hedgeBudget
	// Shortcuts that were, or would have been, needless.
	mistakes, freshMistakes mistakes
	// readAhead holds a token for each chunk that a stream has asked for beyond its start.
	readAhead chan struct{}

	probing sync.Map // roster.Box to the channel that closes when its probe ends

	count struct {
		remoteChunks, remoteBytes, mateChunks, hedges, badChunks, failures atomic.Int64
	}
}

// New makes a Fetcher, and has it answer other boxes.
func New(cfg Config) *Fetcher {
	f := &Fetcher{
		Config: cfg, self: cfg.Net.Self(), crowd: newCrowd(),
		flights:   flights{active: map[flightKey]*flight{}},
		readAhead: make(chan struct{}, boxReadAheadChunks),
	}
	f.mistakes.share.Store(firstMistaken * 1e6)
	f.freshMistakes.share.Store(firstMistaken * 1e6)
	cfg.Net.Handle(peer.KindChunk, f.serveChunk)
	return f
}

// A want is one thing to fetch.
type want struct {
	rec   object.Record
	chunk int
	// sums asks for the version's Sums in place of the chunk, from boxes that have the chunk.
	sums  bool
	class peer.Class
	// deep is set for a chunk that lies far into a long read.
	deep bool
	// shortcut is set when this box fetches in its lead's stead; follows, at the lead, names the box that does.
	shortcut bool
	follows  roster.Box
}

func (w want) bytes() int {
	if w.sums {
		return w.rec.Chunks() * object.HashBytes
	}
	return int(w.rec.ChunkSpan(w.chunk).Length)
}

func (w want) forSums() want {
	w.sums, w.class = true, peer.Urgent
	return w
}

func (w want) key(step step) flightKey {
	if w.sums {
		return flightKey{w.rec.Version, -1, step}
	}
	return flightKey{w.rec.Version, w.chunk, step}
}

// use is the demand that a want stands for.
func (w want) use(side placement.Side) placement.Use {
	use := placement.Use{Side: side}
	if w.class == peer.Urgent {
		use.Starts = 1 / float64(min(w.rec.Chunks(), object.PieceChunks))
	}
	return use
}

// A result is a want's verified bytes.
type result struct {
	data   []byte
	sums   object.Sums
	source api.Source
	trip   placement.Trip
}

// local is the want's bytes, if this box has them.
func (f *Fetcher) local(w want, hot bool) ([]byte, bool) {
	if w.sums {
		return f.Cache.Sums(w.rec)
	}
	return f.Cache.Chunk(w.rec, w.chunk, hot)
}

// viaSite joins the fetch of a want through this box's site-mates.
func (f *Fetcher) viaSite(w want) *flight {
	mates := f.mates(w)
	if len(mates) == 0 {
		return f.fromAfar(w)
	}
	lacks := f.siteLacks(w, mates)
	if w.shortcut = lacks && f.shortcutPays(w); w.shortcut {
		mates = []source{{Member: mates[0].Member, flags: askLead | askFollow}}
	}
	return f.fly(w, stepSite, func(h *hunt) { h.sources, h.siteLacked = mates, lacks })
}

// fromAfar joins the fetch of a want by this box itself, from wherever is best.
func (f *Fetcher) fromAfar(w want) *flight {
	return f.fly(w, stepAfar, func(h *hunt) {
		h.consider([]roster.Box{w.follows}, askReferred)
		h.consider(f.Scent.Holders(w.rec, w.chunk), 0)
		h.consider(f.Locator.Holders(w.rec), 0)
	})
}

func (f *Fetcher) fly(w want, step step, plan func(*hunt)) *flight {
	return f.flights.join(w.key(step), w.class, func(ctx context.Context, fl *flight) {
		// Another flight may have stored it since the caller looked.
		if data, ok := f.local(w, false); ok {
			fl.land(result{data: data, source: api.FromBox}, nil)
			return
		}
		h := &hunt{f: f, want: w, step: step, hurry: fl.hurry}
		plan(h)
		got, err := h.run(ctx)
		if err == nil && w.sums {
			f.Cache.NoteSums(w.rec.Version, got.data)
		}
		fl.land(got, err)
		if err == nil && !w.sums && h.siteLacked {
			f.mistakesWith(w.rec).note(got.source == api.FromSite)
		}
		if err == nil && !w.sums && got.source != api.FromBox {
			runtime.Gosched() // the readers go first: making room may take a visit to the disk
			f.Placement.Offer(w.rec, w.chunk, got.data, got.sums, got.trip)
		}
	})
}

// mates lists the site-mates to ask, in order: floor holders, then leads. It is empty if
// this box should fetch for itself.
func (f *Fetcher) mates(w want) []source {
	var mates []source
	members := f.Catalog.Roster()
	for _, box := range f.Locator.Holders(w.rec) {
		if m, ok := members.Lookup(box); ok && m.Site == f.self.Site && box != f.self.Box && !f.Net.Link(box).Suspect {
			mates = append(mates, source{Member: m})
		}
	}
	leads := scent.Leads(f.Net, members, w.rec.Name.LeadKey(w.rec.PieceOf(w.chunk).Index))
	for _, m := range leads[:len(leads)-1] {
		mates = append(mates, source{Member: m, flags: askLead})
	}
	return mates
}

// Leads reports whether this box fetches and keeps a piece for its site.
func (f *Fetcher) Leads(name object.Name, piece int) bool {
	return scent.Lead(f.Net, f.Catalog.Roster(), name.LeadKey(piece)) == f.self.Box
}

// Nearest is the trip that a read of this chunk would take if this box had no demand copy.
func (f *Fetcher) Nearest(rec object.Record, chunk int) placement.Trip {
	members := f.Catalog.Roster()
	t := pacing.Transfer{Bytes: int(rec.PieceSpan(rec.PieceOf(chunk).Index).Length)}
	best := placement.Trip{Delay: farthest, Uplink: true}
	// This is asked for every item of news, so only a box that would be an improvement has its link looked at.
	for _, boxes := range [...][]roster.Box{f.Scent.Holders(rec, chunk), f.Locator.Holders(rec)} {
		for _, box := range boxes {
			m, ok := members.Lookup(box)
			rtt, here := f.Pacer.RTT(m.Site), m.Site == f.self.Site
			switch {
			case !ok || !here && rtt >= best.Delay || f.Net.Link(box).Suspect:
			case here:
				return placement.Trip{Delay: rtt}
			default:
				best.Delay = min(best.Delay, f.Pacer.Unloaded(m.Site, t.Bytes))
			}
		}
	}
	return best
}

// farthest stands for the trip to a copy when none is known, and caps what any trip is said to cost.
const farthest = 100 * time.Millisecond

// Stats counts what a Fetcher has done since it started.
type Stats struct {
	RemoteChunks, RemoteBytes int64 // fetched from other sites
	MateChunks                int64 // fetched from site-mates
	Hedges                    int64 // second requests made because the first was late
	BadChunks                 int64 // answers that failed verification
	Failures                  int64 // chunks that could not be found
}

// Stats reports the counts.
func (f *Fetcher) Stats() Stats {
	c := &f.count
	return Stats{
		c.remoteChunks.Load(), c.remoteBytes.Load(), c.mateChunks.Load(), c.hedges.Load(),
		c.badChunks.Load(), c.failures.Load(),
	}
}
