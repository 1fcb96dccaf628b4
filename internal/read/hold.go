package read

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/admission"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
)

// A read whose client would rather wait than be refused is held. Behind a cut a box holds hundreds,
// so one costs nothing until what it lacks may have come, and its client is kept from asking other boxes too.

const (
	// A held read is never tried again sooner than leastPause. If no event can say when to try, the pause doubles up to longestPause.
	leastPause   = 250 * time.Millisecond
	longestPause = 4 * time.Second
	// maxResuming held reads may be fetching at once. A heal frees them all together, and
	// they are late already: the uplink must keep room for the reads that are not.
	maxResuming = 8
	// maxShed reads may be held after the gate has shed them. They are what an overload leaves behind it: a few seconds' work.
	maxShed = 512
	// Once the gate has no limit, each keeps its turn for only freeTurn, so all have had one within a second.
	freeTurn = 10 * time.Millisecond
	// interimEvery is half of the second for which a client bears silence.
	interimEvery = 500 * time.Millisecond
	// maxBehindInterims are sent while the box is behind with the ledger. After a heal so are its site-mates, but not for longer than this.
	maxBehindInterims = 6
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

// hold tries a read until it is answered, or its client's patience has run out.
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
	for pause := leastPause; mayPass(err) && waiting.Err() == nil; pause = min(2*pause, longestPause) {
		*answer = api.Answer{}
		why, known := errors.AsType[*setback](err)
		switch {
		case known && len(why.silent) > 0:
			if r.awaitCopy(waiting, q.Name, why.silent) {
				err = r.try(ctx, q, answer)
				<-r.resuming
			}
		case known && why.lacksEntries:
			if r.awaitNews(waiting, why.position) {
				err = r.try(ctx, q, answer)
			}
		case errors.Is(err, admission.ErrShed):
			if !r.queueShed(waiting) {
				return r.tryOnceMore(ctx, q, answer, err)
			}
			err = r.useTurn(waiting, func() error { return r.try(ctx, q, answer) })
		case sleep.For(waiting, pause/2+rand.N(pause)):
			err = r.try(ctx, q, answer)
		}
	}
	return err
}

func mayPass(err error) bool {
	_, isPublished := errors.AsType[*api.PublishedError](err)
	return err != nil && object.AsRefusal(err).Reason == object.NotNow && !isPublished
}

// queueShed takes a turn for a read that the gate has shed, unless too many are waiting for one.
func (r *Reader) queueShed(ctx context.Context) bool {
	defer r.shed.Add(-1)
	return r.shed.Add(1) <= maxShed && r.takeTurn(ctx)
}

// tryOnceMore is for a shed read that got no turn. Those ahead of it may be waiting for other boxes,
// and if this one is no longer overloaded, it must not refuse what it would give to a read that came now.
func (r *Reader) tryOnceMore(ctx context.Context, q *api.Query, answer *api.Answer, refusal error) error {
	if r.Gate.Limited() || ctx.Err() != nil {
		return refusal
	}
	return r.try(ctx, q, answer)
}

// takeTurn waits for a place among the reads that are resuming. However many the gate has shed, only
// those few try again, so the rest neither add to an overload nor stand in the way of new reads after it.
func (r *Reader) takeTurn(ctx context.Context) bool {
	select {
	case r.resuming <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

// useTurn tries a shed read again, and gives its place back. That is after a pause if the next would only be shed as this one
// was. It is early if the overload has ended, or the rest would wait for each other's round trips.
func (r *Reader) useTurn(ctx context.Context, try func() error) error {
	giveBack := sync.OnceFunc(func() { <-r.resuming })
	defer giveBack()
	early := time.AfterFunc(freeTurn, func() {
		if !r.Gate.Limited() {
			giveBack()
		}
	})
	err := try()
	early.Stop()
	if errors.Is(err, admission.ErrShed) {
		sleep.For(ctx, leastPause)
	}
	return err
}

// awaitNews waits for the ledger to get past a position, or to confirm that it is fresh.
func (r *Reader) awaitNews(ctx context.Context, past object.Version) bool {
	defer r.Catalog.Expedite()()
	changed := r.Catalog.Changed()
	if !sleep.For(ctx, leastPause) {
		return false
	}
	if r.Catalog.Position() > past {
		return true
	}
	select {
	case <-changed:
		return true
	case <-ctx.Done():
		return false
	}
}

// awaitCopy waits until one of the silent boxes may be in reach, or the ledger knows of another way to the name.
// If it reports true, the read has a place among those that are resuming, and must give it back.
func (r *Reader) awaitCopy(ctx context.Context, name object.Name, silent []roster.Box) bool {
	news, stop := r.untilOtherSources(ctx, name)
	defer stop()
	sleep.For(ctx, leastPause)
	for ctx.Err() == nil {
		_ = r.Locator.Net.Await(news, silent...)
		if !r.takeTurn(ctx) {
			return false
		}
		// While it queued, the heal may have proved to be another site's.
		if ctx.Err() == nil && (news.Err() != nil || slices.ContainsFunc(silent, r.Locator.InGoodStanding)) {
			return true
		}
		<-r.resuming
	}
	return false
}

// untilOtherSources returns a context that ends when the name gets a new version, or its newest gets other holders.
func (r *Reader) untilOtherSources(ctx context.Context, name object.Name) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	changed := r.Catalog.Changed()
	before, _ := r.Catalog.Newest(name)
	holders := r.Locator.Holders(before)
	go func() {
		defer cancel()
		for sleep.For(ctx, leastPause) {
			select {
			case <-changed:
			case <-ctx.Done():
			}
			changed = r.Catalog.Changed()
			now, _ := r.Catalog.Newest(name)
			if now.Version != before.Version || !slices.Equal(r.Locator.Holders(now), holders) {
				return
			}
		}
	}()
	return ctx, cancel
}

// interims tells a waiting client that this box is at work, for as long as no other box in the site would do better.
type interims struct {
	reader *Reader
	client api.Interim

	mu     sync.Mutex
	timer  *sleep.Ticket // nil once stopped
	behind int           // how many have been due since the box was last level with its peers
}

func (r *Reader) keepInformed(client api.Interim) *interims {
	i := &interims{reader: r, client: client}
	i.mu.Lock()
	defer i.mu.Unlock()
	i.timer = r.interims.AfterFunc(i.send)
	return i
}

func (i *interims) send() {
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.timer == nil {
		return
	}
	catalog := i.reader.Catalog
	if catalog.Advertised() > catalog.Position() {
		i.behind++
	} else {
		i.behind = 0
	}
	atOnce, cancel := context.WithCancel(context.Background())
	cancel()
	if i.behind <= maxBehindInterims && catalog.CaughtUp(atOnce) == nil && !i.reader.Locator.Alone() {
		i.client.Processing()
	}
	i.timer = i.reader.interims.AfterFunc(i.send)
}

// stop returns once nothing more is being written to the client.
func (i *interims) stop() {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.timer.Stop()
	i.timer = nil
}
