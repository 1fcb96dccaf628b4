package orders

import (
	"context"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
)

const (
	// maxDepth bounds a path. A tree of thin links has about 12 levels for 4,000 sites, and a large site adds 3.
	maxDepth = 24
	// maxBelow is how many of the sites under it a box tells its parent of, for the publisher to choose the floor among.
	maxBelow = 24
	// maxLevels of registrars serve 100,000 sites.
	maxLevels = 3
	// registrationLife is how long a registrar goes on introducing a box.
	registrationLife = 2 * time.Minute
	// maxPathBytes is the longest name.
	maxPathBytes = object.MaxBucketBytes + 1 + object.MaxKeyBytes
)

// answerOrder takes a box as a child, or keeps it, or refers it to the other children.
func (o *StandingOrders) answerOrder(_ context.Context, from roster.Member, q request) (answer, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	r := o.orderForLocked(from, q.Series)
	wouldLoop := r != nil && (r.asking == from.Box || slices.Contains(r.path, from.Box) || len(r.path) >= maxDepth)
	if r == nil || wouldLoop || from.Box == o.self.Box {
		return answer{}, nil
	}
	c := child{
		Branch: placement.Branch{Box: from.Box, Site: from.Site, Speed: float64(q.Speed)},
		until:  o.now() + leaseFor(time.Duration(q.PeriodMs)*time.Millisecond),
		below:  o.knownSites(q.Below),
	}
	if from.Site == o.self.Site {
		c.Speed = 0 // site-mates have one uplink
	}
	if others, admitted := o.admitLocked(r, c, q.Insists); !admitted {
		return answer{Others: others}, nil
	}
	return answer{Path: append(slices.Clone(r.path), o.self.Box)}, nil
}

// orderForLocked finds the order that a request may join. Only a site-mate can make this box begin one, unless it is the publisher.
func (o *StandingOrders) orderForLocked(from roster.Member, id object.Series) *standingOrder {
	switch {
	case o.orders[id] != nil:
		return o.orders[id]
	case id.Publisher == object.TagOf(o.self.Box) && o.known.Contains(id):
		return o.openLocked(id, "it is published here, and another box has ordered it")
	case id.Publisher != object.TagOf(o.self.Box) && from.Site == o.self.Site && len(id.Path) <= maxPathBytes:
		return o.openLocked(id, "a site-mate reads it, and this box brings it into the site")
	}
	return nil
}

// admitLocked makes room for a child, or lists the others to ask instead. One that is sent on is still fed until it has another parent.
func (o *StandingOrders) admitLocked(r *standingOrder, c child, insists bool) (others []referral, admitted bool) {
	r.children = slices.DeleteFunc(r.children, func(c child) bool { return o.net.Link(c.Box).Suspect })
	at := slices.IndexFunc(r.children, func(known child) bool { return known.Box == c.Box })
	if at >= 0 {
		r.children[at] = c
	}
	rivals, fanout := o.rivalsLocked(r, c.Site)
	for _, rival := range rivals {
		others = append(others, referral{Box: rival.Box, Speed: uint64(rival.Speed)})
	}
	if at >= 0 {
		others = slices.DeleteFunc(others, func(other referral) bool { return !placement.IsWider(float64(other.Speed), c.Speed) })
		return others, insists || len(others) == 0 || !placement.IsOverfull(len(rivals), fanout)
	}
	if c.Site != o.self.Site && placement.HasItsShare(rivals, c.Site) {
		return others, false
	}
	admitted, displaced := placement.Admit(rivals, c.Branch, fanout, insists)
	if admitted {
		r.dropChild(displaced)
		o.sendEnd(r.id, displaced)
		r.children = append(r.children, c)
	}
	return others, admitted
}

// rivalsLocked lists the children that share a link with one in some site, and says how many that link should feed.
func (o *StandingOrders) rivalsLocked(r *standingOrder, site roster.Site) (rivals []placement.Branch, fanout int) {
	isMate := site == o.self.Site
	for _, c := range r.children {
		if (c.Site == o.self.Site) == isMate {
			rivals = append(rivals, c.Branch)
		}
	}
	switch {
	case isMate:
		return rivals, placement.SiteFanout
	case r.root.Box == o.self.Box:
		return rivals, placement.Fanout(o.speed/2, r.series.size, rivals) // the floor's copies take the other half
	}
	return rivals, placement.Fanout(o.speed, r.series.size, rivals)
}

func (r *standingOrder) dropChild(box roster.Box) {
	r.children = slices.DeleteFunc(r.children, func(c child) bool { return c.Box == box })
}

func (o *StandingOrders) knownSites(sites []roster.Site) []roster.Site {
	members := o.ledger.Roster()
	sites = slices.Clone(sites[:min(len(sites), maxBelow)])
	return slices.DeleteFunc(sites, func(site roster.Site) bool { return len(members.In(site)) == 0 })
}

// sitesBelow lists some of the sites that an order feeds, the children's own first.
func (r *standingOrder) sitesBelow() (sites []roster.Site) {
	add := func(site roster.Site) {
		if len(sites) < maxBelow && !slices.Contains(sites, site) {
			sites = append(sites, site)
		}
	}
	for _, c := range r.children {
		add(c.Site)
	}
	for _, c := range r.children {
		for _, site := range c.below {
			add(site)
		}
	}
	return sites
}

func (o *StandingOrders) hearEnd(_ context.Context, from roster.Member, e end) (struct{}, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if s, ok := o.known.Peek(e.Series); ok && e.Lapsed {
		s.registered = slices.DeleteFunc(s.registered, func(g registration) bool { return g.Box == from.Box })
	}
	r := o.orders[e.Series]
	if r == nil {
		return struct{}{}, nil
	}
	if r.asking == from.Box {
		r.isEndedByAsked = true
	}
	if r.parent() == from.Box {
		o.loseParentLocked(r)
	} else {
		r.dropChild(from.Box)
	}
	return struct{}{}, nil
}

// loseParentLocked looks for another, unless the order is about to lapse as the parent's has.
func (o *StandingOrders) loseParentLocked(r *standingOrder) {
	r.path = nil
	if isNeeded, reason := o.isNeededLocked(r, o.now()+endMargin); !isNeeded {
		o.closeLocked(r, reason)
		return
	}
	o.callSoonLocked(r)
}

// A registration is a box that has asked a registrar for a parent, and so may be one.
type registration struct {
	referral
	level int
	at    time.Duration
}

// register introduces a box to those that asked before it. The first to ask are kept, since they are
// nearest the root, until their orders lapse. Otherwise all who came later would fall on the publisher.
func (o *StandingOrders) register(_ context.Context, from roster.Member, q request) (a answer, _ error) {
	if len(q.Series.Path) > maxPathBytes || q.Level < 0 || q.Level >= maxLevels {
		return a, object.Refuse(object.Malformed, "bad registration for a series")
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	now := o.now()
	s, ok := o.known.Peek(q.Series)
	if !ok {
		return a, nil
	}
	s.registered = slices.DeleteFunc(s.registered, func(g registration) bool {
		return now-g.at >= registrationLife || g.Box == from.Box && g.level == q.Level
	})
	for _, g := range s.registered {
		if g.level == q.Level {
			a.Others = append(a.Others, g.referral)
		}
	}
	if len(a.Others) < placement.MaxFanout {
		s.registered = append(s.registered, registration{referral: referral{Box: from.Box, Speed: q.Speed}, level: q.Level, at: now})
		a.IsRegistered = true
	}
	return a, nil
}
