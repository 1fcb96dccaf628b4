package core

import (
	"context"
	"fmt"
	"time"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/address"
	"harborline.example/tidewater/internal/transport/enrol"
	"harborline.example/tidewater/internal/transport/mesh"
	"harborline.example/tidewater/internal/transport/moved"
)

// NetworkConfig is what a box needs of its machine to take part in a network.
type NetworkConfig struct {
	// Mesh and Ledger need none of the fields that lead to another part. Ledger's identity, seeds and log are taken from Mesh.
	Mesh   mesh.Config
	Ledger ledger.Config
	// OpenLedger is ledger.Open, or wraps it.
	OpenLedger func(ledger.Config) (*ledger.Ledger, error)
	// Place is where the box is as it starts, and Find is address.Finder's.
	Place address.Place
	Find  func(peers []string) address.Place
}

// A Network is the parts by which a box knows the others, and they know it. Close its Ledger once they have stopped.
type Network struct {
	Mesh    *mesh.Mesh
	Ledger  *ledger.Ledger
	Address *address.Tracker
}

// Connect makes the mesh and the ledger, each of which needs the other.
func Connect(cfg NetworkConfig, add AddPart) (_ *Network, err error) {
	n := &Network{}
	members := func() *roster.Roster { return n.Ledger.Roster() }
	addr := func() string { return n.Address.Status().Addr }
	m := cfg.Mesh
	enroller := &enrol.Server{Credentials: m.Credentials, Log: m.Log}
	var moves *moved.Hints
	m.Roster = members
	m.Elsewhere = func(box roster.Box) []string { return moves.Elsewhere(box) }
	m.Revoked = func(box roster.Box) bool { return n.Ledger.Revoked(box) }
	m.Date = n.date
	m.Position = func() object.Version { return n.Ledger.Position() }
	m.Met = func(box roster.Box) { n.Ledger.Met(box) }
	m.Unenrolled = enroller.Receive
	n.Mesh = mesh.New(m)
	moves = moved.New(n.Mesh, addr, members)

	l := cfg.Ledger
	l.Self = m.Self
	l.Signer = m.Credentials
	l.Seeds = m.Seeds
	l.Log = m.Log
	l.Net = n.Mesh
	l.Addr = addr
	l.SeenAt = n.Mesh.SeenAt
	l.ShutOutOlderBuilds = n.Mesh.ShutOutOlderBuilds
	n.Ledger, err = cfg.OpenLedger(l)
	if err != nil {
		return nil, fmt.Errorf("opening the ledger: %w", err)
	}
	enroller.Register = n.Ledger
	n.Address = address.NewTracker(address.Config{Net: n.Mesh, Register: n.Ledger, Find: cfg.Find, Place: cfg.Place, Seeds: m.Seeds, Log: m.Log})

	add("mesh", n.Mesh.Run)
	add("ledger", n.Ledger.Run)
	add("renewal", enrol.NewRenewer(enroller, n.Mesh).Run)
	add("address", n.Address.Run)
	add("moves", moves.Run)
	return n, nil
}

func (n *Network) date() time.Time {
	date, _ := n.Ledger.Date()
	return date
}

// Settle has other boxes pass this one over until it has caught up, is connected and can be reached. It looks at the ledger every poll.
func (n *Network) Settle(ctx context.Context, poll time.Duration) error {
	n.Mesh.StandAside(true)
	for !n.Ledger.Ready() {
		if !sleep.For(ctx, poll) {
			return ctx.Err()
		}
	}
	if err := n.Mesh.Settle(ctx); err != nil {
		return err
	}
	n.Address.Settle(ctx)
	n.Mesh.StandAside(false)
	return nil
}
