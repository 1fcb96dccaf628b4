package peers

import (
	"context"
	"net"
	"net/netip"

	"harborline.example/tidewater/internal/devnet/links"
	"harborline.example/tidewater/internal/devnet/ports"
	"harborline.example/tidewater/internal/devnet/process"
	"harborline.example/tidewater/lab/bench/packets"
	"harborline.example/tidewater/lab/bench/system"
)

// A ground is where the caches and their origin stand, and how they reach each other.
type ground interface {
	links.Controls
	// addrs are where a box listens for clients, for other boxes, and for clients by TLS.
	addrs(box string) (edge, shield, secure string)
	listenAtOrigin() (net.Listener, error)
	// route is what one host dials to reach target, which is an address of another.
	route(from, to, target string) (string, error)
	host(box string) process.Host
}

func newGround(ctx context.Context, config system.Config, t links.Topology) (ground, error) {
	if config.Packets != "" {
		hosts, err := packets.Start(t, config.Packets)
		if err != nil {
			return nil, err
		}
		return onPackets{hosts}, nil
	}
	var names []string
	for _, site := range t.Sites {
		for _, box := range site.Boxes {
			names = append(names, box, shieldPort(box), securePort(box))
		}
	}
	lease, err := ports.Reserve(config.Dir, names)
	if err != nil {
		return nil, err
	}
	fabric, err := links.Start(ctx, t)
	if err != nil {
		lease.Close()
		return nil, err
	}
	return onStreams{fabric, lease}, nil
}

// onStreams has everything on loopback, with a port of the relay for each route.
type onStreams struct {
	*links.Fabric
	lease *ports.Lease
}

func shieldPort(box string) string { return box + "/shield" }
func securePort(box string) string { return box + "/tls" }

func (g onStreams) addrs(box string) (edge, shield, secure string) {
	return g.lease.Addr(box), g.lease.Addr(shieldPort(box)), g.lease.Addr(securePort(box))
}

func (onStreams) listenAtOrigin() (net.Listener, error) { return net.Listen("tcp", "127.0.0.1:0") }

func (g onStreams) route(from, to, target string) (string, error) { return g.Forward(from, to, target) }

func (onStreams) host(string) process.Host { return nil }

func (g onStreams) Close() error {
	defer g.lease.Close()
	return g.Fabric.Close()
}

// onPackets has each on a host of its own.
type onPackets struct{ packets.Network }

const (
	edgeHostPort   = 8080
	shieldHostPort = 8081
	secureHostPort = 8443
)

func (g onPackets) at(host string, port uint16) string {
	return netip.AddrPortFrom(g.IP(host), port).String()
}

func (g onPackets) addrs(box string) (edge, shield, secure string) {
	return g.at(box, edgeHostPort), g.at(box, shieldHostPort), g.at(box, secureHostPort)
}

func (g onPackets) listenAtOrigin() (listener net.Listener, err error) {
	err = g.Within(originHost, func() (err error) {
		listener, err = net.Listen("tcp", g.at(originHost, edgeHostPort))
		return err
	})
	return listener, err
}

func (onPackets) route(_, _, target string) (string, error) { return target, nil }

func (g onPackets) host(box string) process.Host { return func() error { return g.Enter(box) } }
