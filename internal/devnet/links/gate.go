package links

import (
	"errors"
	"net/netip"
)

// A link's queue lives in one machine's memory, so a connection to a site on another machine passes
// two relays. The dialler's gives it the delay, the cuts and the dialler's own links. It then enters the
// other machine's relay by a gate, where it queues for the far site's links. Each counts its own site's bytes.

// outside is the From of a gate.
const outside = -1

// OpenGate lets other machines' relays reach a box, which listens at target, by a port on every interface.
func (f *Fabric) OpenGate(box, target string, port int) error {
	to, err := f.destination(box, target)
	if err != nil {
		return err
	}
	_, err = f.shardOf(to.Host).ask(shardMessage{Listen: &ingress{From: outside, To: to, Port: port}})
	return err
}

// RegisterGate is Register for a box on another machine, whose relay has opened gate for it.
func (f *Fabric) RegisterGate(box, addr, gate string) error {
	to, err := f.destination(box, addr)
	through, errGate := f.destination(box, gate)
	if err := errors.Join(err, errGate); err != nil {
		return err
	}
	to.Gate = through.Addr
	return f.tellAll(shardMessage{Register: &registration{addr, to}})
}

// route is where a host's connection really goes. Inside a site it avoids the gate, which would charge it to the uplink.
func (p *plan) route(from int, to destination) netip.AddrPort {
	if to.Gate.IsValid() && p.Hosts[from].Site != p.Hosts[to.Host].Site {
		return to.Gate
	}
	return to.Addr
}

// ends are a path's two hosts, each with only the links that this machine queues for it.
// The outside is put in the box's own site, so that a gate's traffic is not cut twice.
func (p *plan) ends(from, to int) (a, b host, crossesUplinks bool) {
	unlinked := func(h host) host {
		h.Out = noLink
		h.In = noLink
		h.UplinkOut = noLink
		h.UplinkIn = noLink
		return h
	}
	if from == outside {
		return unlinked(p.Hosts[to]), p.Hosts[to], true
	} else if to == outside {
		return p.Hosts[from], unlinked(p.Hosts[from]), true
	}
	a = p.Hosts[from]
	b = p.Hosts[to]
	if a.Site != b.Site && a.Elsewhere {
		a = unlinked(a)
	} else if a.Site != b.Site && b.Elsewhere {
		b = unlinked(b)
	}
	return a, b, a.Site != b.Site
}

// shareUplinks gives this machine, for a site that is split between machines, its boxes' share of the uplink.
func (p *plan) shareUplinks(elsewhere func(host string) bool) {
	all := map[int]int{}
	here := map[int]int{}
	for i := range p.Hosts {
		h := &p.Hosts[i]
		h.Elsewhere = elsewhere != nil && elsewhere(h.Name)
		for _, link := range []int{h.UplinkOut, h.UplinkIn} {
			all[link]++
			if !h.Elsewhere {
				here[link]++
			}
		}
	}
	for link, boxes := range here {
		if link != noLink {
			p.Links[link].NanosPerByte *= float64(all[link]) / float64(boxes)
		}
	}
}
