package box

import (
	"context"
	"io"

	"harborline.example/tidewater/internal/frontend/admin"
	"harborline.example/tidewater/internal/object"
)

func (b *box) recovery() admin.Recovery {
	return admin.Recovery{
		Network: b.credentials.NetworkID(),
		Ledger:  b.ledger,
		Short: func(ctx context.Context, after object.Version) ([]object.Record, object.Version, error) {
			return b.repairer.Short(ctx, after, b.census.Audit)
		},
		Restore: b.repairer.Restore,
		Pull: func(ctx context.Context, rec object.Record, w io.Writer) error {
			return b.delivery.Pull(ctx, rec, b.ledger.FloorHolders(rec), true, w)
		},
	}
}
