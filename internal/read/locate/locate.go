// Package locate says whether any copy of a version's bytes is in reach.
//
// Nobody searches the network. There are four ways to know of a copy: this site's leads, the neighbours' gossip, the holders
// that the ledger names, and the successors that those point to. A search asks them all at once, at any size of network.
// If that is in vain a read asks the rest of its site, where a box may have stood in for a lead, or kept a second copy, and the trusted holders.
// If no holder answers, it works out who would have stood in for them.
// Before it settles for an older version, it also asks a few sites nearby.
package locate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/version"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/liveness"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// evidenceSlack lets a search use the result of one that began up to this much earlier, so that they share the work.
const evidenceSlack = time.Second

const (
	// signLife is how long a fault may go unnoticed, and so break a transfer off. It is within the time in which a version must be visible.
	signLife = version.VisibleIn - 2*time.Second
	// maxVouched versions are remembered. For any other a read asks again.
	maxVouched = 4096 + object.MaxParts
	maxRescues = 4096
)

// ErrUnreachable means that no copy is in reach. It is never caused by a copy that is merely slow.
var ErrUnreachable = errors.New("no copy can be reached from this box")

var errCalledOff = object.Refuse(object.NotNow, "the search was called off")

var errBusy = object.Refuse(object.NotNow, "the boxes that have it are too busy; try again")

// A Catalog is what locating needs of the ledger.
type Catalog interface {
	Roster() *roster.Roster
	Position() object.Version
	Lookup(object.Version) (object.Record, bool)
	Await(context.Context, object.Version) error
	// FloorHolders lists the boxes that are believed to have a version's floor copies now. It sends nothing.
	FloorHolders(object.Record) []roster.Box
}

// Config is a Locator's parts.
type Config struct {
	Net      peer.Network
	Liveness *liveness.Detector
	Catalog  Catalog
	// Has reports whether this box has a chunk.
	Has func(rec object.Record, chunk int) bool
	// OnFloor, if set, reports whether it has a floor copy, and so every chunk.
	OnFloor func(rec object.Record) bool
	// Kept, if set, has the trusted holders asked when all else fails. It reports whether this box has a kept copy.
	Kept func(object.Record) bool
	// Copysets, if set, has stand-ins worked out and asked when no holder answers.
	Copysets Copysets
	// Nearby lists other sites' demand copies of a chunk, as gossip has told of them.
	Nearby func(rec object.Record, chunk int) []roster.Box
	// Leads lists, in order, this site's boxes that would keep a piece.
	Leads func(name object.Name, piece int) []roster.Member
	// Queued reports whether the answer to a question, put to a box in another site, seems to be waiting behind this site's own chunks.
	Queued func(box roster.Box, asked time.Time) bool
	// Backlog, if set, is about how long the uplink may keep what was asked for at some time.
	Backlog func(asked time.Time) time.Duration
}

// A Locator finds copies for one box.
type Locator struct {
	Config
	self     roster.Member
	born     time.Time // before any evidence
	granted  grant
	searches singleflight.Group
	renewals singleflight.Group
	// vouched has when a floor holder last said that it had a version, or a FindAll found all of it.
	vouched *lru.Cache[object.Version, time.Time]
	canvass allowance
	fill    fillCache
	sweeps  sweeps
	// rescues has the trusted holders that were lately turned to.
	rescues *lru.Cache[object.Version, rescue]
}

// New makes a Locator, and has it answer other boxes.
func New(cfg Config) *Locator {
	l := &Locator{Config: cfg, self: cfg.Net.Self(), born: time.Now().Add(-time.Hour)}
	l.vouched, _ = lru.New[object.Version, time.Time](maxVouched) // fails only for a size below one
	l.rescues, _ = lru.New[object.Version, rescue](maxRescues)
	cfg.Net.Handle(peer.KindHave, l.serve)
	return l
}

// Holders lists the boxes that should have a version's floor copies. It sends nothing. Do not modify the list.
func (l *Locator) Holders(rec object.Record) []roster.Box { return l.Catalog.FloorHolders(rec) }

// AllHoldersSuspect reports whether every floor holder is a suspect.
func (l *Locator) AllHoldersSuspect(rec object.Record) bool {
	return !slices.ContainsFunc(l.Holders(rec), l.InGoodStanding)
}

// LatelyInReach reports whether there has been a sign of a version's floor copies within signLife. To be no suspect is no sign, since nobody
// watches a box that it has no business with. One holder's word that it has the copy is, and so is anything from two, of which one may have lost its disk.
func (l *Locator) LatelyInReach(rec object.Record) bool {
	if at, ok := l.vouched.Get(rec.Version); ok && time.Since(at) < signLife {
		return true
	}
	heard := 0
	for _, box := range l.Holders(rec) {
		if link := l.Net.Link(box); !link.Suspect && time.Since(link.Heard) < signLife {
			heard++
		}
	}
	return heard >= 2
}

// HoldersInTouch counts the other boxes that a record names as its holders, and that are no suspects, or only short of CPU.
func (l *Locator) HoldersInTouch(rec object.Record) (count int) {
	for _, box := range rec.Holders {
		if link := l.Net.Link(box); box != l.self.Box && (!link.Suspect || link.Stalling) {
			count++
		}
	}
	return count
}

// InGoodStanding reports whether a box is no suspect.
func (l *Locator) InGoodStanding(box roster.Box) bool { return !l.Net.Link(box).Suspect }

// Alone reports whether this box has site-mates, and suspects them all. The fault may then be its own.
func (l *Locator) Alone() bool {
	site := l.Catalog.Roster().In(l.self.Site)
	return len(site) > 1 && !slices.ContainsFunc(site, func(m roster.Member) bool {
		return m.Box != l.self.Box && l.InGoodStanding(m.Box)
	})
}

// OnBox reports whether this box has all of a span.
func (l *Locator) OnBox(rec object.Record, span object.Span) bool {
	run := Want{Record: rec, Span: span}.chunks()
	if run.End-run.First > 1 && l.OnFloor != nil && l.OnFloor(rec) {
		return true
	}
	for chunk := run.First; chunk < run.End; chunk++ {
		if !l.Has(rec, chunk) {
			return false
		}
	}
	return true
}

// InSite reports whether all of a span can be had without the uplink. It moves no bytes, and waits for no suspect.
func (l *Locator) InSite(ctx context.Context, rec object.Record, span object.Span) bool {
	s := l.newSearch(ctx, []Want{{Record: rec, Span: span}}, inSite, time.Now())
	defer s.cancel()
	s.askAllKnown()
	s.wait(l.Liveness.Patience() / 4) // a site-mate that is slower than this is no better than the uplink
	return s.found(0)
}

// Find returns boxes that say now that they have a want's bytes: each of them all, or else those with parts
// that a fetch might miss. It fails with an *Unreachable if no copy is in reach, and otherwise with a refusal.
func (l *Locator) Find(ctx context.Context, w Want) ([]roster.Box, error) {
	found, err := l.Search(ctx, []Want{w}, likely, l.Liveness.Ago(version.EvidenceLife))
	switch {
	case err != nil || found.InReach:
		return slices.Clone(found.Boxes), err
	case found.Busy:
		return nil, errBusy
	}
	return nil, &Unreachable{Silent: found.Silent}
}

// An Unreachable is ErrUnreachable, with the boxes that might have had a copy and did not answer.
type Unreachable struct{ Silent []roster.Box }

func (u *Unreachable) Error() string { return ErrUnreachable.Error() }
func (u *Unreachable) Unwrap() error { return ErrUnreachable }

// A Want is some of a version's bytes.
type Want struct {
	Record object.Record
	Span   object.Span
	// Also are boxes that the caller has been told have them.
	Also []roster.Box
	// Late is set if those have just said so, to a read that has no time left to try any others first.
	Late bool
	// Failed are boxes that should have sent them, and did not. If there are any, a trusted holder's word goes before the floor's.
	Failed []roster.Box
	// AtHand, if set, is called by a fetch of them once all are on this box. It must not block.
	AtHand func()
}

// A Finding is the result of a Search.
type Finding struct {
	// InReach is whether any of the wants is. Index is then the first that is, and Boxes have it.
	InReach bool
	Index   int
	Boxes   []roster.Box
	// Busy is whether a floor holder of an earlier one in the list was too busy to say. BusyIndex is then the first such.
	Busy      bool
	BusyIndex int
	// MateBusy is whether a site-mate was too busy to say what it has.
	MateBusy bool
	// Erased is the position of a box that says that an earlier one has been erased, or zero.
	Erased object.Version
	// Silent are the boxes that are out of reach.
	Silent []roster.Box
}

// A Scope is which boxes a search may ask.
type Scope int

const (
	Anywhere  Scope = iota // those that there is reason to ask, and then the rest of this site, and the nearest others
	likely                 // only the former, and slow site-mates: a read that fails is asked for by several fetches, and makes just one wider search
	Connected              // this site's, and those that have a connection open, but no suspect
	inSite                 // this site's, but no suspect
)

// Search finds the first of some wants that is in reach. It takes a box to be out of reach only if that has ignored
// a question put after since. Searches for the same things are merged, and outlive their callers, so that
// impatient clients still gather evidence for those who come next.
func (l *Locator) Search(ctx context.Context, wants []Want, scope Scope, since time.Time) (Finding, error) {
	runs := make(question, len(wants))
	for i := range wants {
		runs[i] = wants[i].chunks()
	}
	// To join a search with older evidence would mean making another after it, and a read has time for only one.
	key := fmt.Sprint(scope, wants[0].Also, wants[0].Failed, int64(since.Sub(l.born)/evidenceSlack), string(wire.Encode(runs)))
	search := func() (any, error) {
		s := l.newSearch(context.Background(), wants, scope, since)
		defer s.cancel()
		s.askFloorThenTrustedHolders()
		s.askStandIns()
		s.askRestOfSite()
		if scope != likely {
			s.askNeighbours()
		}
		s.wait(0)
		s.sweepOn()
		return s.finding(), nil
	}
	select {
	case result := <-l.searches.DoChan(key, search):
		return result.Val.(Finding), nil
	case <-ctx.Done():
		return Finding{}, errCalledOff
	}
}
