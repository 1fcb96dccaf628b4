package ledger

import (
	"context"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
)

// ErasuresFrozen reports whether a recovery or a restore has yet to be confirmed. Until then no rule, expiry, quota or deadline erases anything.
func (view *View) ErasuresFrozen() bool { return view.catalog.ErasuresFrozen() }

// IsUnconfirmed reports whether a version is from before such a recovery, and that may have given up its deletion or its successor.
func (view *View) IsUnconfirmed(v object.Version) bool {
	return view.catalog.RecoveredSince(v) && view.catalog.IsInDoubt()
}

// ConfirmRecovery ends both.
func (w *Writer) ConfirmRecovery(ctx context.Context) error {
	return w.Set(ctx, catalog.FreezeKey, nil)
}
