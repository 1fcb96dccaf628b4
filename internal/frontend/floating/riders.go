package floating

import (
	"context"
	"maps"
	"net/netip"
	"slices"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// A rider that is waiting for an answer sends nothing, and so would not find for minutes that its connection has died.
// Each holder therefore lists its connections to the boxes that may succeed it, and the one that does prompts those riders.

const (
	// listEvery is how new a connection may be, and yet go unprompted.
	listEvery = time.Second
	// listLasts outlasts any takeover. To prompt a connection that has ended does no harm.
	listLasts = 30 * time.Second
	// maxListed is twice the busiest box's connections. It bounds what is kept for each site-mate.
	maxListed = 20_000
)

// Connections are the riders' TCP connections to one port of a floating address.
type Connections struct {
	At     netip.AddrPort   `cbor:"1,keyasint"`
	Riders []netip.AddrPort `cbor:"2,keyasint"`
}

type listKey struct {
	from roster.Box
	at   netip.AddrPort
}

type list struct {
	Connections
	heard time.Time
}

// tellSuccessors lists an address's connections to the boxes that watch this one, which take over if it dies.
func (h *Holder) tellSuccessors(address netip.Addr) {
	h.mu.Lock()
	successors := slices.Collect(maps.Keys(h.watchers))
	h.mu.Unlock()
	for _, c := range h.cfg.Connections(address) {
		if len(c.Riders) == 0 {
			continue
		}
		c.Riders = c.Riders[:min(len(c.Riders), maxListed)]
		body := wire.Encode(c)
		for _, box := range successors {
			h.cfg.Net.Send(box, peer.Message{Kind: peer.KindFloatingRiders, Class: peer.Bulk, Body: body})
		}
	}
}

// promptOwnRiders follows the release of an address. This box does that itself, since the mesh may not reach the next holder just
// after a heal. It goes on until that box must have announced itself. A box that is stopping leaves it to its successor.
func (h *Holder) promptOwnRiders(life context.Context, address netip.Addr) {
	const rounds = 2 + checkEvery/listEvery
	h.tellSuccessors(address)
	own := h.cfg.Connections(address)
	h.working.Go(func() {
		for round := 0; round < int(rounds) && sleep.For(life, listEvery); round++ {
			h.prompt(own)
		}
	})
}

func (h *Holder) prompt(all []Connections) {
	for _, c := range all {
		if len(c.Riders) == 0 {
			continue
		}
		if err := h.cfg.Link.Prompt(c); err != nil {
			h.cfg.Log.Warn("can't prompt the riders of a floating address, who may wait for their own timeouts", "at", c.At, "err", err)
		}
	}
}

func (h *Holder) hearList(_ context.Context, from roster.Member, c Connections) (struct{}, error) {
	const maxListsOfOneBox = 2 * roster.MaxFloats // one for each of the riders' ports
	h.mu.Lock()
	defer h.mu.Unlock()
	if from.Site != h.cfg.Net.Self().Site || !slices.Contains(h.able, c.At.Addr()) {
		return struct{}{}, nil
	}
	key := listKey{from: from.Box, at: c.At}
	delete(h.lists, key)
	room := maxListed
	lists := 0
	for other, l := range h.lists {
		if other.from == from.Box {
			room -= len(l.Riders)
			lists++
		}
	}
	if lists < maxListsOfOneBox {
		c.Riders = slices.Clone(c.Riders[:min(len(c.Riders), room)])
		h.lists[key] = list{Connections: c, heard: time.Now()}
	}
	return struct{}{}, nil
}

// takeLists gives, once, what other boxes have listed for an address.
func (h *Holder) takeLists(address netip.Addr) (taken []Connections) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for key, l := range h.lists {
		if key.at.Addr() == address {
			taken = append(taken, l.Connections)
			delete(h.lists, key)
		}
	}
	return taken
}

// Listed counts the site-mates' connections whose riders this box would prompt, if it took over.
func (h *Holder) Listed() (connections int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, l := range h.lists {
		connections += len(l.Riders)
	}
	return connections
}
