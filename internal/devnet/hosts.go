package devnet

import (
	"net/netip"

	"harborline.example/tidewater/internal/devnet/links"
	"harborline.example/tidewater/internal/devnet/process"
)

// Hosts give each box a network of its own, and carry what the boxes send each other, in the relay's place.
type Hosts interface {
	links.Controls
	IP(box string) netip.Addr
	// BehindNAT says that only this process reaches the box at its IP. Other boxes see other addresses, or none.
	BehindNAT(box string) bool
	// Enter moves the calling thread to a box's host, for good.
	Enter(box string) error
}

// firstHostPort is the first of a box's ports on a host of its own.
const firstHostPort = 7400

func (n *Net) hostOf(box string) process.Host {
	if n.hosts == nil {
		return nil
	}
	return func() error { return n.hosts.Enter(box) }
}

// Links is the shaped network between the boxes: their Hosts, or else a *links.Fabric.
func (n *Net) Links() links.Controls {
	if n.hosts != nil {
		return n.hosts
	}
	return n.fabric
}
