package ledger

import (
	"context"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
)

// ErasuresFrozen reports whether a recovery or a restore has yet to be confirmed. Until then no rule, expiry, quota or deadline erases anything.
func (l *Ledger) ErasuresFrozen() bool { return l.catalog.ErasuresFrozen() }

// IsUnconfirmed reports whether a version is from before such a recovery, and that may have given up its deletion or its successor.
func (l *Ledger) IsUnconfirmed(v object.Version) bool {
	return l.catalog.RecoveredSince(v) && l.catalog.IsInDoubt()
}

// ConfirmRecovery ends both.
func (l *Ledger) ConfirmRecovery(ctx context.Context) error {
	return l.Set(ctx, catalog.FreezeKey, nil)
}
