package scent

import (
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

// lead is the first box of a site for a key that is neither suspect nor slow, or else the first that is only slow. A gateway is the lead
// for key zero. If all are suspect it is the first of all: news is told only once, and a box that is merely paused will still read it.
func (s *Scent) lead(site []roster.Member, key object.LeadKey) (roster.Member, bool) {
	first, ok := placement.Lead(site, key, nil)
	passedOver := s.unfit
	if first.Site != s.self.Site {
		passedOver = s.absent
	}
	if !ok || !passedOver(first.Box) {
		return first, ok
	}
	if next, ok := placement.Lead(site, key, passedOver); ok {
		return next, true
	}
	if next, ok := placement.Lead(site, key, s.suspect); ok {
		return next, true
	}
	return first, true
}

// IsLead reports whether this box is the first of a piece's Leads.
func (s *Scent) IsLead(name object.Name, piece int) bool {
	first, ok := s.lead(s.roster().In(s.self.Site), name.LeadKey(piece))
	return !ok || first.Box == s.self.Box
}

// Leads lists, in order, the boxes that fetch and keep a piece for this site.
// It passes over those that are suspect or slow, and ends with this box, which can always lead for itself.
func (s *Scent) Leads(name object.Name, piece int) []roster.Member {
	site := s.roster().In(s.self.Site)
	key := name.LeadKey(piece)
	leads := make([]roster.Member, 0, leadsTried+1)
	next, ok := s.lead(site, key)
	for ok && next.Box != s.self.Box {
		leads = append(leads, next)
		if len(leads) == leadsTried {
			break
		}
		next, ok = placement.Lead(site, key, func(box roster.Box) bool { return box == leads[0].Box || s.unfit(box) })
	}
	return append(leads, s.self)
}
