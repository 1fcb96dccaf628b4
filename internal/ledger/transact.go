package ledger

import (
	"context"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
)

// Transact commits a transaction, and returns its position once that is on three boxes in two sites.
// After a Conflict it had no effect, and this box has the entries that it conflicted with.
func (w *Writer) Transact(ctx context.Context, bucket string, t object.Transaction) (object.Version, error) {
	if err := w.view.checkRoom(object.NoRoom); err != nil {
		return 0, err
	}
	now := object.Record{PublishedUnixMs: w.calendar.Now().UnixMilli()}
	result, err := w.write(ctx, catalog.Command{Op: catalog.OpTransact, Key: bucket, Transaction: &t, Record: now})
	return result.Position, err
}

// Receipt finds a call to a service that has taken effect under an Idempotency-Key.
func (view *View) Receipt(id object.ReceiptID) (object.Receipt, bool) {
	return view.catalog.Receipt(id)
}

// First returns the newest record of the first name that begins with prefix and comes after another. It may be a deletion.
func (view *View) First(prefix, after string) (object.Record, bool) {
	return view.under(prefix).First(prefix, after)
}

// FirstFile is First, but passes over as many deletions as it cheaply can. passed is at or above their versions.
func (view *View) FirstFile(prefix, after string) (r object.Record, ok bool, passed object.Version) {
	return view.under(prefix).FirstFile(prefix, after)
}

// Save returns once an entry that this box has is on three boxes in two sites. Its own write may have ended before that.
func (w *Writer) Save(ctx context.Context, position object.Version) error {
	return w.savers.await(ctx, position, w.config.Self.Box, nil)
}

// LastWritten is the position of a name's latest write, as a fence is tested against it.
func (view *View) LastWritten(name object.Name) object.Version { return view.catalog.LastWritten(name) }
