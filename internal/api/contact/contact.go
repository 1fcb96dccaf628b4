// Package contact notes when a box has been out of touch with the ledger, by a cut or a pause.
//
// A request that was held up meanwhile may have been given up and made again at another box, and the same cut, or a proxy, may hide
// that its client has left. So an open connection proves nothing then: the request may replace only what the box had before the outage.
package contact

import (
	"context"
	"sync"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// ShortestOutage is the shortest that is noticed. A client is taken to wait at least this long before it gives up.
	ShortestOutage = 500 * time.Millisecond
	// askAfter is the silence after which a box with requests in hand asks for a sign of life.
	askAfter = 100 * time.Millisecond
	// askAmidNewsAfter is how long a box that proposes goes without an answer before it asks, however much news comes.
	askAmidNewsAfter = time.Second
	// answerTrips is how many of the longest round trips to a voter that sign may take. It needs two.
	answerTrips = 4
	// unaskedSilence is allowed on top when the box has not asked. The leader renews its lease every second.
	unaskedSilence = 2 * time.Second
	// queuedAnswerTime is allowed on top for an answer while other signs come. The question may be behind the box's own uploads.
	queuedAnswerTime = 3 * time.Second
	// pulseEvery is how often an idle box looks, so as to notice that it has been paused.
	pulseEvery = 250 * time.Millisecond
	// rememberedOutages bounds the list. Older ones are merged, which can only refuse a request.
	rememberedOutages = 64
)

// Config is the box's ledger.
type Config struct {
	// Progress gives the box's position, and the moment as of which that was last confirmed. A change in either is a sign of life.
	Progress func() (object.Version, time.Time)
	// Confirm asks for a sign of life, and reports whether it came.
	Confirm func(context.Context) bool
	// Proposes says that the box itself takes its requests to the leader. While it has any in hand, Confirm must then be answered too:
	// entries and leases may come round a cut by way of other boxes, and proposals can't.
	Proposes bool
	// Changed is closed at the next sign.
	Changed func() <-chan struct{}
	// RoundTrip is the longest to any voter.
	RoundTrip func() time.Duration
}

type outage struct {
	// position is what the box had when it began.
	position object.Version
	ended    time.Time
}

// A Watch is one box's record of its outages.
type Watch struct {
	cfg Config
	// wanted has a token when the first request has come.
	wanted chan struct{}

	mu       sync.Mutex
	requests int
	// busySince is when requests last rose from zero.
	busySince time.Time
	// position and confirmed are what Progress gave at lastSign, and allowed is the silence that is no outage.
	position  object.Version
	confirmed time.Time
	lastSign  time.Time
	allowed   time.Duration
	lastLook  time.Time
	outages   []outage // oldest first
	// lastAnswer is when the present wait for an answer began, and answeredAt was the position then.
	lastAnswer time.Time
	answeredAt object.Version
	// isOut says that an outage goes on, though news comes. It is noted in stretches, so that a request which arrives in it may replace what came before.
	isOut bool
}

// New makes a Watch, which must be run.
func New(cfg Config) *Watch {
	position, _ := cfg.Progress()
	now := time.Now()
	return &Watch{cfg: cfg, wanted: make(chan struct{}, 1), position: position, answeredAt: position, lastSign: now, lastLook: now, lastAnswer: now, allowed: ShortestOutage}
}

// Run watches until ctx ends.
func (w *Watch) Run(ctx context.Context) {
	var asking sync.WaitGroup
	defer asking.Wait()
	asking.Go(func() { w.ask(ctx) })
	asking.Go(func() {
		for sleep.Tick(ctx, pulseEvery) {
			w.look()
		}
	})
	for ctx.Err() == nil {
		changed := w.cfg.Changed()
		w.look()
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// ask keeps signs of life coming while there are requests in hand, so that a short silence means something.
func (w *Watch) ask(ctx context.Context) {
	for ctx.Err() == nil {
		silence, isBusy := w.look()
		switch {
		case !isBusy:
			select {
			case <-w.wanted:
			case <-ctx.Done():
			}
		case silence < askAfter && !w.needsAnswer():
			sleep.For(ctx, askAfter-silence)
		default:
			w.note(w.cfg.Confirm(ctx))
			sleep.For(ctx, askAfter)
		}
	}
}

// needsAnswer reports whether to ask though news comes. A box that didn't would take the lack of an answer for a cut.
func (w *Watch) needsAnswer() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.cfg.Proposes && (w.isOut || time.Since(w.lastAnswer) >= askAmidNewsAfter)
}

// Attend says that a request which may change something is in hand, until done is called.
func (w *Watch) Attend() (done func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.requests++
	if w.requests == 1 {
		w.busySince = time.Now()
		select {
		case w.wanted <- struct{}{}:
		default:
		}
	}
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.requests--
	}
}

// Limit gives the highest fence for a request whose client was last heard from at some time.
// That is position, which must have been read before the call, unless an outage has held the request up.
func (w *Watch) Limit(heard time.Time, position object.Version) object.Version {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.noteLocked(false)
	for _, o := range w.outages {
		if o.ended.Sub(heard) >= ShortestOutage {
			position = min(position, o.position)
		}
	}
	if w.isOut && time.Since(heard) >= ShortestOutage {
		return min(position, w.answeredAt)
	}
	return position
}

// look notes any new sign of life. It gives how long the requests in hand have seen none.
func (w *Watch) look() (silence time.Duration, isBusy bool) { return w.note(false) }

// note is look, given whether Confirm has just been answered.
func (w *Watch) note(isAnswered bool) (silence time.Duration, isBusy bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.noteLocked(isAnswered)
}

func (w *Watch) noteLocked(isAnswered bool) (silence time.Duration, isBusy bool) {
	position, confirmed := w.cfg.Progress()
	now := time.Now()
	if now.Sub(w.lastLook) >= ShortestOutage+pulseEvery {
		w.addLocked(outage{position: w.position, ended: now})
	}
	w.lastLook = now
	isBusy = w.requests > 0
	silence = min(now.Sub(w.lastSign), now.Sub(w.busySince))
	w.noteAnswerLocked(position, now, isBusy && w.cfg.Proposes && !isAnswered)
	if !isAnswered && position == w.position && !confirmed.After(w.confirmed) {
		return silence, isBusy
	}
	if isBusy && silence >= w.allowed || now.Sub(w.lastSign) >= w.allowed+unaskedSilence {
		w.addLocked(outage{position: w.position, ended: now})
	}
	w.position = position
	w.confirmed = confirmed
	w.lastSign = now
	w.allowed = max(ShortestOutage, askAfter+answerTrips*w.cfg.RoundTrip())
	return 0, isBusy
}

// noteAnswerLocked notices a cut from the leader that other signs of life would hide.
func (w *Watch) noteAnswerLocked(position object.Version, now time.Time, lacksAnswer bool) {
	allowed := w.allowed
	if !w.isOut {
		allowed += queuedAnswerTime
	}
	isLate := now.Sub(w.lastAnswer) >= allowed
	if lacksAnswer && !isLate {
		return
	}
	if w.isOut || isLate {
		w.addLocked(outage{position: w.answeredAt, ended: now})
	}
	w.isOut = lacksAnswer
	w.answeredAt = position
	w.lastAnswer = now
}

func (w *Watch) addLocked(o outage) {
	if len(w.outages) == rememberedOutages {
		w.outages[1].position = min(w.outages[0].position, w.outages[1].position)
		w.outages = w.outages[1:]
	}
	w.outages = append(w.outages, o)
}
