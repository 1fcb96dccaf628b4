package links

import (
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"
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

// A splitUplink is the uplink of a site that has boxes both here and on other machines.
type splitUplink struct {
	Out, In int // links
	// NanosPerByte is the whole uplink's, and FairShare the part of the site's boxes that are here.
	NanosPerByte, FairShare float64
}

// nanosPerByte gives this machine what the others leave of the uplink, and at least its fair share.
func (u splitUplink) nanosPerByte(bytesPerSecondElsewhere float64) float64 {
	left := 1 - bytesPerSecondElsewhere*u.NanosPerByte/float64(time.Second)
	return u.NanosPerByte / max(left, u.FairShare)
}

// findSplitUplinks marks the hosts that are elsewhere, and notes the uplinks that they share.
func (p *plan) findSplitUplinks(elsewhere func(host string) bool) {
	all := map[int]int{}
	here := map[int]int{}
	for i := range p.Hosts {
		h := &p.Hosts[i]
		h.Elsewhere = elsewhere != nil && elsewhere(h.Name)
		all[h.UplinkOut]++
		if !h.Elsewhere {
			here[h.UplinkOut]++
		}
	}
	p.Split = map[string]splitUplink{}
	for _, h := range p.Hosts {
		if link := h.UplinkOut; link != noLink && !h.Elsewhere && here[link] < all[link] {
			p.Split[p.Sites[h.Site]] = splitUplink{
				Out:          link,
				In:           h.UplinkIn,
				NanosPerByte: p.Links[link].NanosPerByte,
				FairShare:    float64(here[link]) / float64(all[link]),
			}
		}
	}
}

// SplitSites lists the sites whose uplinks this machine shares with others.
func (f *Fabric) SplitSites() []string { return slices.Sorted(maps.Keys(f.plan.Split)) }

// SetUsedElsewhere says how many bytes a second other machines now take of a split site's uplink.
// Until it is told, this machine may use all of it.
func (f *Fabric) SetUsedElsewhere(site string, in, out float64) error {
	u, isSplit := f.plan.Split[site]
	if !isSplit {
		return fmt.Errorf("links: site %q is not split between this machine and another", site)
	}
	speeds := map[int]float64{u.In: u.nanosPerByte(in), u.Out: u.nanosPerByte(out)}
	return f.tellAll(shardMessage{NanosPerByte: speeds})
}
