package ledger

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
)

// reviewEvery is how often a box looks for signs that its own clock, or its own ledger, is the wrong one.
const reviewEvery = time.Second

// ErrSecondLedger ends Run on a box that founded a ledger, and then met the one that the network already had. Call Discard, and start again.
var ErrSecondLedger = errors.New("this box founded a ledger, but the network already has one")

// CaughtUp refuses while nothing may be answered from the catalogue, not even as stale: while it lacks
// entries that this box once had or could not record, or may be a second ledger. It waits a little for entries that are on their way.
func (l *Ledger) CaughtUp(ctx context.Context) error {
	if l.Unrecorded() != nil {
		return object.Refuse(object.NotNow, "this box's disk is full or failing, so it can't tell which version is the newest; try another box")
	}
	if l.sound.Load() {
		return nil
	}
	if err := l.Regained(ctx); err != nil {
		return err
	}
	if l.unjoined() {
		return object.Refuse(object.NotNow, "no other box has joined this one, so it can't tell what has been published")
	}
	l.sound.Store(l.Position() > 0)
	return nil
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

// owed is how far the catalogue must get before the box knows all that it did before this start, by its entries or by loans.
func (l *Ledger) owed() object.Version { return max(l.replica.Reached(), l.loans.LostUpTo()) }

// hasHeardOfMore reports whether some box in reach says that it has entries which this one lacks.
func (l *Ledger) hasHeardOfMore() bool { return l.Advertised() > l.Position() }

// unjoined reports whether this box has founded a ledger that nobody else has joined. Such a ledger has nothing to lose, and
// may be a second one: a copy of the first box's credentials, taken before it first ran, can't know that it ever did.
func (l *Ledger) unjoined() bool {
	members := l.Roster().Members()
	return len(members) == 1 && members[0].Box == l.config.Self.Box && l.catalog.Summary().Records == 0
}

// mayBeSecondLedger reports whether there is reason to take this ledger for a second one, which would be discarded with all that it holds.
func (l *Ledger) mayBeSecondLedger() bool { return l.config.Copied && l.unjoined() }

// Met tells the ledger of a box that has shown its certificate. That is the only way for a box with no peers to learn of another ledger.
func (l *Ledger) Met(box roster.Box) {
	if len(l.Roster().Members()) <= 1 {
		l.follower.Hint(box, l.Position()+1)
	}
}

// review runs until ctx ends, or the ledger turns out to be a second one.
func (l *Ledger) review(ctx context.Context) error {
	var wasWrong, wasFailing bool
	for sleep.Tick(ctx, reviewEvery) {
		if l.isSecondLedger() {
			return ErrSecondLedger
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
	return nil
}

// isSecondLedger reports whether this box has met a member of another ledger, and has nothing of its own to lose.
// A certificate is given only to a box that some ledger has enrolled, and this ledger never enrolled that one.
func (l *Ledger) isSecondLedger() bool {
	rival := l.replica.Rival()
	if rival == "" || !l.unjoined() {
		return false
	}
	return !l.catalog.Removed(rival) && l.Position() >= l.replica.Reached()
}

// Discard deletes a closed ledger that ended with ErrSecondLedger. The box is then like one that has lost its disk.
func Discard(c Config) error {
	for _, path := range []string{c.Progress.Path, c.BootDate.Path} {
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	aside := c.Dir + ".discarded" // so that a crash leaves all of it or none
	return errors.Join(os.RemoveAll(aside), os.Rename(c.Dir, aside), os.RemoveAll(aside))
}
