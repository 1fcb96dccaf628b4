package packets

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"runtime"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"

	"harborline.example/tidewater/lab/bench/packets/shape"
)

// cableMTU is for clients, whom it serves as cheaply as loopback would. The route to other hosts has a wire's.
const cableMTU = 65535

// Every cable has the same three Ethernet addresses on it, so nothing need be asked by ARP.
const (
	hostEnd    = 1
	labEnd     = 2
	carrierEnd = 3
)

func mac(end byte) [6]byte { return [6]byte{2, 0, 0, 0, 0, end} }

// A subnet is one network's addresses, 10.N.0.0/16: the lab, the gateway that the carriers stand for, and then the hosts.
type subnet byte

const (
	labNumber       = 1
	gatewayNumber   = 2
	firstHostNumber = 256
	mostHosts       = 1<<16 - 256
)

func (s subnet) addr(number int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, byte(s), byte(number >> 8), byte(number)})
}

func (s subnet) host(i int) netip.Addr { return s.addr(firstHostNumber + i) }

// index is negative for an address that can't be a host's.
func (s subnet) index(addr netip.Addr) int {
	if b := addr.As4(); b[0] == 10 && b[1] == byte(s) {
		return int(b[2])<<8 + int(b[3]) - firstHostNumber
	}
	return -1
}

// claimSubnet takes the first that no other network of this lab has had, by giving the lab its address there.
func claimSubnet() (subnet, error) {
	loopback, err := raise("lo")
	if err != nil {
		return 0, err
	}
	for s := subnet(1); s != 0; s++ {
		if err := assign(loopback, s.addr(labNumber)); !errors.Is(err, unix.EEXIST) {
			return s, err
		}
	}
	return 0, errors.New("every subnet has been used")
}

// onThread calls do on a thread that move has put in another network namespace, and then brings the thread back.
func onThread(move, do func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		home, err := netns.Get()
		if err == nil {
			err = move()
			if err == nil {
				err = do()
			}
			if netns.Set(home) == nil { // or else the thread ends with this goroutine
				runtime.UnlockOSThread()
			}
			home.Close()
		}
		result <- err
	}()
	return <-result
}

func newNamespace() (ns netns.NsHandle, err error) {
	err = onThread(func() (err error) {
		ns, err = netns.New()
		return err
	}, func() error { return nil })
	return ns, err
}

func within(ns netns.NsHandle, do func() error) error {
	return onThread(func() error { return netns.Set(ns) }, do)
}

// plugIn lays a cable from the lab to host i, sets up both ends, and returns the lab's.
func (s subnet) plugIn(i, riders int, ns netns.NsHandle, tcp TCP) (device int, err error) {
	cable, err := layCable(fmt.Sprintf("host%d.%d", s, i), "eth0", ns)
	if err != nil {
		return 0, err
	}
	return cable.Attrs().Index, errors.Join(within(ns, func() error { return s.setUpHost(i, riders, tcp) }), adjoin(cable, s.host(i), hostEnd, s.addr(labNumber)))
}

// layCable joins the calling thread's namespace to another, and raises the near end.
func layCable(name, farName string, ns netns.NsHandle) (netlink.Link, error) {
	near := mac(labEnd)
	far := mac(hostEnd)
	attributes := netlink.NewLinkAttrs()
	attributes.Name = name
	attributes.MTU = cableMTU
	attributes.HardwareAddr = near[:]
	veth := netlink.NewVeth(attributes)
	veth.PeerName = farName
	veth.PeerHardwareAddr = far[:]
	veth.PeerNamespace = netlink.NsFd(ns)
	if err := netlink.LinkAdd(veth); err != nil {
		return nil, fmt.Errorf("making a veth device: %w", err)
	}
	return raise(name)
}

func (s subnet) setUpHost(i, riders int, tcp TCP) error {
	if _, err := raise("lo"); err != nil {
		return err
	}
	cable, err := raise("eth0")
	if err != nil {
		return err
	}
	restart := "0"
	riderWindow := uint32(tunedRiderWindow)
	if tcp == Stock {
		restart = "1"
		riderWindow = 0
	}
	return errors.Join(
		assign(cable, s.host(i)),
		adjoin(cable, s.addr(labNumber), labEnd, s.host(i)),
		adjoin(cable, s.addr(gatewayNumber), carrierEnd, s.host(i)),
		routeThrough(s.addr(gatewayNumber), everywhere(), s.host(i), tcp, 0),
		routeThrough(s.addr(gatewayNumber), netip.PrefixFrom(s.host(riders), 32), s.host(i), tcp, riderWindow),
		os.WriteFile("/proc/sys/net/ipv4/tcp_slow_start_after_idle", []byte(restart), 0))
}

func raise(device string) (netlink.Link, error) {
	link, err := netlink.LinkByName(device)
	if err != nil {
		return nil, err
	}
	return link, netlink.LinkSetUp(link)
}

func only(addr netip.Addr) *net.IPNet { return netlink.NewIPNet(addr.AsSlice()) }

func assign(link netlink.Link, addr netip.Addr) error {
	return netlink.AddrAdd(link, &netlink.Addr{IPNet: only(addr)})
}

// adjoin says that other is at an end of the cable. Clients' connections go that way, and are spared the cost of BBR's pacing.
func adjoin(cable netlink.Link, other netip.Addr, end byte, self netip.Addr) error {
	device := cable.Attrs().Index
	address := mac(end)
	return errors.Join(
		netlink.NeighAdd(&netlink.Neigh{LinkIndex: device, State: netlink.NUD_PERMANENT, IP: other.AsSlice(), HardwareAddr: address[:]}),
		netlink.RouteAdd(&netlink.Route{LinkIndex: device, Scope: netlink.SCOPE_LINK, Dst: only(other), Src: self.AsSlice(), Congctl: "cubic"}))
}

func everywhere() netip.Prefix { return netip.PrefixFrom(netip.IPv4Unspecified(), 0) }

// routeThrough sets a route to other hosts. The congestion control is the route's, since a namespace's default must be
// on a list that belongs to the whole machine. A locked one refuses programs their own choice, as that list does on a
// stock kernel. The request is put together here because netlink.Route can't express that lock.
func routeThrough(gateway netip.Addr, to netip.Prefix, self netip.Addr, tcp TCP, initialWindow uint32) error {
	congestion := "bbr"
	if tcp == Stock {
		congestion = "cubic"
	}
	metrics := nl.NewRtAttr(unix.RTA_METRICS, nil)
	metrics.AddRtAttr(unix.RTAX_MTU, nl.Uint32Attr(shape.MTU))
	metrics.AddRtAttr(unix.RTAX_CC_ALGO, nl.ZeroTerminated(congestion))
	if initialWindow != 0 {
		metrics.AddRtAttr(unix.RTAX_INITCWND, nl.Uint32Attr(initialWindow))
	}
	if tcp == Stock {
		metrics.AddRtAttr(unix.RTAX_LOCK, nl.Uint32Attr(1<<unix.RTAX_CC_ALGO))
	}
	route := nl.NewRtMsg()
	route.Family = unix.AF_INET
	route.Dst_len = uint8(to.Bits())
	request := nl.NewNetlinkRequest(unix.RTM_NEWROUTE, unix.NLM_F_CREATE|unix.NLM_F_REPLACE|unix.NLM_F_ACK)
	request.Data = []nl.NetlinkRequestData{route, nl.NewRtAttr(unix.RTA_DST, to.Addr().AsSlice()),
		nl.NewRtAttr(unix.RTA_GATEWAY, gateway.AsSlice()), nl.NewRtAttr(unix.RTA_PREFSRC, self.AsSlice()), metrics}
	if _, err := request.Execute(unix.NETLINK_ROUTE, 0); err != nil {
		return fmt.Errorf("routing with %[1]s (is the kernel's tcp_%[1]s module loaded?): %[2]w", congestion, err)
	}
	return nil
}
