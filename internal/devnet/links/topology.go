// Package links stands in for the network between boxes that share a machine. It relays
// their TCP connections, and gives them the delays, caps, queues and cuts of a Topology.
// It needs no privileges. lab/bench/README.md says what it models and what it leaves out.
//
// A Fabric is the handle. The relaying is done by child processes, the shards, each an
// event loop that carries the outgoing connections of a few boxes. All that they share is
// the links' clocks, in mapped memory.
package links

import (
	"errors"
	"fmt"
	"time"
)

// A Topology describes the network. A cap of zero means no cap.
type Topology struct {
	Sites []Site
	// Endpoints are hosts that have a link of their own. A host that shares its site's
	// uplink is simply listed among that site's boxes.
	Endpoints []Endpoint
	// RTT gives the round trip between boxes of two sites, or inside one if a equals b.
	RTT func(a, b string) time.Duration
	// Elsewhere, unless nil, tells the hosts that run on other machines. gate.go says how they are reached.
	Elsewhere func(host string) bool
}

// A Site is a group of boxes behind one uplink.
type Site struct {
	Name  string
	Boxes []string
	// UplinkMbit caps what the whole site exchanges with other sites, each way.
	UplinkMbit float64
	// BoxMbit caps what each box exchanges with other boxes, each way.
	BoxMbit float64
	// The rest describe the uplink too, and are beyond a relay of streams. Loss is the share of packets lost each way,
	// Jitter the most that is added to a round trip, and RivalFlows the number of other people's endless downloads.
	Loss       float64
	Jitter     time.Duration
	RivalFlows int
}

// An Endpoint stands in a site, and shares its delays and cuts but not its uplink.
// A Fabric's methods take its name wherever they take a box's.
type Endpoint struct {
	Name string
	Site string
	// Mbit caps all that it exchanges, each way.
	Mbit float64
	// BehindUplink makes it share the uplink after all. It is still free of the site's BoxMbit.
	BehindUplink bool
}

// A plan is a Topology with names turned into indexes, as the shards use it.
type plan struct {
	Sites  []string
	Hosts  []host
	Links  []linkSpec
	OneWay [][]time.Duration      // by site and site
	Split  map[string]splitUplink // by site
}

// A host is a box or an endpoint. Its links are indexes into plan.Links, or noLink.
type host struct {
	Name                string
	Site                int
	Out, In             int
	UplinkOut, UplinkIn int
	Elsewhere           bool
}

const noLink = -1

func (t Topology) plan() (plan, error) {
	if len(t.Sites) == 0 || t.RTT == nil {
		return plan{}, errors.New("a topology needs sites and their round trips")
	}
	var p plan
	var uplinks [][2]int // out and in, by site
	sites := map[string]int{}
	for i, s := range t.Sites {
		if _, twice := sites[s.Name]; twice {
			return plan{}, fmt.Errorf("site %q is listed twice", s.Name)
		} else if s.Loss > 0 || s.Jitter > 0 || s.RivalFlows > 0 {
			return plan{}, fmt.Errorf("site %q has loss, jitter or rival flows, which need --links packets", s.Name)
		}
		sites[s.Name] = i
		p.Sites = append(p.Sites, s.Name)
		out := p.addLink(s.UplinkMbit, uplinkDepth)
		in := p.addLink(s.UplinkMbit, uplinkDepth)
		uplinks = append(uplinks, [2]int{out, in})
		for _, box := range s.Boxes {
			p.Hosts = append(p.Hosts, host{
				Name:      box,
				Site:      i,
				Out:       p.addLink(s.BoxMbit, boxDepth),
				In:        p.addLink(s.BoxMbit, boxDepth),
				UplinkOut: out,
				UplinkIn:  in,
				Elsewhere: false,
			})
		}
		delays := make([]time.Duration, len(t.Sites))
		for j, other := range t.Sites {
			delays[j] = t.RTT(s.Name, other.Name) / 2
		}
		p.OneWay = append(p.OneWay, delays)
	}
	for _, e := range t.Endpoints {
		site, ok := sites[e.Site]
		if !ok {
			return plan{}, fmt.Errorf("endpoint %q stands in unknown site %q", e.Name, e.Site)
		}
		h := host{
			Name:      e.Name,
			Site:      site,
			Out:       p.addLink(e.Mbit, uplinkDepth),
			In:        p.addLink(e.Mbit, uplinkDepth),
			UplinkOut: noLink,
			UplinkIn:  noLink,
			Elsewhere: false,
		}
		if e.BehindUplink {
			h.UplinkOut = uplinks[site][0]
			h.UplinkIn = uplinks[site][1]
		}
		p.Hosts = append(p.Hosts, h)
	}
	named := map[string]bool{}
	for _, h := range p.Hosts {
		if named[h.Name] {
			return plan{}, fmt.Errorf("box %q is listed twice", h.Name)
		}
		named[h.Name] = true
	}
	p.findSplitUplinks(t.Elsewhere)
	return p, nil
}

func (p *plan) addLink(mbit float64, depth time.Duration) int {
	if mbit <= 0 {
		return noLink
	}
	p.Links = append(p.Links, linkSpec{NanosPerByte: 8000 / mbit, Depth: depth})
	return len(p.Links) - 1
}
