package ledger

import (
	"context"
	"math"
	"time"

	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

// reviewEvery is how often a box looks for signs that its own clock, or its own ledger, is the wrong one.
const reviewEvery = time.Second

// CaughtUp refuses while nothing may be answered from the catalogue, not even as stale: while it lacks
// entries that this box once had or could not record, or may be a second ledger. It waits a little for entries that are on their way.
func (l *Ledger) CaughtUp(ctx context.Context) error {
	if l.Unfit() != nil {
		if l.sound.Load() && l.replica.OnlySyncHangs() {
			return object.ErrSyncHangs
		}
		return object.Refuse(object.NotNow, "this box's disk is full or failing, so it can't tell which version is the newest; try another box")
	}
	if l.sound.Load() {
		return nil
	}
	if err := l.Regained(ctx); err != nil {
		return err
	}
	if l.MayBeSecondLedger() {
		return errForming
	}
	l.sound.Store(l.Position() > 0)
	return nil
}

// WithCatchUpTime is context.WithTimeout for a wait for entries, but does not count the time in which this box's disk is syncing some.
func (f *Freshness) WithCatchUpTime(ctx context.Context, allowed time.Duration) (context.Context, context.CancelFunc) {
	return f.replica.WithCatchUpTime(ctx, allowed)
}

// Regained is the part of CaughtUp that refuses while the catalogue lacks entries that this box once had.
func (l *Ledger) Regained(ctx context.Context) error {
	if l.sound.Load() {
		return nil
	}
	for began := time.Now(); l.Position() < l.owed(); {
		wait, cancel := context.WithTimeout(ctx, reviewEvery/2)
		err := l.Await(wait, l.owed())
		cancel()
		if err == nil {
			continue
		}
		if ctx.Err() != nil || !l.hasHeardOfMore() || time.Since(began) > aloneAfter {
			return object.Refuse(object.NotNow, "this box has come back with an old or empty disk, and has yet to catch up; try again, or try another box")
		}
	}
	return nil
}

// owed is how far the catalogue must get before the box knows all that it did before this start.
func (l *Ledger) owed() object.Version {
	if l.excerpts.HasLostTrack() {
		return math.MaxUint64
	}
	return max(l.replica.Reached(), l.replica.Noted(), l.replica.Borrowed())
}

// hasHeardOfMore reports whether some box in reach says that it has entries which this one lacks.
func (l *Ledger) hasHeardOfMore() bool { return l.Advertised() > l.Position() }

// review runs until ctx ends.
func (l *Ledger) review(ctx context.Context) {
	var wasWrong, wasFailing bool
	for sleep.Tick(ctx, reviewEvery) {
		l.seekFormed()
		l.excerpts.Review(l.Advertised())
		if l.follower.Standing().Lacks != 0 && !l.replica.Lease.Within(replica.LeaseTime) {
			l.excerpts.KeepInTouch()
		}
		ahead := l.clockError()
		if ahead != 0 && !wasWrong {
			l.config.Log.Error("this box's clock is wrong, so it goes by the voters' time", "ahead_by", ahead, "voters_time", l.Now().UTC())
		} else if ahead == 0 && wasWrong {
			l.config.Log.Info("this box's clock agrees with the voters' again")
		}
		wasWrong = ahead != 0

		err := l.keepDate()
		if err != nil && !wasFailing {
			l.config.Log.Warn("a restart in a cut would leave this box without the date", "err", err)
		}
		wasFailing = err != nil
	}
}
