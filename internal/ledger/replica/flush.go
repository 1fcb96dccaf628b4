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
	for r.awaitFlush(ctx) {
		for err := r.flush(); err != nil; err = r.flush() {
			r.slog.Error("could not flush the catalogue", "err", err)
			if !sleep.For(ctx, flushRetry) {
				return
			}
		}
	}
}

// awaitFlush waits for a checkpoint and then, unless they are coming fast, for its turn. It reports false if ctx ended.
func (r *Replica) awaitFlush(ctx context.Context) bool {
	var turn <-chan time.Time
	for began := time.Now(); ctx.Err() == nil; {
		switch unsaved := r.Catalog.Store().Unsaved(); {
		case unsaved > 1 || unsaved == 1 && (time.Since(began) < flushDelay || !r.IsAgreed()):
			return true
		case unsaved == 1 && turn == nil:
			turn = time.After(rand.N(flushDelay))
		}
		select {
		case <-r.flushWanted:
		case <-turn:
			return true
		case <-ctx.Done():
		}
	}
	return false
}

func (r *Replica) askForFlush() {
	select {
	case r.flushWanted <- struct{}{}:
	default:
	}
}

// flush also trims the log, even after a failure, since that room may be what it lacks.
// Unless room is short, the log goes on from every checkpoint that is kept, so whoever takes one can follow.
func (r *Replica) flush() error {
	defer r.Flushed.Raise()
	store := r.Catalog.Store()
	before := store.DiskBytes()
	err := r.Spare().Lend(store.Flush)
	r.Spare().Take(before - store.DiskBytes())
	r.mu.Lock()
	defer r.mu.Unlock()
	r.reviewLocked()
	saved := store.Saved()
	if r.Spare().IsShort() {
		saved = saved[:1]
	}
	oldest := catalog.CheckpointOf(saved[len(saved)-1])
	return errors.Join(err, r.log.Trim(oldest.Mark.Position))
}
