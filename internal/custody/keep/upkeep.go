package keep

import (
	"context"
	"slices"
	"time"

	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// scrubBytesPerS goes over 200 GB in about a day.
	scrubBytesPerS = 2_000_000
	// leastScrubBytes stands for the cost of opening a file, however small.
	leastScrubBytes = 32_000
	// scrubRest keeps a nearly empty trusted holder from hashing the same few files over and over.
	scrubRest = 30 * time.Second
)

// tidy frees what has been erased, has the trash trimmed, and has bad copies replaced.
func (k *TrustedHolder) tidy(ctx context.Context) {
	for sleep.Tick(ctx, tick) {
		k.collect()
		k.wakeTrimming()
		k.shelf.trash.SyncNotes()
		k.shelf.removeLeftovers()
		for len(k.shelf.rotted) > 0 {
			v := <-k.shelf.rotted
			k.cfg.Log.Warn("a kept copy is corrupt, and will be replaced", "version", v)
			k.lookSoon(v, changed)
		}
	}
}

// scrub finds rot in the kept copies, which nobody reads. It also has each looked at, since no
// entry tells when other trusted holders make one a surplus.
func (k *TrustedHolder) scrub(ctx context.Context) {
	for sleep.Tick(ctx, scrubRest) {
		for versions := range slices.Chunk(k.shelf.versions(), batch) {
			for _, v := range versions {
				rec, found := k.cfg.Ledger.Lookup(v)
				if found {
					_ = k.shelf.verify(rec) // the shelf reports what it finds
				}
				if !sleep.For(ctx, scrubTime(rec.Size)) {
					return
				}
			}
			for _, v := range versions { // together, since a look is a question to every trusted holder
				k.lookSoon(v, changed)
			}
		}
	}
}

func scrubTime(bytes int64) time.Duration {
	return time.Duration(max(bytes, leastScrubBytes)) * time.Second / scrubBytesPerS
}
