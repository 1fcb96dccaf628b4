package ledger

import (
	"context"
	"slices"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/voting"
	"harborline.example/tidewater/internal/object"
)

// Transact commits a transaction, and returns its position once that is on three boxes in two sites.
// After a Conflict it had no effect, and this box has the entries that it conflicted with.
func (l *Ledger) Transact(ctx context.Context, bucket string, t object.Transaction) (object.Version, error) {
	if err := l.checkRoom(object.NoRoom); err != nil {
		return 0, err
	}
	now := object.Record{PublishedUnixMs: l.Now().UnixMilli()}
	result, err := l.write(ctx, catalog.Command{Op: catalog.OpTransact, Key: bucket, Transaction: &t, Record: now})
	return result.Position, err
}

// proposeTransaction is the leader's. It first lets the publishers who have claims to the transaction's names have their turns,
// or a busy service at a near box would keep a far publisher from ever changing one.
func (l *Ledger) proposeTransaction(ctx context.Context, c catalog.Command) (voting.Receipt, error) {
	l.claims.mu.Lock()
	open := slices.Clone(l.claims.open)
	l.claims.mu.Unlock()
	for _, rival := range open {
		isClaimed := func(r object.Read) bool {
			return rival.target.Overlaps(catalog.Target{Scope: c.Key, Part: r.Subject.Key})
		}
		if c.Transaction == nil || !slices.ContainsFunc(c.Transaction.Reads, isClaimed) {
			continue
		}
		select {
		case <-rival.ended:
		case <-ctx.Done():
			return voting.Receipt{}, ctx.Err()
		}
	}
	return l.proposeVetted(ctx, c)
}

// Receipt finds a call to a service that has taken effect under an Idempotency-Key.
func (l *Ledger) Receipt(id object.ReceiptID) (object.Receipt, bool) { return l.catalog.Receipt(id) }

// First returns the newest record of the first name that begins with prefix and comes after another. It may be a deletion.
func (l *Ledger) First(prefix, after string) (object.Record, bool) {
	return l.catalog.First(prefix, after)
}

// Save returns once an entry that this box has is on three boxes in two sites. Its own write may have ended before that.
func (l *Ledger) Save(ctx context.Context, position object.Version) error {
	return l.savers.await(ctx, position, l.config.Self.Box, nil)
}
