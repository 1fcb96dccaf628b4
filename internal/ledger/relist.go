package ledger

import (
	"context"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/roster"
)

// maxReachBytes has room for two addresses and two names.
const maxReachBytes = 320

// self is this box as an announcement gives it. Only Relist changes its Reach.
func (w *Writer) self() roster.Member {
	self := w.config.Self
	listed, _ := w.view.Roster().Lookup(self.Box)
	self.Reach = listed.Reach
	if w.config.Addr != nil {
		self.Addr = w.config.Addr()
	}
	return self
}

// Listable reports whether the roster is current, and whether the ledger's format has room for a Reach.
func (l *Ledger) Listable() (current, reach bool) {
	return l.replica.Lease.Within(replica.LeaseTime), l.Format() >= catalog.Format4
}

// Relist changes what the roster says of where this box is.
func (w *Writer) Relist(ctx context.Context, addr string, reach roster.PackedReach) error {
	self := w.config.Self
	self.Addr = addr
	self.Reach = reach
	return w.submit(ctx, catalog.Command{Op: catalog.OpAnnounce, Member: self})
}

// vouchFor is what the leader will list of an ordinary box's word on itself.
// Riders are steered by the observed address, so that is the one that the leader sees, whatever the box says.
func (d *desk) vouchFor(m roster.Member) roster.Member {
	if len(m.Reach) > maxReachBytes || d.view.Format() < catalog.Format4 {
		m.Reach = ""
	}
	reach := m.Reach.Unpack()
	reach.Observed = ""
	if reach.Hidden && d.config.SeenAt != nil {
		reach.Observed = d.config.SeenAt(m.Box)
	}
	m.Reach = reach.Pack()
	return m
}
