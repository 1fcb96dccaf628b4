package catalog

import (
	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
)

// CommittedBy finds a date by which a position had been committed, or zero. It is that of the first write whose box had the position already.
func CommittedBy(position object.Version, later []chain.Entry) (unixMs int64) {
	for _, e := range later {
		c := commandOf(e.Command)
		if c.Fence != nil && c.Fence.Position >= position && c.Record.PublishedUnixMs != 0 {
			return c.Record.PublishedUnixMs
		}
	}
	return 0
}
