// Package snapshot brings the whole catalogue to a box that the log has left behind.
//
// A trusted box cuts its catalogue into pages, and signs a manifest of their hashes. From then on a page is known by its
// hash alone, so any box can supply it, and none can alter it. Each box asks the one that it follows, which asks its own
// parent for what it lacks, and keeps it for whoever asks next. So a page crosses each link of the tree once, however
// many boxes below want it, and a box that loses its source goes on from another with all that it has.
package snapshot

import (
	"context"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// idleLife is how long pages are kept after their last use. It covers the stragglers after a heal, and a box's restart.
const idleLife = 2 * time.Minute

// Config is what a Service needs.
type Config struct {
	// Dir is the ledger's directory. The pages are kept in a folder of it.
	Dir     string
	Net     peer.Network
	Replica *replica.Replica
	// Sources lists the boxes to ask, best first.
	Sources func() []roster.Box
	// Spares lists more, in random order, which may cost a dial. They are asked only once a source has proved slow.
	Spares func() []roster.Box
	// Receiving is told, as each page arrives, of the position that this box is on its way to.
	Receiving func(object.Version)
	// Unobtainable is told when every source has been tried, and none could give a snapshot.
	Unobtainable func()
	Log          *slog.Logger
}

// A Service fetches snapshots for its own box, and for the boxes that ask it.
type Service struct {
	Config
	spool  *spool
	wanted chan object.Version // a position that no log continues from
	// busy is set while this box wants a snapshot, and target is the position of the one that it is taking.
	busy   atomic.Bool
	target atomic.Uint64
	// lostOwn is the position of a snapshot that this box made before it lost its disk, and has just failed to take. Only Run uses it.
	lostOwn object.Version

	// life ends with Run. Transfers run under it, since each may outlast the caller that began it.
	life    context.Context
	end     context.CancelFunc
	workers sync.WaitGroup

	// lastMade holds the timing of the last snapshot made here. It is taken out while one is made, so it is also a lock.
	lastMade chan makeTiming

	mu        sync.Mutex
	transfers map[questionKey]*transfer
	firsts    map[hash]*transfer // for each page, the one that the others wait for; under the zero hash, the manifest's
	sources   sourceRecord
	pace      pace
}

// New makes a Service, and registers its handler.
func New(c Config) *Service {
	s := &Service{
		Config:    c,
		spool:     newSpool(filepath.Join(c.Dir, "pages")),
		wanted:    make(chan object.Version, 1),
		lastMade:  make(chan makeTiming, 1),
		transfers: map[questionKey]*transfer{},
		firsts:    map[hash]*transfer{},
	}
	s.lastMade <- makeTiming{}
	s.resetPace()
	s.life, s.end = context.WithCancel(context.Background())
	wire.Handle(c.Net, peer.KindLedgerSnapshot, s.answer)
	return s
}

// Want has a snapshot fetched, unless this box gets past a position by other means first. It never blocks.
func (s *Service) Want(stuck object.Version) {
	select {
	case s.wanted <- stuck:
	default:
	}
}

// Busy reports whether this box is looking for a snapshot, or taking one.
func (s *Service) Busy() bool { return s.busy.Load() }

// Target is the position of the snapshot that this box is taking, or zero.
func (s *Service) Target() object.Version { return object.Version(s.target.Load()) }

// Run fetches what is wanted, and frees what is not, until ctx ends.
func (s *Service) Run(ctx context.Context) {
	defer s.stop()
	cleanup := time.NewTicker(idleLife / 2)
	defer cleanup.Stop()
	var unfinished bool // the pages so far are kept through a cut of any length
	var stuck object.Version
	for {
		select {
		case stuck = <-s.wanted:
			s.catchUp(ctx, stuck)
			unfinished = true
		case <-cleanup.C:
			unfinished = unfinished && s.Replica.Position() == stuck
			if !unfinished {
				s.spool.clearIfUnusedFor(idleLife)
				s.resetPace()
			}
		case <-ctx.Done():
			return
		}
	}
}

func (s *Service) stop() {
	s.mu.Lock()
	s.end() // under the lock, so that no transfer begins afterwards
	s.mu.Unlock()
	s.workers.Wait()
}

// A question asks for a page or, without one, for a manifest.
type question struct {
	Page hash `cbor:"1,keyasint,omitzero"`
	// Maker is that of the page's manifest.
	Maker roster.Box `cbor:"2,keyasint,omitempty"`
	// After is a position that the manifest must lie beyond.
	After object.Version `cbor:"3,keyasint,omitempty"`
	// Via lists the boxes that wait for the answer, none of whom can therefore give it.
	Via []roster.Box `cbor:"4,keyasint,omitempty"`
}

func (q question) forManifest() bool { return q.Page == hash{} }

type answer struct {
	Manifest manifest `cbor:"1,keyasint,omitzero"`
	Page     []byte   `cbor:"2,keyasint,omitempty"`
	// Pending means that it is on its way to the box that was asked, which is worth asking again.
	Pending bool `cbor:"3,keyasint,omitempty"`
}

// answer gives what this box has, or can get within holdTime.
func (s *Service) answer(ctx context.Context, from roster.Member, q question) (answer, error) {
	if len(q.Via) >= maxHops {
		return answer{}, object.Refuse(object.NotNow, "a question about a snapshot has passed through %d boxes", len(q.Via))
	}
	if q.forManifest() && !s.expectsBeyond(q.After) {
		return answer{}, object.Refuse(object.NotNow, "%s knows of no snapshot beyond %d", s.Net.Self().Box, q.After)
	}
	q.Via = append(slices.Clip(q.Via), from.Box)
	t := s.begin(q)
	hold := time.NewTimer(holdTime)
	defer hold.Stop()
	select {
	case <-t.done:
		return answer{Manifest: t.result.Manifest.asSent(), Page: t.result.Page, Pending: t.result.Pending}, t.err
	case <-hold.C:
		return answer{Pending: true}, nil
	case <-ctx.Done():
		return answer{}, ctx.Err()
	}
}

// expectsBeyond reports whether this box has reason to think that a snapshot beyond a position can be had. Everyone
// who wants a manifest shares one transfer, so a stolen box could otherwise keep them all waiting on questions that must fail.
func (s *Service) expectsBeyond(position object.Version) bool {
	own := s.Replica.Position()
	if position < max(own, s.Target()) {
		return true
	}
	return position == own && !s.Replica.Lease.Within(replica.LeaseTime) // it may need the same snapshot
}
