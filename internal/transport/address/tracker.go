// Package address keeps the roster right about where a box is. It finds the box's own address (finder.go), learns whether other
// sites can dial that (verdict.go), keeps two NAT relays if they can't (homes.go), and tells the ledger what has changed (listing.go).
//
// On a routed network it sends nothing: the boxes that dial this one anyway are all the proof that it needs.
package address

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// roundTime is how often the host's address is read, and a hidden box's NAT relays are looked to.
	roundTime = 2 * time.Second
	// settleTime bounds Settle, which a box that can't reach the ledger must get through too.
	settleTime = 10 * time.Second
	settlePoll = 20 * time.Millisecond
)

// Network is the mesh.
type Network interface {
	peer.Network
	// DialledFrom counts the other sites, up to two, whose boxes have dialled this one since a time.
	DialledFrom(since time.Time) int
	// Hide says whether this box is hidden, and which NAT relays to stay connected to.
	Hide(hidden bool, natRelays []roster.Box)
	// Moved says that this box's address has changed.
	Moved()
}

// A Register keeps the roster. The ledger is one.
type Register interface {
	Roster() *roster.Roster
	// Listable reports whether the roster is current and can be changed, and whether it can hold a Reach yet.
	Listable() (current, reach bool)
	// Relist changes this box's entry.
	Relist(ctx context.Context, addr string, reach roster.PackedReach) error
}

// Config is what a Tracker needs.
type Config struct {
	Net      Network
	Register Register
	// Find is a Finder's, and Place is what it last gave.
	Find  func(peers []string) Place
	Place Place
	// Seeds stand in for the roster while that is empty.
	Seeds []roster.Member
	Log   *slog.Logger
}

// A Status is what a box knows of how it is reached.
type Status struct {
	Place
	// Undialable is whether other sites can't dial Addr. An ordinary box is then hidden, and NAT relays are those that it is connected to.
	Undialable bool
	NATRelays  []roster.Box

	reach roster.Reach // as the roster should have it
	// judged is whether there has been an attempt at a verdict on this Place.
	judged bool
}

// InSite is the host and port by which the box is known in its own site.
func (s Status) InSite() string { return cmp.Or(s.Local, s.Addr) }

// A Tracker follows one box's whereabouts.
type Tracker struct {
	Config
	self   roster.Member
	status atomic.Pointer[Status]
	// wake starts a round, and relist a look at the roster's entry.
	wake, relist chan struct{}
	// awaited is set once something waits for the first verdict.
	awaited atomic.Bool

	// Only Run's goroutine uses the rest.
	verdict   verdict
	natRelays natRelays
	peers     []string
	peersOf   *roster.Roster
}

// NewTracker makes a Tracker. Run it.
func NewTracker(cfg Config) *Tracker {
	t := &Tracker{Config: cfg, self: cfg.Net.Self(), wake: make(chan struct{}, 1), relist: make(chan struct{}, 1)}
	t.status.Store(&Status{Place: cfg.Place})
	t.verdict.doubt(time.Now(), unpromptedProofTime)
	t.natRelays.visits = map[roster.Box]visit{}
	return t
}

// Status is cheap.
func (t *Tracker) Status() Status { return *t.status.Load() }

// Run goes on until ctx ends.
func (t *Tracker) Run(ctx context.Context) error {
	var lister sync.WaitGroup
	defer lister.Wait()
	lister.Go(func() { t.keepListed(ctx) })
	for ctx.Err() == nil {
		t.round(ctx)
		if t.awaited.Load() && t.verdict.tried {
			sleep.Tick(ctx, roundTime)
		} else {
			sleep.OrWake(ctx, roundTime/4, t.wake)
		}
	}
	return nil
}

func (t *Tracker) round(ctx context.Context) {
	members := t.Register.Roster()
	listed, _ := members.Lookup(t.self.Box)
	if place := t.Find(t.routePeers(members)); place != t.Place {
		t.Log.Info("this box's address has changed", "from", cmp.Or(t.Place.Local, t.Place.Addr), "to", cmp.Or(place.Local, place.Addr))
		t.Place = place
		t.moved()
	}
	if !t.verdict.reached { // what the last run found still stands
		was := listed.Reach.Unpack()
		t.verdict.undialable = was.Hidden
		t.natRelays.chosen = was.NATRelays
		t.natRelays.chosenMs = was.NATRelayMs
		t.natRelays.seenAt = cmp.Or(t.natRelays.seenAt, was.Observed)
	}
	t.publish()
	if listed.Addr == t.Place.Addr {
		t.judge(ctx, members)
	}
	t.tendNATRelays(ctx)
	t.verdict.tried = t.verdict.tried || t.verdict.asked || t.isHidden() // to be hidden works, even if it is needless
	t.publish()
}

// moved follows a change in the host's address, or in the one that others see.
func (t *Tracker) moved() {
	t.Net.Moved()
	t.verdict.doubt(time.Now(), 0)
}

func (t *Tracker) isHidden() bool { return t.verdict.undialable && !t.self.Trusted }

func (t *Tracker) publish() {
	s := Status{Place: t.Place, Undialable: t.verdict.undialable, judged: t.verdict.tried, reach: roster.Reach{Local: t.Place.Local}}
	if t.isHidden() {
		s.NATRelays = t.natRelays.connected
		s.reach.Hidden = true
		s.reach.NATRelays = t.natRelays.chosen
		s.reach.NATRelayMs = t.natRelays.chosenMs
		s.reach.Observed = t.natRelays.seenAt
	}
	t.status.Store(&s)
	signal(t.relist)
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (t *Tracker) routePeers(members *roster.Roster) []string {
	if members != t.peersOf {
		t.peersOf = members
		t.peers = RoutePeers(t.self, members.Members(), t.Seeds)
	}
	return t.peers
}

// Settle returns once the roster says how to reach this box, or that has had its time. Call it when the box's connections are open.
func (t *Tracker) Settle(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, settleTime)
	defer cancel()
	t.awaited.Store(true)
	signal(t.wake)
	for !t.isSettled() && sleep.For(ctx, settlePoll) {
	}
}

func (t *Tracker) isSettled() bool {
	if current, takesReach := t.Register.Listable(); !current || !takesReach {
		return true
	}
	s := t.Status()
	listed, _ := t.Register.Roster().Lookup(t.self.Box)
	return s.judged && listingOf(listed).leadsTo(s.listing())
}
