package locate

import (
	"context"
	"errors"
	"sync"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/version"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/liveness"
	"harborline.example/tidewater/internal/transport/peer"
)

// A question that goes unanswered is the only evidence of a cut. It is remembered, or every read behind a cut
// would wait for it again. But it speaks only of the moment when it was put, since cuts heal.

const (
	// evidenceSlack lets a search use the result of one that began up to this much earlier, so that they share the work.
	evidenceSlack = time.Second
	// talkersPatience multiplies the time allowed to a box that is heard meanwhile. It may be behind with
	// its questions, or it may be across a cut that loses only what this box sends.
	talkersPatience = 3
	// longestGlance is how long a question goes unwatched. The time that it is allowed follows the queues, which are soon forgotten.
	longestGlance = 4 * liveness.Turn
)

var (
	errSilent  = errors.New("it did not answer")
	errUntried = peer.ErrNotTried
)

// A silence is a question that had its full time.
type silence struct {
	asked    time.Time
	talking  bool // the box was heard meanwhile, so hearing it again is no news
	renewing bool
}

// stillSilent reports whether a box has ignored a question put after since. If so, and that will soon
// be too long ago, it asks again in the background, so that steady readers never wait.
func (l *Locator) stillSilent(box roster.Box, since time.Time, guess bool) bool {
	heard := l.Net.Link(box).Heard
	l.mu.Lock()
	defer l.mu.Unlock()
	s, ok := l.silences[box]
	if !ok || s.asked.Before(since) || !s.talking && heard.After(s.asked) {
		return false
	}
	if !s.renewing && time.Since(s.asked) >= version.EvidenceLife-3*evidenceSlack {
		s.renewing = true
		l.silences[box] = s
		go l.call(context.Background(), box, newQuery(nil), guess)
	}
	return true
}

// watch calls expire when a question has had its time, unless it is stopped. It keeps no goroutine,
// and wakes seldom, because a box behind a cut has a thousand questions out.
func (l *Locator) watch(asked time.Time, talking func() bool, expire func()) (stop func()) {
	var mu sync.Mutex
	var timer *time.Timer // nil once stopped
	patience := l.Liveness.Patience()
	mu.Lock()
	defer mu.Unlock()
	timer = time.AfterFunc(longestGlance, func() {
		mu.Lock()
		defer mu.Unlock()
		if timer == nil {
			return
		}
		patience = max(patience, l.Liveness.Patience())
		left := patience - l.Liveness.Since(asked)
		if left <= 0 && talking() {
			left += (talkersPatience - 1) * patience
		}
		if left <= 0 {
			expire()
		} else {
			timer.Reset(min(max(left, liveness.Turn), longestGlance))
		}
	})
	return func() {
		mu.Lock()
		defer mu.Unlock()
		timer.Stop()
		timer = nil
	}
}

// call puts a question until it is answered or has had its time, and notes which.
func (l *Locator) call(ctx context.Context, box roster.Box, q query, guess bool) (a answer, err error) {
	if guess {
		ctx = peer.Guessing(ctx)
	}
	asked := time.Now()
	talking := func() bool { return l.Net.Link(box).Heard.After(asked) }
	calling, hangUp := context.WithCancelCause(ctx)
	defer hangUp(nil)
	defer l.watch(asked, talking, func() { hangUp(errSilent) })()

	// A failure is not believed sooner than silence: it may be that of a connection from before a heal, or of a dial that this box was too slow for.
	refused := false
	for {
		a, err = l.exchange(calling, box, q)
		_, refusal := errors.AsType[*object.Refusal](err)
		if refused = refused || refusal; err == nil || errors.Is(err, errUntried) || !sleep.For(calling, liveness.Turn) {
			break
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	switch s, known := l.silences[box]; {
	case err == nil:
		delete(l.silences, box)
	case refused && talking():
		delete(l.silences, box)
		err = errBusy
	case context.Cause(calling) == errSilent && asked.After(s.asked):
		l.silences[box] = silence{asked: asked, talking: talking()}
	case known:
		s.renewing = false
		l.silences[box] = s
	}
	return a, err
}
