// Package moved lets trusted boxes, or the boxes of one site, find each other after they have changed their addresses together.
//
// Only the ledger can record a new address, and voters that can't reach each other can elect no leader to record it.
// Nor can a site that is cut off. So a box that is not where the roster says tells some boxes that it can reach, and they tell it of any others
// that have done so. These are only hints, to be dialled besides the roster's address: the handshake shows who is there.
package moved

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/enrol"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// A box that has moved tells hubsPerRound site-mates every roundTime. A trusted one also tells as many trusted boxes, and as many of any kind.
	// All go through the same rounds in turn, so they meet at some box that has stayed, however large the network.
	roundTime    = time.Second
	hubsPerRound = 4
	rounds       = 16
	// hintLife outlasts a few turns through the rounds.
	hintLife = time.Minute
	// maxHints bounds one answer.
	maxHints = 512
)

// A hint is one teller's word on where a box is. They are kept apart, so a liar adds one address, and hides none.
type hint struct {
	addr  string
	heard time.Time
}

// Hints is what one box has heard of others' moves.
type Hints struct {
	net    peer.Network
	addr   func() string
	roster func() *roster.Roster

	mu    sync.Mutex
	byBox map[roster.Box]map[roster.Box]hint // and then by teller
}

// New registers the handler. addr gives the box's present address.
func New(net peer.Network, addr func() string, members func() *roster.Roster) *Hints {
	h := &Hints{net: net, addr: addr, roster: members, byBox: map[roster.Box]map[roster.Box]hint{}}
	wire.Handle(net, peer.KindMoved, func(_ context.Context, from roster.Member, addr string) (map[roster.Box]string, error) {
		if !h.mayHearOf(from) {
			return nil, object.Refuse(object.Forbidden, "outside its site, an ordinary box's move can wait for the ledger")
		}
		h.note(from.Box, from.Box, addr)
		return h.firstHand(), nil
	})
	return h
}

// mayHearOf reports whether this box takes hints of another's moves.
func (h *Hints) mayHearOf(m roster.Member) bool { return m.Trusted || m.Site == h.net.Self().Site }

// Run tells of this box's address for as long as the roster has another, until ctx ends.
func (h *Hints) Run(ctx context.Context) error {
	self := h.net.Self()
	for round := uint64(0); sleep.For(ctx, roundTime); round++ {
		if listed, known := h.roster().Lookup(self.Box); known && listed.Addr != h.addr() {
			h.tell(ctx, round%rounds)
		}
	}
	return nil
}

func (h *Hints) tell(ctx context.Context, round uint64) {
	ctx, cancel := context.WithTimeout(ctx, roundTime)
	defer cancel()
	var wg sync.WaitGroup
	for _, hub := range h.hubs(round) {
		wg.Go(func() {
			moved, _ := wire.Ask[map[roster.Box]string](ctx, h.net, hub.Box, peer.KindMoved, peer.Urgent, h.addr())
			for box, addr := range moved {
				h.note(hub.Box, box, addr)
			}
		})
	}
	wg.Wait()
}

// hubs are the boxes to tell in a round.
func (h *Hints) hubs(round uint64) []roster.Member {
	self := h.net.Self()
	pick := func(among []roster.Member, isLeftOut func(roster.Member) bool) []roster.Member {
		return roster.Pick(slices.DeleteFunc(slices.Clone(among), isLeftOut), round, hubsPerRound)
	}
	isSelf := func(m roster.Member) bool { return m.Box == self.Box }
	mates := pick(h.roster().In(self.Site), isSelf)
	if !self.Trusted {
		return mates
	}
	all := h.roster().Members()
	return slices.Concat(mates, pick(all, isSelf), pick(all, func(m roster.Member) bool { return isSelf(m) || !m.Trusted }))
}

func (h *Hints) note(teller, box roster.Box, addr string) {
	if listed, _ := h.roster().Lookup(box); !h.mayHearOf(listed) || enrol.CheckAddr(addr) != nil {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.byBox[box] == nil {
		h.byBox[box] = map[roster.Box]hint{}
	}
	maps.DeleteFunc(h.byBox[box], func(_ roster.Box, old hint) bool { return time.Since(old.heard) > hintLife })
	h.byBox[box][teller] = hint{addr: addr, heard: time.Now()}
}

// firstHand is what boxes have lately said of themselves. Nothing else is passed on, so a lie goes no further, and a hint dies out.
func (h *Hints) firstHand() map[roster.Box]string {
	h.mu.Lock()
	defer h.mu.Unlock()
	moved := map[roster.Box]string{}
	for box, told := range h.byBox {
		if own := told[box]; time.Since(own.heard) <= hintLife && len(moved) < maxHints {
			moved[box] = own.addr
		}
	}
	return moved
}

// Elsewhere lists the addresses at which a box has lately been said to be.
func (h *Hints) Elsewhere(box roster.Box) []string {
	h.mu.Lock()
	defer h.mu.Unlock()
	var addrs []string
	for _, told := range h.byBox[box] {
		if time.Since(told.heard) <= hintLife && !slices.Contains(addrs, told.addr) {
			addrs = append(addrs, told.addr)
		}
	}
	return addrs
}
