package packets

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"harborline.example/tidewater/internal/devnet/links"
	"harborline.example/tidewater/lab/bench/packets/shape"
)

const (
	// The queues are those of the stream relay: a router's at the uplink, and a switch's at a box's port.
	uplinkQueue = 50 * time.Millisecond
	portQueue   = 10 * time.Millisecond
	// leastPortBytes is room for two of the kernel's largest writes, which a real card would take at its own pace.
	leastPortBytes = 140_000
	// carrierMbit is about what one carrier moves in frames of two or three packets, which is how BBR sends a slow flow.
	carrierMbit = 1000
)

// A plan is a topology with names turned into numbers, and caps into links.
type plan struct {
	sites   []string
	hosts   []host
	byName  map[string]int
	oneWay  [][]time.Duration // by site and site
	rivals  []rival
	routers []*router
	// riders is the last host.
	riders int
}

type host struct {
	name string
	site int
	// Their links are nil where nothing is shaped.
	port, uplink duplex
	// isFast is set for one that may send more than one carrier can carry, as an origin does.
	isFast bool
	// isRival is set for other people's machines, whose bytes aren't counted.
	isRival bool
	// router is set for a box that is behind one, and for the router itself.
	router *router
}

type duplex struct{ out, in *shape.Link }

// A rival is a machine behind a site's uplink that downloads for ever from a server beside the nearest other site.
type rival struct {
	client, server string
	flows          int
}

func newPlan(t links.Topology, behindNAT []string) (*plan, error) {
	if len(t.Sites) == 0 || t.RTT == nil {
		return nil, errors.New("a topology needs sites and their round trips")
	}
	p := &plan{byName: map[string]int{}}
	sites := map[string]int{}
	uplinks := map[string]duplex{}
	for i, s := range t.Sites {
		p.sites = append(p.sites, s.Name)
		sites[s.Name] = i
		uplinks[s.Name] = newDuplex(s.UplinkMbit, uplinkQueue, s.Loss, s.Jitter)
		for _, box := range s.Boxes {
			p.hosts = append(p.hosts, host{name: box, site: i, port: newPort(s.BoxMbit), isFast: s.BoxMbit > carrierMbit, uplink: uplinks[s.Name]})
		}
		p.oneWay = append(p.oneWay, make([]time.Duration, len(t.Sites)))
		for j, other := range t.Sites {
			p.oneWay[i][j] = t.RTT(s.Name, other.Name) / 2
		}
	}
	for _, e := range t.Endpoints {
		site, ok := sites[e.Site]
		if !ok {
			return nil, fmt.Errorf("endpoint %q stands in unknown site %q", e.Name, e.Site)
		}
		h := host{name: e.Name, site: site, isFast: true, port: newDuplex(e.Mbit, uplinkQueue, 0, 0)}
		if e.BehindUplink {
			h.uplink = uplinks[e.Site]
		}
		p.hosts = append(p.hosts, h)
	}
	for i, s := range t.Sites {
		if slices.Contains(behindNAT, s.Name) {
			p.addRouter(i, s.Boxes)
		}
		if s.RivalFlows > 0 && len(t.Sites) > 1 {
			r := rival{client: s.Name + "/rival", server: s.Name + "/rival's server", flows: s.RivalFlows}
			p.rivals = append(p.rivals, r)
			p.hosts = append(p.hosts,
				host{name: r.client, site: i, uplink: uplinks[s.Name], isRival: true}, host{name: r.server, site: p.nearest(i), isRival: true})
		}
	}
	p.riders = len(p.hosts)
	p.hosts = append(p.hosts, host{name: ridersHost, isFast: true})
	for i, h := range p.hosts {
		if _, twice := p.byName[h.name]; twice {
			return nil, fmt.Errorf("box %q is listed twice", h.name)
		}
		p.byName[h.name] = i
	}
	return p, nil
}

func newPort(mbit float64) duplex {
	return newDuplex(mbit, max(portQueue, time.Duration(leastPortBytes*8000/cmp.Or(mbit, 1))), 0, 0)
}

// newDuplex takes the jitter of a round trip.
func newDuplex(mbit float64, queue time.Duration, loss float64, jitter time.Duration) duplex {
	if mbit == 0 && loss == 0 && jitter == 0 {
		return duplex{}
	}
	link := func() *shape.Link {
		l := &shape.Link{Queue: queue, Loss: loss, Jitter: jitter / 2}
		if mbit > 0 {
			l.NanosPerByte = 8000 / mbit
		}
		return l
	}
	return duplex{link(), link()}
}

func (p *plan) nearest(site int) int {
	nearest := (site + 1) % len(p.sites)
	for other, delay := range p.oneWay[site] {
		if other != site && delay < p.oneWay[site][nearest] {
			nearest = other
		}
	}
	return nearest
}

func (p *plan) route(from, to int) *shape.Route {
	a := p.hosts[from]
	b := p.hosts[to]
	if a.site == b.site {
		a.uplink = duplex{}
		b.uplink = duplex{}
	}
	return shape.NewRoute(from, to, p.oneWay[a.site][b.site], a.port.out, a.uplink.out, b.uplink.in, b.port.in)
}
