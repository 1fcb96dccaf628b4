// Package handover lets a rider's session follow its train, by telling the next station which ranges are being read here.
//
// A box tells its site's gateway of each range, and the gateway tells the gateways of the few sites that riders go to.
// There the box that leads the next range fetches it if its reader is likely to come.
// The rules are placement.Trains. This is apart from scent, which tells many sites of everything, a second or two late: by then
// the rider would have asked.
//
// All of it is a hint, and none of it names a client.
package handover

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/budget"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// batchGap is the least time between a box's messages to another. Three hops of it fit in the shortest gap between a player's ranges.
	batchGap = 100 * time.Millisecond
	// maxWaiting bounds the notes that wait for one batch, and so those in a message. More are dropped.
	maxWaiting = 1024
	// triedSites is how many of the nearest sites may be tried out as the next station.
	triedSites = 24
)

// A Catalog is what handover needs of the ledger.
type Catalog interface {
	Roster() *roster.Roster
	Lookup(object.Version) (object.Record, bool)
}

// A Lead hears of the next ranges whose starts its box leads. It may look things up, but not wait.
type Lead interface {
	// Approaching says that a reader in another site will want a span next, and will want it here with some chance.
	Approaching(rec object.Record, next object.Span, chance float64)
}

// Config is a Handover's parts.
type Config struct {
	Net     peer.Network
	Catalog Catalog
	Lead    Lead
}

// A Handover is one box's part in this.
type Handover struct {
	Config
	self    roster.Member
	born    time.Time
	waiting chan note
	// The rest belongs to Run. Only a gateway's trains learn anything.
	trains *placement.Trains
	outbox map[roster.Box][]note
}

// New makes a Handover, and has it hear other boxes.
func New(cfg Config) *Handover {
	h := &Handover{
		Config:  cfg,
		self:    cfg.Net.Self(),
		born:    time.Now(),
		waiting: make(chan note, maxWaiting),
		trains:  placement.NewTrains(rand.Uint64()),
		outbox:  map[roster.Box][]note{},
	}
	cfg.Net.HandleInline(peer.KindHandover, h.receive)
	return h
}

// Read tells of a range that a client has asked this box for. It doesn't block.
func (h *Handover) Read(r placement.Range) { h.queue(note{Range: r, site: h.self.Site}) }

func (h *Handover) queue(n note) {
	select {
	case h.waiting <- n:
	default:
	}
}

func (h *Handover) receive(from roster.Member, m peer.Message) {
	notes, err := decode(m.Body)
	if err != nil {
		return
	}
	for _, n := range notes {
		// Another site can speak only for itself, and only to the gateway.
		if from.Site == h.self.Site || n.site == from.Site && !n.forLead {
			h.queue(n)
		}
	}
}

// Run passes notes on until ctx ends. The first after a pause goes at once, and a box with none sleeps.
func (h *Handover) Run(ctx context.Context) {
	for {
		select {
		case n := <-h.waiting:
			h.take(n)
		case <-ctx.Done():
			return
		}
		for range len(h.waiting) {
			h.take(<-h.waiting)
		}
		if h.flush() && !sleep.For(ctx, batchGap) {
			return
		}
	}
}

func (h *Handover) take(n note) {
	now := time.Since(h.born)
	switch {
	case n.forLead:
		if rec, next, ok := h.nextStart(n.Range); ok && n.chance > 0 {
			h.Lead.Approaching(rec, next, n.chance)
		}
	case n.site != h.self.Site:
		n.chance = h.trains.Heard(n.site, n.Range, now)
		if n.chance > 0 {
			h.tellLeads(n)
		}
	case n.forGateway || h.lead(h.self.Site, gatewayKey) == h.self.Box:
		h.readHere(n.Range, now)
	default:
		n.forGateway = true
		h.post(h.lead(h.self.Site, gatewayKey), n)
	}
}

// readHere is what a gateway does with a range that was read in its own site.
func (h *Handover) readHere(r placement.Range, now time.Duration) {
	r, predictions := h.trains.Read(r, now)
	for _, prediction := range predictions {
		h.tellLeads(note{Range: prediction.Range, chance: prediction.Chance})
	}
	for _, site := range h.trains.Audience(h.nearestSites) {
		if h.Catalog.Roster().IsFreeBetween(h.self.Site, site) {
			h.post(h.lead(site, gatewayKey), note{Range: r, site: h.self.Site})
		}
	}
}

func (h *Handover) nearestSites() []roster.Site {
	neighbours := h.Net.Neighbours()
	sites := make([]roster.Site, min(len(neighbours), triedSites))
	for i := range sites {
		sites[i] = neighbours[i].Site
	}
	return sites
}

// tellLeads passes a note to the boxes that lead the start of the next range. It rarely has two.
func (h *Handover) tellLeads(n note) {
	rec, next, ok := h.nextStart(n.Range)
	if !ok {
		return
	}
	n.forLead = true
	first, end := next.Pieces()
	leads := []roster.Box{h.lead(h.self.Site, rec.Name.LeadKey(first)), h.lead(h.self.Site, rec.Name.LeadKey(end-1))}
	for _, lead := range slices.Compact(leads) {
		if lead == h.self.Box {
			h.take(n)
		} else {
			h.post(lead, n)
		}
	}
}

// nextStart is the start of the range after r, if there is one.
func (h *Handover) nextStart(r placement.Range) (object.Record, object.Span, bool) {
	rec, ok := h.Catalog.Lookup(r.Version)
	if !ok || r.Span.End() >= rec.Size {
		return object.Record{}, object.Span{}, false
	}
	return rec, rec.NextStart(r.Span), true
}

// gatewayKey differs from scent's, so that in most sites the two jobs fall to different boxes.
const gatewayKey object.LeadKey = 1

// lead is a site's first box for a key that is neither suspect nor slow, or "" if it has none.
func (h *Handover) lead(site roster.Site, key object.LeadKey) roster.Box {
	unfit := func(box roster.Box) bool { return h.Net.Link(box).Unfit() }
	lead, _ := placement.Lead(h.Catalog.Roster().In(site), key, unfit)
	return lead.Box
}

func (h *Handover) post(to roster.Box, n note) {
	if to != "" && len(h.outbox[to]) < maxWaiting {
		h.outbox[to] = append(h.outbox[to], n)
	}
}

// flush sends what has been posted, and reports whether there was any.
func (h *Handover) flush() bool {
	defer clear(h.outbox)
	for to, notes := range h.outbox {
		if h.Net.Budget().Take(budget.Hint, budget.Cost{Messages: 1}) {
			h.Net.Send(to, peer.Message{Kind: peer.KindHandover, Body: encode(notes)})
		}
	}
	return len(h.outbox) > 0
}
