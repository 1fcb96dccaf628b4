package keep

import (
	"context"

	"harborline.example/tidewater/internal/api"
	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// FloorPublisher is what a Trusted holder needs of *publish.Publisher.
type FloorPublisher interface {
	api.Publisher
	PublishIf(ctx context.Context, in api.Upload, check func(draft object.Record) error) (object.Record, error)
}

// Publisher wraps one so that it acknowledges a version only once a trusted box has it, unless it may go unkept.
//
// The bytes pass through this box anyway. So it writes them to its own disk while the holders write theirs, and no link carries them again.
func (k *TrustedHolder) Publisher(floor FloorPublisher) api.Publisher {
	return publisher{FloorPublisher: floor, k: k}
}

type publisher struct {
	FloorPublisher
	k *TrustedHolder
}

// Publish implements api.Publisher.
func (p publisher) Publish(ctx context.Context, in api.Upload) (object.Record, error) {
	k := p.k
	body := &tee{k: k, in: in.Body, size: in.Size}
	defer body.discard()
	if k.isNeeded() && !in.IsEncoded && in.Size != 0 && in.Joined == nil {
		in.Body = body
	}
	var isBare bool
	var reservedAt roster.Box
	var upload object.UploadID
	rec, err := p.PublishIf(ctx, in, func(draft object.Record) error {
		members := k.cfg.Ledger.Roster()
		isBare = k.isNeeded() && custody.IsExposed(draft, members) && len(custody.TrustedAmong(draft.Holders, members)) == 0
		if !isBare || body.isWritten() {
			return nil
		}
		var err error
		upload = draft.Upload
		reservedAt, err = k.reserveFirstCopy(ctx, draft) // so that what can't be kept is not recorded either
		return err
	})
	if err != nil && reservedAt != "" {
		k.endReservation(ctx, reservedAt, upload)
	}
	if err != nil || !isBare || body.install(rec) {
		return rec, err
	}
	err = k.keepFirst(ctx, copyRequest{Record: rec, Urgent: true, Bytes: body.whole(rec.Size)}, reservedAt, body.isLate)
	if err != nil {
		// The record is committed, so there is nothing to settle.
		return rec, &api.Unanswered{Err: api.ErrWithheld(rec.Version), Settle: func(context.Context) error { return nil }}
	}
	return rec, nil
}
