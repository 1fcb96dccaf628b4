package ledger

import (
	"context"

	"harborline.example/tidewater/internal/ledger/catalog"
)

// ReleasesHeld reports whether a recovery or a restore has yet to be confirmed. Until then no rule, expiry, quota or deadline releases anything.
func (l *Ledger) ReleasesHeld() bool { return l.catalog.ReleasesHeld() }

// ConfirmRecovery ends that.
func (l *Ledger) ConfirmRecovery(ctx context.Context) error { return l.Set(ctx, catalog.HoldKey, nil) }
