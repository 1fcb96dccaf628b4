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
	// maxPathBytes is the longest name.
	maxPathBytes = object.MaxBucketBytes + 1 + object.MaxKeyBytes
)

// answerOrder takes a box as a child, or keeps it, or refers it to the other children.
func (o *Orders) answerOrder(_ context.Context, from roster.Member, q request) (answer, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	r := o.orderForLocked(from, q.Series)
	wouldLoop := r != nil && (r.asking == from.Box || slices.Contains(r.path, from.Box) || len(r.path) >= maxDepth)
	if r == nil || wouldLoop || from.Box == o.self.Box {
		return answer{}, nil
	}
	c := child{
		Branch:  placement.Branch{Box: from.Box, Site: from.Site, Speed: float64(q.Speed)},
		renewed: o.now(),
		below:   o.knownSites(q.Below),
	}
	if at := slices.IndexFunc(r.children, func(c child) bool { return c.Box == from.Box }); at >= 0 {
		r.children[at] = c
	} else if others, admitted := o.admitLocked(r, c.Branch, q.Insists); admitted {
		r.children = append(r.children, c)
	} else {
		return answer{Others: others}, nil
	}
	return answer{Path: append(slices.Clone(r.path), o.self.Box)}, nil
}

// orderForLocked finds the order that a request may join. Only a site-mate can make this box begin one, unless it is the publisher.
func (o *Orders) orderForLocked(from roster.Member, id object.Series) *order {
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

// admitLocked makes room for a newcomer, or lists the children to ask instead. Site-mates and other sites use different links, so they don't compete.
func (o *Orders) admitLocked(r *order, newcomer placement.Branch, insists bool) (others []referral, admitted bool) {
	r.children = slices.DeleteFunc(r.children, func(c child) bool { return o.net.Link(c.Box).Suspect })
	isMate := newcomer.Site == o.self.Site
	var rivals []placement.Branch
	for _, c := range r.children {
		if (c.Site == o.self.Site) == isMate {
			rivals = append(rivals, c.Branch)
			others = append(others, referral{Box: c.Box, Speed: uint64(c.Speed)})
		}
	}
	fanout := placement.Fanout(o.speed, r.series.size)
	switch {
	case isMate:
		fanout = placement.SiteFanout(r.series.size)
		newcomer.Speed = 0 // they all have one uplink
	case placement.HasItsShare(rivals, newcomer.Site):
		return others, false
	case r.root.Box == o.self.Box:
		fanout = placement.Fanout(o.speed/2, r.series.size) // the floor's copies take the other half
	}
	admitted, displaced := placement.Admit(rivals, newcomer, fanout, insists)
	r.dropChild(displaced)
	o.sendEnd(r.id, displaced)
	return others, admitted
}

func (r *order) dropChild(box roster.Box) {
	r.children = slices.DeleteFunc(r.children, func(c child) bool { return c.Box == box })
}

func (o *Orders) knownSites(sites []roster.Site) []roster.Site {
	members := o.ledger.Roster()
	sites = slices.Clone(sites[:min(len(sites), maxBelow)])
	return slices.DeleteFunc(sites, func(site roster.Site) bool { return len(members.In(site)) == 0 })
}

// sitesBelow lists some of the sites that an order feeds, the children's own first.
func (r *order) sitesBelow() (sites []roster.Site) {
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

func (o *Orders) hearEnd(_ context.Context, from roster.Member, e end) (struct{}, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if r := o.orders[e.Series]; r != nil && r.parent() == from.Box {
		o.loseParentLocked(r)
	} else if r != nil {
		r.dropChild(from.Box)
	}
	return struct{}{}, nil
}

// A registration is a box that has asked a registrar for a parent, and so may be one.
type registration struct {
	referral
	level int
	at    time.Duration
}

// register introduces a box to those that asked before it. The first to ask are kept, since they are nearest the root.
func (o *Orders) register(_ context.Context, from roster.Member, q request) (a answer, _ error) {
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
		return now-g.at >= seriesLife || g.Box == from.Box && g.level == q.Level
	})
	for _, g := range s.registered {
		if g.level == q.Level {
			a.Others = append(a.Others, g.referral)
		}
	}
	if len(a.Others) < placement.MaxFanout {
		s.registered = append(s.registered, registration{referral: referral{Box: from.Box, Speed: q.Speed}, level: q.Level, at: now})
	}
	return a, nil
}
