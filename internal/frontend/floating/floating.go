// Package floating keeps each of a site's floating addresses on one ready box, so that a browser outlives the box that it was sent to.
//
// Site-mates' answers decide which box should have an address, with no word from the ledger. The local network decides when it
// may: a box takes no address for which another machine answers. And the kernel has an address only on a short lease,
// so a box that is killed or hangs gives it up too.
package floating

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// askEvery is how often a box asks the one before it, and reviews its share.
	askEvery = 250 * time.Millisecond
	// silentAfter is how long a site-mate's word holds. Doubting it wrongly costs only a probe, which that box's kernel answers.
	silentAfter = time.Second
	// idleEvery is how often a box whose site has no floating address looks for one.
	idleEvery = time.Second
)

// A Link is the box's place on its site's local network.
type Link interface {
	// Check says, of each address that the box could not hold now, why not.
	Check([]netip.Addr) map[netip.Addr]error
	// IsAnswered asks whether another machine has an address. It may take a quarter of a second.
	IsAnswered(netip.Addr) (bool, error)
	// Hold has the kernel keep an address for so long from now.
	Hold(netip.Addr, time.Duration) error
	// Announce tells the neighbours that an address is here.
	Announce(netip.Addr) error
	// Prompt has riders find out that their connections to an address that has moved have died.
	Prompt(Connections) error
	// Release ends a Hold early.
	Release(netip.Addr) error
}

// Config is what a Holder is made of.
type Config struct {
	Net    peer.Network
	Roster func() *roster.Roster
	Ready  func() bool
	// Connections lists those that riders have to this box, at an address.
	Connections func(netip.Addr) []Connections
	Link        Link
	Log         *slog.Logger
}

// A Holder is one box's part in holding its site's floating addresses.
type Holder struct {
	cfg Config
	// working counts the questions and the tenancies.
	working sync.WaitGroup

	mu sync.Mutex
	// able is the addresses that this box could hold, and unable says why not the others, while it is ready.
	able      []netip.Addr
	unable    map[netip.Addr]error
	mates     map[roster.Box]*mate
	tenancies map[netip.Addr]*tenancy
	// watchers has when each site-mate last asked this box, and lists what site-mates have said of their riders.
	watchers map[roster.Box]time.Time
	lists    map[listKey]list
}

// A mate is what a watched box last said.
type mate struct {
	able []netip.Addr
	// asked is when the question was put to which that was the answer.
	asked    time.Time
	isAsking bool
}

// New makes a Holder, and has it answer site-mates.
func New(cfg Config) *Holder {
	h := &Holder{cfg: cfg, mates: map[roster.Box]*mate{}, tenancies: map[netip.Addr]*tenancy{}, watchers: map[roster.Box]time.Time{}, lists: map[listKey]list{}}
	wire.Handle(cfg.Net, peer.KindFloatingRiders, h.hearList)
	wire.Handle(cfg.Net, peer.KindFloating, func(_ context.Context, from roster.Member, _ struct{}) ([]netip.Addr, error) {
		h.mu.Lock()
		defer h.mu.Unlock()
		if from.Site == cfg.Net.Self().Site {
			h.watchers[from.Box] = time.Now()
		}
		return h.able, nil
	})
	return h
}

// Held lists the addresses that the box has now, in order.
func (h *Holder) Held() (held []netip.Addr) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for address, t := range h.tenancies {
		if t.isHeld() {
			held = append(held, address)
		}
	}
	slices.SortFunc(held, netip.Addr.Compare)
	return held
}

// Fault says what keeps the box from its part, or is empty.
func (h *Holder) Fault() string {
	h.mu.Lock()
	defer h.mu.Unlock()
	faults := map[netip.Addr]error{}
	for address, t := range h.tenancies {
		if err := t.lastingFault(); err != nil {
			faults[address] = err
		}
	}
	maps.Copy(faults, h.unable)
	if len(faults) == 0 {
		return ""
	}
	first := slices.MinFunc(slices.Collect(maps.Keys(faults)), netip.Addr.Compare)
	return fmt.Sprintf("%v: %v", first, faults[first])
}

// Run holds the box's share until ctx ends, and then leaves it to lapse.
func (h *Holder) Run(ctx context.Context) error {
	defer h.working.Wait()
	defer h.setAble(nil, nil)
	var last share
	for pause := askEvery; sleep.Tick(ctx, pause); {
		members := h.cfg.Roster()
		site := h.cfg.Net.Self().Site
		r := ring{boxes: members.In(site), addresses: members.Venue(site).Floats}
		h.reviewAbility(r.addresses)
		last = h.reviewShare(ctx, r, last)
		pause = askEvery
		if len(r.addresses) == 0 {
			pause = idleEvery
		}
	}
	return nil
}

func (h *Holder) reviewAbility(addresses []netip.Addr) {
	if len(addresses) == 0 || !h.cfg.Ready() {
		h.setAble(nil, nil)
		return
	}
	unable := h.cfg.Link.Check(addresses)
	h.setAble(slices.DeleteFunc(slices.Clone(addresses), func(a netip.Addr) bool { return unable[a] != nil }), unable)
}

func (h *Holder) setAble(able []netip.Addr, unable map[netip.Addr]error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.able = able
	h.unable = unable
}

// reviewShare asks the boxes that are watched, and begins and ends tenancies. One begins only for an address
// that was in the last share too, since a box that has just come to be watched has had no time to answer.
func (h *Holder) reviewShare(ctx context.Context, r ring, last share) share {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := r.shareOf(h.cfg.Net.Self().Box, h.ableTo)
	maps.DeleteFunc(h.mates, func(_ roster.Box, m *mate) bool { return !m.isAsking && time.Since(m.asked) > silentAfter })
	maps.DeleteFunc(h.watchers, func(_ roster.Box, asked time.Time) bool { return time.Since(asked) > silentAfter })
	maps.DeleteFunc(h.lists, func(_ listKey, l list) bool { return time.Since(l.heard) > listLasts })
	for _, box := range now.watched {
		h.ask(ctx, box)
	}
	maps.DeleteFunc(h.tenancies, func(_ netip.Addr, t *tenancy) bool { return t.hasEnded.Load() })
	for address, t := range h.tenancies {
		isHome, isOurs := now.isHome[address]
		t.isHome.Store(isHome)
		if !isOurs {
			t.end()
		}
	}
	for address, isHome := range now.isHome {
		_, wasOurs := last.isHome[address]
		if h.tenancies[address] == nil && (wasOurs || isHome) {
			t := &tenancy{address: address, holder: h, link: h.cfg.Link, log: h.cfg.Log}
			t.released = func() { h.promptOwnRiders(ctx, address) }
			t.isStopping = func() bool { return ctx.Err() != nil }
			var life context.Context
			life, t.end = context.WithCancel(ctx)
			t.isHome.Store(isHome)
			h.tenancies[address] = t
			h.working.Go(func() { t.run(life) })
		}
	}
	return now
}

// ableTo needs h.mu.
func (h *Holder) ableTo(box roster.Box) []netip.Addr {
	if box == h.cfg.Net.Self().Box {
		return h.able
	}
	if m := h.mates[box]; m != nil && time.Since(m.asked) <= silentAfter {
		return m.able
	}
	return nil
}

// ask has one question at a time under way to a box. It needs h.mu.
func (h *Holder) ask(ctx context.Context, box roster.Box) {
	if h.mates[box] == nil {
		h.mates[box] = new(mate)
	}
	m := h.mates[box]
	if m.isAsking {
		return
	}
	m.isAsking = true
	h.working.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, silentAfter)
		defer cancel()
		asked := time.Now()
		able, err := wire.Ask[[]netip.Addr](ctx, h.cfg.Net, box, peer.KindFloating, peer.Urgent, struct{}{})
		h.mu.Lock()
		defer h.mu.Unlock()
		m.isAsking = false
		if err == nil && len(able) <= roster.MaxFloats {
			m.able = able
			m.asked = asked
		}
	})
}
