package box

import (
	"net/netip"
	"slices"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/address"
)

// whereabouts is where the box is. tracker is nil until the network has been wired.
type whereabouts struct {
	finder  address.Finder
	atStart address.Place
	tracker *address.Tracker
}

// findAddress works out where the box is as it starts. given is the operator's word, if any.
func (b *box) findAddress(given string, seeds []roster.Member) string {
	listening, _ := netip.ParseAddrPort(b.ports.peer.Addr().String()) // a TCP listener's always parses
	w := &b.whereabouts
	w.finder = address.Finder{Host: address.ThisHost{}, Given: given, Listening: listening, Proxied: b.cfg.Proxy != ""}
	peers := address.RoutePeers(b.self, seeds)
	if b.cfg.Join != "" {
		peers = append(slices.Clip(peers), b.cfg.Join)
	}
	w.atStart = w.finder.Find(peers)
	return w.atStart.Addr
}

// status is how the box is reached now.
func (w *whereabouts) status() address.Status { return w.tracker.Status() }
