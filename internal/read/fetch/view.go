package fetch

import (
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/fetch/machine"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// handshakeTrips is what a new connection costs before it can carry a request.
const handshakeTrips = 2

// A view is how the machine sees the rest of the box.
type view struct{ *Fetcher }

func (v view) Starved() bool { return v.Clock.Starved() }

func (v view) Lag() time.Duration { return v.Clock.Lag() }

func (v view) SpeedLimit() float64 {
	return v.Catalog.Roster().Venue(v.self.Site).UplinkBytesPerSecond()
}

func (v view) BoxesInSite() int { return max(1, len(v.Catalog.Roster().In(v.self.Site))) }

func (v view) Contact(box roster.Box) machine.Contact {
	link := v.Net.Link(box)
	return machine.Contact{
		Heard:     v.machineTime(link.Heard),
		Suspect:   link.Suspect,
		MayAnswer: (link.Warm || link.Shared) && link.Ignored.IsZero(),
		Slow:      link.Slow,
		Service:   link.Service,
	}
}

func (v view) Arriving(box roster.Box) time.Duration { return v.machineTime(v.Net.Arriving(box)) }

// Near has the site's floor holders first, then any Feeder, then its leads. A site with a floor copy needs neither.
func (v view) Near(sources []machine.Source, rec *object.Record, chunk int) []machine.Source {
	holders, isRescued := v.holders(rec)
	sources = v.describeWhere(sources, holders, machine.Holder, inSite)
	if isRescued {
		return sources
	}
	sources = v.withFeeder(sources, rec)
	for _, m := range v.Scent.Leads(rec.Name, rec.PieceOf(chunk).Index) {
		if m.Box != v.self.Box {
			sources = append(sources, v.sourceOf(&m, machine.Lead))
		}
	}
	return sources
}

// Far has the floor holders, and the demand copies that gossip has told of.
func (v view) Far(sources []machine.Source, rec *object.Record, chunk int) []machine.Source {
	holders, isRescued := v.holders(rec)
	sources = v.describeWhere(sources, holders, machine.Holder, elsewhere)
	if isRescued {
		return sources
	}
	return v.describe(sources, v.Scent.Nearby(*rec, chunk), machine.Holder)
}

// holders is only a trusted holder, once a search has turned to that. Otherwise each chunk would have to find out again.
func (v view) holders(rec *object.Record) (boxes []roster.Box, isRescued bool) {
	if trustedHolder, ok := v.Locator.Rescuer(*rec); ok {
		return []roster.Box{trustedHolder}, true
	}
	return v.Locator.Holders(*rec), false
}

// A where is which boxes to describe.
type where uint8

const (
	inSite where = 1 << iota
	elsewhere
)

// describe appends boxes to sources, but for this one and any that are not enrolled.
func (f *Fetcher) describe(sources []machine.Source, boxes []roster.Box, role machine.Role) []machine.Source {
	return f.describeWhere(sources, boxes, role, inSite|elsewhere)
}

func (f *Fetcher) describeWhere(sources []machine.Source, boxes []roster.Box, role machine.Role, wanted where) []machine.Source {
	for _, box := range boxes {
		m, ok := f.Catalog.Roster().Lookup(box)
		place := elsewhere
		if m.Site == f.self.Site {
			place = inSite
		}
		if ok && box != f.self.Box && place&wanted != 0 {
			sources = append(sources, f.sourceOf(&m, role))
		}
	}
	return sources
}

func (f *Fetcher) sourceOf(m *roster.Member, role machine.Role) machine.Source {
	s := machine.Source{Box: m.Box, Site: m.Site, Role: role, Mate: m.Site == f.self.Site}
	rtt, isMeasured := f.Net.RTT(m.Site)
	s.RTT = rtt
	if s.Mate {
		return s
	}
	if !isMeasured {
		s.RTT = peer.UnmeasuredRTT
	}
	link := f.Net.Link(m.Box)
	s.RTT += link.Detour
	if !link.Warm && link.Shared {
		insideSite, _ := f.Net.RTT(f.self.Site)
		s.RTT += insideSite // at least one relay, at one end or the other
	}
	if !link.Warm && !link.Shared {
		s.Setup = handshakeTrips * s.RTT
		if m.Hidden() {
			s.Setup *= 2 // its NAT relay is dialled first
		}
	}
	return s
}
