package replica

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// Nothing waits for a flush: the log already has every entry. But what is unflushed must be replayed at a start.
	flushBytes = 3 << 19
	flushEvery = 2 * time.Minute
	// A flush that is due waits for one to three times flushDelay. All boxes have the same entries, and would otherwise flush
	// at the same instant. And it often falls due in catching up after a start or a heal, when readers need the CPU most.
	flushDelay = 10 * time.Second
	// A flush also reads every row, so a large catalogue waits until about a sixteenth of it has changed, or for flushAtLatest.
	flushBytesPerRecord = 25
	flushAtLatest       = time.Hour
)

// askForFlush wakes keepFlushing, which sees for itself whether one is due.
func (r *Replica) askForFlush() {
	select {
	case r.flushWanted <- struct{}{}:
	default:
	}
}

// keepFlushing bounds both the changes in memory and the log on disk, which can be trimmed only as far as the last flush.
func (r *Replica) keepFlushing(ctx context.Context) {
	var saved object.Version
	for r.awaitFlush(ctx) {
		for {
			position := r.Position()
			err := r.Catalog.Flush()
			if err == nil {
				saved = position
			}
			// Also after a failure, since the room that it frees may be what the flush lacks.
			err = errors.Join(err, r.log.Trim(saved))
			if err == nil {
				break
			}
			r.slog.Error("could not flush the catalogue", "err", err)
			if !sleep.For(ctx, flushDelay) {
				return
			}
		}
	}
}

// awaitFlush waits until the next flush is due. It reports false if ctx ended.
func (r *Replica) awaitFlush(ctx context.Context) bool {
	for began := time.Now(); !r.mustFlushAtOnce(); {
		select {
		case <-ctx.Done():
			return false
		case <-time.After(flushEvery/2 + rand.N(flushEvery)):
			if time.Since(began) >= flushAtLatest || !r.littleHasChanged() {
				return true
			}
		case <-r.flushWanted:
			if r.Catalog.Unflushed() >= flushBytes { // otherwise it was for the log, or from before the last flush
				return r.delayFlush(ctx)
			}
		}
	}
	return ctx.Err() == nil
}

// delayFlush waits for a flush's turn, or until changes have piled up. It reports false if ctx ended.
func (r *Replica) delayFlush(ctx context.Context) bool {
	turn := time.After(flushDelay + rand.N(2*flushDelay))
	for !r.mustFlushAtOnce() {
		select {
		case <-r.flushWanted:
		case <-turn:
			return true
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// mustFlushAtOnce reports whether changes or entries have piled up. An entry need not change anything.
func (r *Replica) mustFlushAtOnce() bool {
	return r.Catalog.Unflushed() >= tables.BulkBytes || r.log.Overgrown()
}

// littleHasChanged reports whether the changes since the last flush are too few to be worth reading every row for.
func (r *Replica) littleHasChanged() bool {
	return int64(r.Catalog.Unflushed()) < r.Catalog.Summary().Records*flushBytesPerRecord
}
