package publish

import (
	"context"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// If a recovery gives versions up, their tickets' positions are all that orders them in lost+found. So each must be
// at or after the version before it, and short of its own. A box that was a moment behind has taken one that is too early.

// reorder gives the holders of a committed upload a later ticket, if it needs one.
func (u *upload) reorder(ctx context.Context, rec object.Record) error {
	previous := rec.Previous
	if u.draft.Staged {
		newest, _ := u.cfg.Ledger.Newest(rec.Name)
		previous = min(newest.Version, rec.Version-1)
	}
	if previous <= u.ticket.Since || u.draft.Origin != nil || u.draft.Upload.IsEncoded() {
		return nil
	}
	message, err := u.intentAfter(previous, u.draft, u.ticket.Until)
	if err != nil {
		return err
	}
	var holders errgroup.Group
	for m, failure := range u.outcomes {
		if failure == nil {
			holders.Go(func() error {
				_, err := u.call(ctx, m.Box, message)
				return err
			})
		} else if failure == errNotNeeded { // it may have sealed a copy all the same
			u.cfg.Net.Send(m.Box, message)
		}
	}
	return holders.Wait()
}

// intentAfter makes the message that has a holder order its file after a version.
func (p *Publisher) intentAfter(previous object.Version, file object.Record, until uint64) (peer.Message, error) {
	file.Version = 0 // or that would be its position
	place := p.cfg.Ledger.PlaceOf(previous)
	intent, err := p.cfg.Ledger.SignIntent(file, ledger.Ticket{Since: place.Position, HistoryID: place.HistoryID, Until: until})
	return peer.Message{Kind: peer.KindStage, Class: peer.Bulk, Body: wire.Encode(piece{Upload: file.Upload, Intent: intent})}, err
}
