package replica

import (
	"fmt"

	"harborline.example/tidewater/internal/ledger/catalog"
)

// BeforeFormat has a function called before the replica stores anything of the newest format, and so
// before any other box can get that from it. The function must not call the replica. Its error is the disk's.
func (r *Replica) BeforeFormat(prepare func() error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.beforeFormat = prepare
}

// admitFormatLocked refuses entries or a snapshot of a format that this build would misapply.
// The replica then stays where it is, its lease runs out, and the box marks its answers stale.
func (r *Replica) admitFormatLocked(f catalog.Format) error {
	if f <= r.Catalog.Summary().Format {
		return nil
	}
	if f > catalog.NewestFormat {
		err := fmt.Errorf("the ledger has gone on in format %d, and this build knows only up to %d: upgrade tidewater", f, catalog.NewestFormat)
		r.reportOutdated.Do(func() { r.slog.Error("this box has stopped following the ledger", "err", err) })
		return err
	}
	if f == catalog.NewestFormat && r.beforeFormat != nil {
		return r.Missed(r.Position()+1, r.beforeFormat())
	}
	return nil
}
