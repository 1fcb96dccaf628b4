package box

import (
	"cmp"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"harborline.example/tidewater/internal/sys/durable"
	"harborline.example/tidewater/internal/transport/address"
	"harborline.example/tidewater/internal/transport/identity"
)

// ownAddressFile, among the credentials, has the address that `init` was given, once that has been seen to be this host's own, and no port forward.
const ownAddressFile = "own-address"

// whereabouts is where the box is. tracker is nil until the network has been wired.
type whereabouts struct {
	finder  address.Finder
	atStart address.Place
	tracker *address.Tracker
	// forwardsRiders is the place at which the riders' port was last seen to be forwarded too.
	forwardsRiders atomic.Pointer[address.Place]
}

// findAddress works out where the box is as it starts.
func (b *box) findAddress(host address.Host, notes identity.Notes) string {
	listening, _ := netip.ParseAddrPort(b.ports.peer.Addr().String()) // a TCP listener's always parses
	w := &b.whereabouts
	w.finder = address.Finder{Host: host, Given: cmp.Or(b.cfg.Advertise, notes.Advertise), Listening: listening, Proxied: b.cfg.Proxy != ""}
	peers := address.RoutePeers(b.self, notes.Seeds)
	if b.cfg.Join != "" {
		peers = append(slices.Clip(peers), b.cfg.Join)
	}
	isInits := b.cfg.Advertise == "" && notes.Advertise != ""
	path := filepath.Join(b.cfg.CredentialsDir, ownAddressFile)
	own, _ := os.ReadFile(path) // only a first box has one
	wasOwn := isInits && string(own) == notes.Advertise
	w.finder.GivenWasOwn = wasOwn
	w.atStart = w.finder.Find(peers)
	if isInits && w.finder.GivenWasOwn && !wasOwn {
		if err := durable.WriteFile(path, []byte(notes.Advertise)); err != nil {
			b.log.Warn("if this host's address changes, the box will have to be given --advertise", "err", err)
		}
	}
	return w.atStart.Addr
}

// status is how the box is reached now.
func (w *whereabouts) status() address.Status { return w.tracker.Status() }
