package scent

import (
	"math/rand/v2"
	"slices"

	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
)

// leadsTried is how many site-mates a box will ask before it fetches for itself.
const leadsTried = 2

func (s *Scent) suspect(box roster.Box) bool { return s.net.Link(box).Suspect }
func (s *Scent) unfit(box roster.Box) bool   { return s.net.Link(box).Unfit() }

// absent reports whether another site has passed one of its boxes over. That this box finds it slow changes nothing there.
func (s *Scent) absent(box roster.Box) bool {
	link := s.net.Link(box)
	return link.Suspect || link.Aside
}

// An ownSite is this box and its site-mates, as one roster has them.
type ownSite struct {
	of *roster.Roster
	placement.Contenders
}

// mates includes this box.
func (s *Scent) mates(members *roster.Roster) placement.Contenders {
	own := s.ownSite.Load()
	if own == nil || own.of != members {
		own = &ownSite{of: members, Contenders: placement.NewContenders(members.In(s.self.Site))}
		s.ownSite.Store(own)
	}
	return own.Contenders
}

// lead is the first box of a site for a key that is neither suspect nor slow, or else the first that is only slow.
// If all are suspect it is the first of all: news is told only once, and a box that is merely paused will still read it.
func (s *Scent) lead(site placement.Contenders, key object.LeadKey) (roster.Member, bool) {
	first, ok := site.Lead(key, nil)
	passedOver := s.unfit
	if first.Site != s.self.Site {
		passedOver = s.absent
	}
	if !ok || !passedOver(first.Box) {
		return first, ok
	}
	if next, ok := site.Lead(key, passedOver); ok {
		return next, true
	}
	if next, ok := site.Lead(key, s.suspect); ok {
		return next, true
	}
	return first, true
}

// gateway is the box that gossips for a site. Trusted boxes come last, since voters, stewards and
// publishers are among them.
func (s *Scent) gateway(site []roster.Member) (roster.Member, bool) {
	first, ok := s.lead(placement.Contenders{Members: site}, 0)
	if !first.Trusted {
		return first, ok
	}
	ordinary := slices.DeleteFunc(slices.Clone(site), func(m roster.Member) bool { return m.Trusted })
	if next, ok := s.lead(placement.Contenders{Members: ordinary}, 0); ok && !s.absent(next.Box) {
		return next, true
	}
	return first, ok
}

// IsLead reports whether this box is the first of a piece's Leads.
func (s *Scent) IsLead(name object.Name, piece int) bool {
	first, ok := s.lead(s.mates(s.roster()), name.LeadKey(piece))
	return !ok || first.Box == s.self.Box
}

// Leads lists, in order, the boxes that fetch and keep a piece for this site.
// It passes over those that are suspect or slow, and ends with this box, which can always lead for itself.
func (s *Scent) Leads(name object.Name, piece int) []roster.Member {
	site := s.mates(s.roster())
	key := name.LeadKey(piece)
	leads := make([]roster.Member, 0, leadsTried+1)
	next, ok := s.lead(site, key)
	for ok && next.Box != s.self.Box {
		leads = append(leads, next)
		if len(leads) == leadsTried {
			break
		}
		// A search asks about several boxes on its way, so links are looked up only if its winner is unfit.
		next, ok = site.Lead(key, func(box roster.Box) bool { return box == leads[0].Box })
		if ok && s.unfit(next.Box) {
			next, ok = site.Lead(key, func(box roster.Box) bool { return box == leads[0].Box || s.unfit(box) })
		}
	}
	return append(leads, s.self)
}

// AnyNeighbour draws one of the boxes that this one gossips with, and so has a connection to. That
// is its gateway, or for a gateway a site-mate or a nearby site's gateway.
func (s *Scent) AnyNeighbour() (roster.Box, bool) {
	members := s.roster()
	mates := members.In(s.self.Site)
	if gateway, ok := s.gateway(mates); ok && gateway.Box != s.self.Box {
		return gateway.Box, true
	}
	var near, far []roster.Box
	for _, m := range mates {
		if m.Box != s.self.Box && !s.unfit(m.Box) {
			near = append(near, m.Box)
		}
	}
	neighbours := s.net.Neighbours()
	for _, n := range neighbours[:min(len(neighbours), nearSites)] {
		gateway, ok := s.gateway(members.In(n.Site))
		if ok && s.net.Link(gateway.Box).Warm && members.IsFreeBetween(s.self.Site, n.Site) {
			far = append(far, gateway.Box)
		}
	}
	if len(near) == 0 || len(far) > 0 && rand.N(2) == 0 {
		near = far
	}
	if len(near) == 0 {
		return "", false
	}
	return near[rand.N(len(near))], true
}
