package replica

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// Nothing waits for a flush, since the log has every entry. So each is put off by up to flushDelay, or all boxes would flush at the same instant.
	flushDelay = 3 * time.Second
	// flushRetry is the time between tries on a disk that is full or failing.
	flushRetry = 10 * time.Second
)

// keepFlushing saves the catalogue's checkpoints as they are cut.
func (r *Replica) keepFlushing(ctx context.Context) {
	for {
		select {
		case <-r.flushWanted:
		case <-ctx.Done():
			return
		}
		for delay := rand.N(flushDelay); r.Catalog.Store().Unsaved() > 0 && sleep.For(ctx, delay); delay = flushRetry {
			err := r.flush()
			if err == nil {
				break
			}
			r.slog.Error("could not flush the catalogue", "err", err)
		}
	}
}

func (r *Replica) askForFlush() {
	select {
	case r.flushWanted <- struct{}{}:
	default:
	}
}

// flush also trims the log, even after a failure, since that room may be what it lacks.
// The log goes on from every checkpoint that is kept, so whoever takes one can follow.
func (r *Replica) flush() error {
	defer r.Flushed.Raise()
	err := r.Catalog.Store().Flush()
	saved := r.Catalog.Store().Saved()
	oldest := catalog.CheckpointOf(saved[len(saved)-1])
	return errors.Join(err, r.log.Trim(oldest.Mark.Position))
}
