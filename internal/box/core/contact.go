package core

import (
	"context"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
)

// contactEvery is often enough to be heard by a recovery, which listens for 8 s.
const contactEvery = 4 * time.Second

// KeepContact asks the box at an address for news whenever this one has no leader in reach, until ctx ends.
// Every address that this box knows may be dead, and behind NAT nobody can dial it to say so.
func (n *Network) KeepContact(ctx context.Context, addr string) error {
	var contact roster.Box
	for sleep.For(ctx, contactEvery) {
		if n.Ledger.Status().Fresh || n.reachesTrusted(contact) {
			continue
		}
		if !n.isConnectedTo(contact) {
			contact, _ = n.Mesh.Meet(ctx, addr) // in a cut it fails, as every dial does
		}
		if contact != "" {
			n.Ledger.Seek(contact)
		}
	}
	return nil
}

// reachesTrusted reports whether any trusted box but one is connected. That would pass the news on, so an election costs the contact nothing.
func (n *Network) reachesTrusted(except roster.Box) bool {
	for _, m := range n.Ledger.Roster().Members() {
		if m.Trusted && m.Box != except && m.Box != n.Mesh.Self().Box && n.isConnectedTo(m.Box) {
			return true
		}
	}
	return false
}

func (n *Network) isConnectedTo(box roster.Box) bool {
	link := n.Mesh.Link(box)
	return link.Warm && !link.Suspect
}
