package publish

import (
	"context"
	"slices"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// onePieceBytes leaves room in a message for the seal and the label.
const onePieceBytes = 12 * object.ChunkBytes

// StandingOrders is what publishing needs of *orders.Orders, which describes each method.
type StandingOrders interface {
	Mark(draft object.Record) object.UploadID
	FloorCost(draft object.Record) (_ func(roster.Site) int, maxBytes int64)
	Dispatch(draft object.Record, intent []byte, hashes object.ChunkHashes, chunks [][]byte, holders []roster.Member) (label []byte)
	Held(upload object.UploadID, label []byte, index int, data []byte)
}

// checkOrders puts the draft in its series. If that is ordered, the floor goes where it will be read.
// It returns how many chunks to read before any is sent, since only a body that is held whole can be dispatched.
func (u *upload) checkOrders() (chunks int) {
	if u.cfg.Orders == nil {
		return headChunks
	}
	u.draft.Upload = u.cfg.Orders.Mark(u.draft)
	cost, maxBytes := u.cfg.Orders.FloorCost(u.draft)
	if cost == nil || u.body.declared > maxBytes {
		return headChunks
	}
	u.cost = cost
	return int(maxBytes/object.ChunkBytes) + 1 // one more, to see the end
}

// dispatch sends an ordered body on its way, when its first holders have been chosen and before they are sent anything.
func (u *upload) dispatch(holders []roster.Member) {
	if len(u.undispatched) == 0 { // these are later holders, and the first are being filled
		return
	}
	if u.cost != nil && len(holders) > 0 {
		u.label = u.cfg.Orders.Dispatch(u.draft, u.intent, u.body.hashes, u.undispatched, holders)
	}
	isShort := u.draft.Size <= object.ChunkBytes || u.draft.Size <= ownChunks*object.ChunkBytes && u.load.hasLinkToSpare()
	if isShort || u.label != nil && u.draft.Size <= onePieceBytes {
		u.onePiece = slices.Concat(u.undispatched...)
	}
	u.undispatched = nil
}

// fill gets a whole body to one box, and has it sealed. If the body is short, or readers are about to ask for it, its seal
// goes with its bytes, and not a round trip after them. On a full link chunks are better: they take turns, and show its rate sooner.
func (u *upload) fill(ctx context.Context, to roster.Member, from source) error {
	if u.onePiece == nil {
		return u.copyTo(ctx, to, from)
	}
	return u.send(ctx, to.Box, u.sealPiece(u.onePiece))
}

// labelFor is a piece's Label. A holder at home gets none, since the publisher feeds its own site.
func (u *upload) labelFor(holder roster.Box, p piece) []byte {
	if m, _ := u.cfg.Ledger.Roster().Lookup(holder); len(p.Bytes) == 0 || m.Site == u.cfg.Net.Self().Site {
		return nil
	}
	return u.label
}

// A Receiver is a holder's end of publishing.
type Receiver interface {
	// PassOnTo has a holder pass on the chunks that others have ordered, as they come to be saved.
	PassOnTo(StandingOrders)
}

func (r *receiver) PassOnTo(orders StandingOrders) { r.orders = orders }

func (r *receiver) passOn(p piece) {
	if r.orders == nil || len(p.Label) == 0 {
		return
	}
	index := int(p.Offset / object.ChunkBytes)
	for chunk := range slices.Chunk(p.Bytes, object.ChunkBytes) {
		r.orders.Held(p.Upload, p.Label, index, chunk)
		index++
	}
}
