package ledger

import (
	"context"
	"slices"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/naming"
	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// A Consent is a box's word that it may be named as a holder.
type Consent = naming.Consent

// FloorHolders lists the boxes that are believed to have a version's floor copies now, however old rec is: those that
// the ledger names, longest named first, and then any that have announced a copy which it has yet to record.
// It is also where a box that has handed its copy on points to. It sends nothing. Do not modify the list.
func (l *Ledger) FloorHolders(rec object.Record) []roster.Box {
	present, found := l.catalog.Lookup(rec.Version)
	if !found {
		present = rec
	}
	holders := present.Holders
	if slices.ContainsFunc(holders, l.catalog.Removed) {
		holders = slices.DeleteFunc(slices.Clone(holders), l.catalog.Removed)
	}
	for _, box := range l.board.Announced(rec.Version) {
		if !slices.Contains(holders, box) {
			holders = append(slices.Clip(holders), box)
		}
	}
	return holders
}

// HasLeader reports whether this box has lately had news from a leader, so that a request to name a holder may be recorded.
func (l *Ledger) HasLeader() bool { return l.replica.Lease.Within(replica.LeaseTime) }

// Consent gives this box's word that a sponsor may have it named as a holder of a version.
func (l *Ledger) Consent(v object.Version, sponsor roster.Box) Consent {
	return l.courier.Consent(v, sponsor)
}

// Sponsor asks that a box which has consented be named as a holder of a version. This box must be named
// itself, or be trusted. It does not wait, and the request may be lost: Watch tells if it was recorded.
func (l *Ledger) Sponsor(v object.Version, box roster.Box, consent Consent) {
	l.courier.Sponsor(v, box, consent)
}

// Resign asks that this box be taken off a version's holders. Like Sponsor, it does not wait.
func (l *Ledger) Resign(v object.Version) { l.courier.Resign(v) }

// Resigning reports whether this box has signed a resignation that could still be recorded.
func (l *Ledger) Resigning(v object.Version) bool { return l.courier.Resigning(v) }

// AnnounceCopies replaces the list of unrecorded floor copies that this box tells of, to every box in reach.
func (l *Ledger) AnnounceCopies(versions []object.Version) { l.board.Announce(versions) }

func (l *Ledger) newCourier() *naming.Courier {
	return naming.NewCourier(naming.CourierConfig{
		Net:     l.config.Net,
		Catalog: l.catalog,
		Signer:  l.config.Signer,
		Parent:  l.follower.Parent,
		Leading: func() bool {
			_, leading := l.voter.Role()
			return leading
		},
		Propose: func(ctx context.Context, c catalog.Command) error {
			_, err := l.voter.Propose(ctx, c)
			return err
		},
	})
}
