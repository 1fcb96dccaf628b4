// Package locate says who has a version's bytes, and whether any of them is in reach.
package locate

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/admission"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// movedVersions is how many versions' new holders are remembered. The rest cost a detour.
	movedVersions = 4096
	silenceUrgent = time.Second
	locateWait    = 900 * time.Millisecond
	recheck       = 100 * time.Millisecond
	farthest      = 100 * time.Millisecond
)

// ErrUnreachable means that no copy is in reach. It is never caused by a copy that is merely slow.
var ErrUnreachable = errors.New("no copy can be reached from this box")

// A Catalog is what locating needs of the ledger.
type Catalog interface {
	Roster() *roster.Roster
	Lookup(object.Version) (object.Record, bool)
	Await(context.Context, object.Version) error
}

// Custody knows where floor copies have gone since they were published.
type Custody interface {
	// Holders is what this box knows without asking.
	Holders(object.Version) []roster.Box
	Locate(context.Context, object.Record) []roster.Box
}

// Config is a Locator's parts.
type Config struct {
	Net     peer.Network
	Catalog Catalog
	// Custody may be set after New, but before the network runs.
	Custody Custody
	// Has reports whether this box has a chunk.
	Has func(rec object.Record, chunk int) bool
	// Nearby lists other sites' demand copies of a chunk, as gossip has told of them.
	Nearby func(rec object.Record, chunk int) []roster.Box
	// Leads lists, in order, this site's boxes that would keep a piece.
	Leads func(name object.Name, piece int) []roster.Member

	Strain *admission.Gauge
	// Choke, if set, is how long answers may queue on the uplink.
	Choke func() time.Duration
}

// A Locator finds copies for one box.
type Locator struct {
	Config
	self roster.Member
	// moved has the floor holders of versions whose records' hints have proved out of date.
	moved *lru.Cache[object.Version, []roster.Box]
	// located has when the registrars were last asked about a version in vain.
	located *lru.Cache[object.Version, time.Time]
	// searched is the same for searches, and searching holds a token for each that is under way.
	searched  *lru.Cache[object.Version, time.Time]
	searches  singleflight.Group
	searching chan struct{}

	silent sync.Map // roster.Box to the time.Time of the question that it left unanswered; bounded by the roster
	// renewing has the silent boxes that are being asked again, with no read waiting for the answer.
	renewing sync.Map
	// untried is like silent, for a box that a search had no way to ask. Only searches hold that against it.
	untried     sync.Map
	lastUntried atomic.Pointer[time.Time]
}

// New makes a Locator, and has it answer other boxes.
func New(cfg Config) *Locator {
	if cfg.Choke == nil {
		cfg.Choke = func() time.Duration { return 0 }
	}
	f := &Locator{Config: cfg, self: cfg.Net.Self(), searching: make(chan struct{}, maxSearches)}
	// These fail only for a size that is not positive.
	f.moved, _ = lru.New[object.Version, []roster.Box](movedVersions)
	f.located, _ = lru.New[object.Version, time.Time](movedVersions)
	f.searched, _ = lru.New[object.Version, time.Time](movedVersions)
	cfg.Net.Handle(peer.KindHave, f.serveHave)
	return f
}

// Holders is this box's best guess at who has a version's floor copies. It sends nothing. Do not modify the list.
func (f *Locator) Holders(rec object.Record) []roster.Box {
	if boxes, ok := f.moved.Peek(rec.Version); ok && len(boxes) > 0 {
		return boxes
	}
	return rec.Holders
}

// Moved notes that from, which may be "", lacks a version, and that to are said to have its floor copies.
func (f *Locator) Moved(rec object.Record, from roster.Box, to []roster.Box) {
	if holders := f.Holders(rec); slices.Contains(holders, from) || from == "" && len(to) > 0 {
		f.noteHolders(rec, slices.DeleteFunc(slices.Concat(to, holders), func(b roster.Box) bool { return b == from }))
	}
}

// Find returns boxes that say now that they have a span's bytes. It fails with ErrUnreachable if no copy is in reach.
func (f *Locator) Find(ctx context.Context, rec object.Record, span object.Span) ([]roster.Box, error) {
	if box := f.knownHas(ctx, rec, span); box != "" {
		return []roster.Box{box}, nil
	} else if boxes := f.Search(ctx, rec); boxes != nil {
		return boxes, nil
	} else if err := ctx.Err(); err != nil {
		return nil, err
	}
	return nil, ErrUnreachable
}
