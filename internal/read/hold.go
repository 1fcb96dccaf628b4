package read

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/admission"
	"harborline.example/tidewater/internal/roster"
)

// A read whose client would rather wait than be refused is held. This file says what such a read
// waits for, and held.go is the queue in which it waits.

// A held read is never tried again sooner than leastPause. If no event can say when to try, the
// pause doubles up to longestPause.
const (
	leastPause   = 250 * time.Millisecond
	longestPause = 4 * time.Second
)

// A setback is a refusal that may not last, and what must change for that.
type setback struct {
	error
	// lacksEntries is set if the box must first hear more of the ledger than it had at position.
	lacksEntries bool
	position     object.Version
	// silent are boxes that may have a copy, if none is in reach.
	silent []roster.Box
}

func (s *setback) Unwrap() error { return s.error }

// hold tries a read until it is answered, its client's patience ends, or the queue has no room.
func (r *Reader) hold(ctx context.Context, q *api.Query, answer *api.Answer) error {
	if q.Interim != nil {
		defer r.keepInformed(q.Interim).stop()
	}
	began := time.Now()
	err := r.try(ctx, q, answer)
	if !mayPass(err) {
		return err
	}
	waiting, cancel := context.WithDeadline(ctx, began.Add(q.Patience))
	defer cancel()
	for pause := leastPause; mayPass(err) && waiting.Err() == nil; {
		if r.Gate.IsShortOfCPU() && api.TryOf(ctx) > 1 {
			break // its first try may still be held at another box
		}
		*answer = api.Answer{}
		h := &heldRead{began: began, need: r.needOf(q, err, pause)}
		switch r.awaitTurnOrBeat(waiting, h, q, err) {
		case tryAgain:
			err = r.try(ctx, q, answer)
			r.endTurn(h)
		case crowdedOut:
			return r.Gate.Refuse(ctx)
		case noBeat:
			return r.refuseMissing(err)
		}
		pause = min(2*pause, longestPause)
	}
	return err
}

// mayPass reports whether a refused read is worth holding. One that the gate has shed has had its wait.
func mayPass(err error) bool {
	return err != nil && object.AsRefusal(err).Reason == object.NotNow && !admission.IsShed(err) && api.AsOutdated(err) == nil
}

// A need is what must happen before a held read is worth another try. The zero value is nothing.
type need struct {
	notBefore time.Time
	// news, if set, is closed when the ledger moves, or is confirmed to be fresh.
	news <-chan struct{}
	// name, if set, must come to have other sources than it had, or one of silent be back.
	name   object.Name
	had    sources
	silent []roster.Box
	// ofLedger is set if only the ledger can meet the need.
	ofLedger bool
}

// isWatch reports whether the read only awaits its name's next version, at a box that is in touch.
func (n *need) isWatch() bool { return n.ofLedger && n.name != "" }

// takesTurn reports whether a try would add to the load of a healed uplink.
func (n *need) takesTurn() bool { return len(n.silent) > 0 }

// needOf works out what a read that has just been refused must wait for.
func (r *Reader) needOf(q *api.Query, refusal error, pause time.Duration) need {
	n := need{notBefore: time.Now().Add(leastPause)}
	why, isKnown := errors.AsType[*setback](refusal)
	switch {
	case isKnown && len(why.silent) > 0:
		n.name = q.Name
		n.had = r.sourcesOf(q.Name)
		n.silent = why.silent
	case isKnown && why.lacksEntries:
		n.ofLedger = true
		news := r.Catalog.Changed()
		had := r.sourcesOf(q.Name)
		switch {
		case r.lacksOnlyNextVersion(q, had.newest, why.position):
			n.name = q.Name
			n.had = had
		case r.Catalog.Position() <= why.position:
			n.news = news
		}
	default:
		n.notBefore = time.Now().Add(pause/2 + rand.N(pause))
	}
	return n
}

// lacksOnlyNextVersion reports whether no entry can help a read but a new version of its name.
func (r *Reader) lacksOnlyNextVersion(q *api.Query, newest, refusedAt object.Version) bool {
	hasHeard := max(q.MinVersion, q.MinPosition) <= refusedAt
	return q.Version == 0 && newest != 0 && newest < q.MinVersion && hasHeard && r.isFreshNow()
}

func (r *Reader) isFreshNow() bool {
	atOnce, cancel := context.WithCancel(context.Background())
	cancel()
	return r.Catalog.CaughtUp(atOnce) == nil && r.Catalog.Fresh(atOnce)
}

// sources are a name's newest version, and that version's holders.
type sources struct {
	newest  object.Version
	holders []roster.Box
}

func (r *Reader) sourcesOf(name object.Name) sources {
	rec, _ := r.Catalog.Newest(name)
	return sources{newest: rec.Version, holders: r.Locator.Holders(rec)}
}
