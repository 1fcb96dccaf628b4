package packets

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"

	"github.com/vishvananda/netns"

	"harborline.example/tidewater/lab/bench/packets/frame"
)

// A router is the NAT of one site. Each of the site's boxes has a second cable, to the router, which is its default
// route. The router's kernel translates what comes that way, and sends it down the router's own cable to the carriers.
// So a packet is carried once, as it is between routed sites, and NAT adds no delay of the lab's.
type router struct {
	// host is the router itself, whose address is the site's public one.
	host int
	// boxes are the hosts behind it, in the order of their private addresses.
	boxes []int
}

const (
	// Every site has the same private addresses, in 192.168.0.0/16: the router, and then the boxes.
	routerNumber   = 1
	firstBoxNumber = 10
	// The router gives each box an equal part of these ports. That tells a carrier whose port and cable a packet passes.
	firstPublicPort = 1024
	publicPorts     = 1<<16 - firstPublicPort
)

// nftProgram is seldom on the PATH of anyone but root.
const nftProgram = "/usr/sbin/nft"

func privateAddr(number int) netip.Addr {
	return netip.AddrFrom4([4]byte{192, 168, byte(number >> 8), byte(number)})
}

// addRouter puts a site's boxes behind a NAT.
func (p *plan) addRouter(site int, boxes []string) {
	r := &router{host: len(p.hosts)}
	for i, h := range p.hosts {
		if slices.Contains(boxes, h.name) {
			p.hosts[i].router = r
			r.boxes = append(r.boxes, i)
		}
	}
	p.hosts = append(p.hosts, host{name: p.sites[site] + "/router", site: site, router: r, isFast: len(boxes) > hostsPerCarrier})
	p.routers = append(p.routers, r)
}

func (r *router) portsPerBox() int { return publicPorts / len(r.boxes) }

// box is the nth host behind the router, if there is one.
func (r *router) box(n int) (host int, ok bool) {
	if n < 0 || n >= len(r.boxes) {
		return 0, false
	}
	return r.boxes[n], true
}

func (r *router) boxAtPort(port uint16) (host int, ok bool) {
	if port < firstPublicPort {
		return 0, false
	}
	return r.box(int(port-firstPublicPort) / r.portsPerBox())
}

func (r *router) boxAt(private netip.Addr) (host int, ok bool) {
	b := private.As4()
	number := int(b[2])<<8 + int(b[3])
	if private != privateAddr(number) {
		return 0, false
	}
	return r.box(number - firstBoxNumber)
}

// ends finds the hosts whose programs exchange a frame that came down a host's cable. Neither is a router.
func (n *network) ends(cable int, f frame.Frame) (from, to int, ok bool) {
	to = n.subnet.index(f.To())
	if n.isByRadio(cable, to) { // riders are on the boxes' side of any router
		return cable, to, to >= 0 && to < len(n.hosts)
	}
	near := n.hosts[cable].router
	if near != nil && near.host != cable { // a box reaches only its site-mates without the router
		to, ok = near.boxAt(f.To())
		return cable, to, ok
	}
	fromPort, toPort := f.Ports()
	from = cable
	if near != nil {
		from, ok = near.boxAtPort(fromPort)
		if !ok {
			return 0, 0, false
		}
	}
	if to < 0 || to >= len(n.hosts) {
		return 0, 0, false
	}
	far := n.hosts[to].router
	if far == nil {
		return from, to, true
	} else if far.host != to { // that address of the box is for the lab's clients alone
		return 0, 0, false
	}
	to, ok = far.boxAtPort(toPort)
	return from, to, ok
}

// entrance is the cable by which one host's frames get to another.
func (n *network) entrance(from, to int) int {
	if r := n.hosts[to].router; r != nil && r != n.hosts[from].router && from != n.riders {
		return n.cables[r.host]
	}
	return n.cables[to]
}

// setUpRouter cables a router to its boxes, and starts its NAT. All of them must have been plugged in.
func (n *network) setUpRouter(r *router, tcp TCP) error {
	return within(n.namespaces[r.host], func() error {
		for i, box := range r.boxes {
			if err := n.subnet.plugInBehindNAT(i, n.namespaces[box], tcp); err != nil {
				return fmt.Errorf("%s: %w", n.hosts[box].name, err)
			}
		}
		nft := exec.Command(nftProgram, "-f", "-")
		nft.Stdin = strings.NewReader(r.ruleset())
		if said, err := nft.CombinedOutput(); err != nil {
			return fmt.Errorf("NAT needs nftables: %w: %s", err, said)
		}
		return os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0)
	})
}

// plugInBehindNAT lays a cable from the calling thread's router to the ith of its boxes.
func (s subnet) plugInBehindNAT(i int, box netns.NsHandle, tcp TCP) error {
	self := privateAddr(firstBoxNumber + i)
	gateway := privateAddr(routerNumber)
	near, err := layCable(fmt.Sprintf("lan%d", i), "eth1", box)
	if err != nil {
		return err
	}
	return errors.Join(assign(near, gateway), adjoin(near, self, hostEnd, gateway), within(box, func() error {
		far, err := raise("eth1")
		if err != nil {
			return err
		}
		site := netip.PrefixFrom(privateAddr(0), 16)
		return errors.Join(
			assign(far, self),
			adjoin(far, gateway, labEnd, self),
			routeThrough(gateway, everywhere(), self, tcp, 0),
			routeThrough(s.addr(gatewayNumber), site, self, tcp, 0))
	}))
}

// ruleset is a NAT relay router's: it answers nothing itself, and lets in only the replies to what went out.
func (r *router) ruleset() string {
	var masquerade strings.Builder
	for i := range r.boxes {
		first := firstPublicPort + i*r.portsPerBox()
		fmt.Fprintf(&masquerade, "ip saddr %s meta l4proto { tcp, udp } masquerade to :%d-%d\n",
			privateAddr(firstBoxNumber+i), first, first+r.portsPerBox()-1)
	}
	return `table ip venue {
		chain input { type filter hook input priority filter; policy drop; }
		chain forward {
			type filter hook forward priority filter; policy drop;
			ct state established,related accept
			ct state new iifname "lan*" oifname "eth0" accept
		}
		chain postrouting {
			type nat hook postrouting priority srcnat;
			` + masquerade.String() + `
		}
	}`
}
