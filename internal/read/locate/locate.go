// Package locate says who has a version's bytes, and whether any of them is in reach.
//
// A search is the same at every size of network. It asks the boxes that are known to have a copy, and the version's
// registrars; then the local registrars of every site; then the other boxes of any site whose local registrars could not speak for it.
// It follows whatever they point to, and stops as soon as it has found the version that is wanted most.
package locate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/version"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/liveness"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// remembered is how many versions' new holders are kept, and how many fruitless sweeps. The rest cost a search.
	remembered = 4096
	// maxPointers bounds a guess at a version's holders, and what one answer can add to a search.
	maxPointers = 8
)

// ErrUnreachable means that no copy is in reach. It is never caused by a copy that is merely slow.
var ErrUnreachable = errors.New("no copy can be reached from this box")

var errBusy = object.Refuse(object.NotNow, "the boxes that have it are too busy; try again")

// A Catalog is what locating needs of the ledger.
type Catalog interface {
	Roster() *roster.Roster
	Position() object.Version
	Lookup(object.Version) (object.Record, bool)
	Await(context.Context, object.Version) error
}

// Custody knows where floor copies have gone since they were published.
type Custody interface {
	// Holders is what this box knows without asking.
	Holders(object.Version) []roster.Box
	// Reminded reports whether this box has run for long enough to know of every copy in a site of which it is a local registrar.
	Reminded() bool
}

// Config is a Locator's parts.
type Config struct {
	Net      peer.Network
	Liveness *liveness.Detector
	Catalog  Catalog
	// Custody may be set after New, but before the network runs.
	Custody Custody
	// Has reports whether this box has a chunk.
	Has func(rec object.Record, chunk int) bool
	// Nearby lists other sites' demand copies of a chunk, as gossip has told of them.
	Nearby func(rec object.Record, chunk int) []roster.Box
	// Leads lists, in order, this site's boxes that would keep a piece.
	Leads func(name object.Name, piece int) []roster.Member
}

// A Locator finds copies for one box.
type Locator struct {
	Config
	self roster.Member
	// moved has the floor holders of versions whose records' hints have proved out of date.
	moved *lru.Cache[object.Version, []roster.Box]
	// absent has when a sweep began that did not find a run of chunks.
	absent   *lru.Cache[chunks, time.Time]
	searches singleflight.Group
	// sweepQuestions counts those that all sweeps together have out.
	sweepQuestions atomic.Int64

	mu       sync.Mutex
	silences map[roster.Box]silence // bounded by the roster
	next     *sweep                 // the one that has not begun, if any
	rested   time.Time              // when it may
}

// New makes a Locator, and has it answer other boxes.
func New(cfg Config) *Locator {
	l := &Locator{Config: cfg, self: cfg.Net.Self(), silences: map[roster.Box]silence{}}
	// These fail only for a size that is not positive.
	l.moved, _ = lru.New[object.Version, []roster.Box](remembered)
	l.absent, _ = lru.New[chunks, time.Time](remembered)
	cfg.Net.Handle(peer.KindHave, l.serve)
	return l
}

// Holders is this box's best guess at who has a version's floor copies. It sends nothing. Do not modify the list.
func (l *Locator) Holders(rec object.Record) []roster.Box {
	if boxes, ok := l.moved.Peek(rec.Version); ok && len(boxes) > 0 {
		return boxes
	}
	return rec.Holders
}

// Moved notes that from, which may be "", lacks a version, and that to are said to have its floor copies.
func (l *Locator) Moved(rec object.Record, from roster.Box, to []roster.Box) {
	holders := l.Holders(rec)
	if !slices.Contains(holders, from) && (from != "" || len(to) == 0) {
		return
	}
	var boxes []roster.Box
	for _, box := range slices.Concat(to, holders) {
		if box != from && !slices.Contains(boxes, box) && len(boxes) < maxPointers {
			boxes = append(boxes, box)
		}
	}
	l.moved.Add(rec.Version, boxes)
}

// Doubtful reports whether every floor holder that this box knows of is a suspect.
func (l *Locator) Doubtful(rec object.Record) bool {
	return !slices.ContainsFunc(l.Holders(rec), func(box roster.Box) bool { return !l.Net.Link(box).Suspect })
}

// OnBox reports whether this box has all of a span.
func (l *Locator) OnBox(rec object.Record, span object.Span) bool {
	run := Want{rec, span}.chunks()
	for chunk := run.First; chunk < run.End; chunk++ {
		if !l.Has(rec, chunk) {
			return false
		}
	}
	return true
}

// InSite reports whether all of a span can be had without the uplink. It moves no bytes, and waits for no suspect.
func (l *Locator) InSite(ctx context.Context, rec object.Record, span object.Span) bool {
	c := l.newSearchState(ctx, []Want{{rec, span}}, time.Now())
	defer c.cancel()
	c.stayInSite = true
	c.ask(l.known(c.wants[0]), 0)
	c.wait(l.hedge())
	return c.found(0)
}

// Find returns boxes that say now that they have a span's bytes: each of them all, or else site-mates that have
// them between them. It fails with ErrUnreachable if no copy is in reach, and otherwise with a refusal.
func (l *Locator) Find(ctx context.Context, rec object.Record, span object.Span) ([]roster.Box, error) {
	found, err := l.Search(ctx, []Want{{rec, span}}, l.Liveness.Ago(version.EvidenceLife))
	switch {
	case err != nil || found.Version != 0:
		return slices.Clone(found.Boxes), err
	case found.Busy:
		return nil, errBusy
	}
	return nil, ErrUnreachable
}

// A Want is some of a version's bytes.
type Want struct {
	Record object.Record
	Span   object.Span
}

// A Finding is the result of a Search.
type Finding struct {
	// Version is the first of those wanted that is in reach, or zero. Boxes have it.
	Version object.Version
	Boxes   []roster.Box
	// Busy is whether a box that may have an earlier one in the list was too busy to say.
	Busy bool
	// Released is the position of a box that says that an earlier one has been released, or zero.
	Released object.Version

	since time.Time
}

// Search finds the first of some wants that is in reach. It takes a box to be out of reach only if that has ignored
// a question put after since. Searches for the same things are merged, and outlive their callers, so that
// impatient clients still gather evidence for those who come next.
func (l *Locator) Search(ctx context.Context, wants []Want, since time.Time) (Finding, error) {
	key := fmt.Sprint(wants[0].chunks(), wants[len(wants)-1].chunks())
	for {
		select {
		case result := <-l.searches.DoChan(key, func() (any, error) { return l.search(wants, since), nil }):
			// One that began earlier will do if it found the best, or if its evidence is nearly as new.
			if found := result.Val.(Finding); found.Version == wants[0].Record.Version || since.Sub(found.since) < evidenceSlack {
				return found, nil
			}
		case <-ctx.Done():
			return Finding{}, object.Refuse(object.NotNow, "the search was called off")
		}
	}
}
