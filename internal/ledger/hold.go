package ledger

import (
	"context"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
)

// ReleasesHeld reports whether a recovery or a restore has yet to be confirmed. Until then no rule, expiry, quota or deadline releases anything.
func (l *Ledger) ReleasesHeld() bool { return l.catalog.ReleasesHeld() }

// IsUnconfirmed reports whether a version is from before such a recovery, and that may have given up its deletion or its successor.
func (l *Ledger) IsUnconfirmed(v object.Version) bool {
	return l.catalog.RecoveredSince(v) && l.catalog.IsInDoubt()
}

// ConfirmRecovery ends both.
func (l *Ledger) ConfirmRecovery(ctx context.Context) error { return l.Set(ctx, catalog.HoldKey, nil) }
