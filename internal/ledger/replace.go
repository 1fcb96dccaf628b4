package ledger

import (
	"context"
	"slices"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// ReplaceHolders names this box, which must be trusted, as a holder of a version, and takes some others off.
// They stay if the version has gained a name since rec was read. Call it only at catalog.Format4 or later.
func (l *Ledger) ReplaceHolders(ctx context.Context, rec object.Record, off []roster.Box) error {
	c := catalog.Command{Op: catalog.OpReplaceHolders}
	for _, box := range off {
		c.Namings = append(c.Namings, catalog.Naming{Version: rec.Version, Box: box, Seen: max(rec.Version, rec.NamedAt)})
	}
	self := l.config.Self.Box
	if !slices.Contains(rec.Holders, self) {
		c.Namings = append(c.Namings, catalog.Naming{Version: rec.Version, Box: self, Sponsor: self})
	}
	return l.submit(ctx, c)
}
