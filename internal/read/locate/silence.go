package locate

import (
	"context"
	"errors"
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
		go l.call(context.Background(), box, nil, guess)
	}
	return true
}

// call puts a question until it is answered or has had its time, and notes which.
func (l *Locator) call(ctx context.Context, box roster.Box, q question, guess bool) (a answer, err error) {
	if guess {
		ctx = peer.Guessing(ctx)
	}
	asked := time.Now()
	talking := func() bool { return l.Net.Link(box).Heard.After(asked) }
	calling, hangUp := context.WithCancelCause(ctx)
	defer hangUp(nil)
	defer time.AfterFunc(liveness.Turn, func() {
		for patience := time.Duration(0); ; {
			patience = max(patience, l.Liveness.Patience())
			if waited := l.Liveness.Since(asked); waited >= talkersPatience*patience || waited >= patience && !talking() {
				hangUp(errSilent)
			}
			if !sleep.For(calling, liveness.Turn) {
				return
			}
		}
	}).Stop()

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
