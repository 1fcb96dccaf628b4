package fetch

import (
	"context"
	"errors"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/stack"
	"harborline.example/tidewater/internal/transport/pacing"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// Slack is how much later than expected an answer may be before anything is done about it.
	// A start is worth a wasted request; bulk is not.
	slackUrgent = 10 * time.Millisecond
	slackBulk   = 150 * time.Millisecond
	// probeWait is how long a site-mate has to show that it is running.
	probeWait = 25 * time.Millisecond
	// Silence is how long a box may send nothing at all before it counts as out of reach.
	// A read that has not begun can turn to an older version; one that has can only break off.
	silenceUrgent = time.Second
	silenceBulk   = 4 * time.Second
	// surelyStopped is a silence longer than any link's queue. It is hedged whatever the budget says.
	surelyStopped = 400 * time.Millisecond
	// leadWait is how long a start waits for a lead that is running, before looking elsewhere too.
	leadWait = 600 * time.Millisecond
	// attemptLimit ends an attempt on a box that keeps talking but never answers.
	attemptLimit = 30 * time.Second
	// recheck is how often an overdue attempt looks at its box again.
	recheck = 100 * time.Millisecond
)

// attempt asks one source, in the background.
func (h *hunt) attempt(ctx context.Context, from source, otherwise time.Duration) {
	h.attempts++
	h.f.hedges.earn()
	w, transfer := h.want, h.transfer()
	ask := request{flags: from.flags, version: w.rec.Version, first: w.chunk, end: w.chunk + 1, otherwise: otherwise}
	if w.sums {
		ask.flags |= askSums
	} else if w.deep {
		ask.flags |= askDeep
	}
	go func() {
		stack.Grow()
		e := event{from: from}
		defer func() { h.tell(ctx, e) }()
		if h.f.Pacer.Admit(ctx, from.Member, transfer) != nil {
			return
		}
		call, hangUp := context.WithCancel(ctx)
		defer hangUp()
		watch := watch{f: h.f, from: from, urgent: w.class == peer.Urgent, sent: time.Now(), hangUp: hangUp}
		watch.patience = h.f.patience(from, w)
		overdue := time.AfterFunc(watch.patience, func() {
			watch.run(call, func() { h.tell(call, event{late: true}) })
		})
		defer overdue.Stop()

		reply, err := h.f.Pacer.Call(call, from.Member, peer.Message{Kind: peer.KindChunk, Class: w.class, Body: ask.encode()}, w.bytes())
		if refusal, ok := errors.AsType[*object.Refusal](err); ok {
			e.refused = refusal.Reason == object.NotNow
		} else if err == nil {
			e.status, e.body = w.parseReply(reply.Body)
			e.trip = h.f.Pacer.Unloaded(from.Site, int(w.rec.PieceSpan(w.rec.PieceOf(w.chunk).Index).Length))
		}
	}()
}

// patience is how long an answer may take before it is overdue.
func (f *Fetcher) patience(from source, w want) time.Duration {
	wait := f.Pacer.Expect(from.Member, pacing.Transfer{Bytes: w.bytes()})
	if from.Site != f.self.Site {
		// A site-mate's start may be ahead on the uplink, and a hedge would only queue behind both.
		wait += wait/2 + f.Pacer.UplinkQueue() + f.Pacer.WireTime(object.PieceBytes)
	}
	if w.class == peer.Urgent {
		return wait + slackUrgent
	}
	return wait + slackBulk
}

// A watch tells a box that has stopped from one that is slow, once an answer is overdue.
type watch struct {
	f        *Fetcher
	from     source
	urgent   bool
	sent     time.Time
	patience time.Duration
	hangUp   func()
}

// run calls hedge at most once, and hangs up on a box that stays silent.
func (w *watch) run(ctx context.Context, hedge func()) {
	silence, slow := silenceBulk, 3*w.patience
	if w.urgent {
		silence = silenceUrgent
	}
	if w.from.flags&askLead != 0 || w.from.flags&askReferred != 0 && w.from.Site == w.f.self.Site {
		// A site-mate that is fetching takes as long as its own source does, and hedges that by itself.
		if slow = attemptLimit; w.urgent {
			slow = leadWait
		}
	}
	hedged := false
	for pause := w.patience; ctx.Err() == nil; pause = max(pause, min(2*pause, recheck)) {
		running := w.f.running(ctx, w.from.Member, pause)
		if ctx.Err() != nil {
			return
		}
		// A box that is behind must not blame others: the request may not have left, or the answer may be lying unread.
		var excused time.Duration
		if lag := w.f.Clock.Lag(); lag > 20*time.Millisecond {
			excused = min(4*lag, lag+4*time.Second)
		}
		if running || w.from.Site != w.f.self.Site { // a site-mate that runs may be waiting for the uplink too
			excused += w.f.Pacer.Excuse()
		}
		quietSince := w.sent
		if heard := w.f.Net.Link(w.from.Box).Heard; heard.After(quietSince) {
			quietSince = heard
		}
		waited, quiet := time.Since(w.sent)-excused, time.Since(quietSince)-excused
		if !hedged && waited > 0 && (quiet > surelyStopped || (!running || waited > slow) && w.f.hedges.take(!running)) {
			if hedged = true; !running {
				w.f.Net.Doubt(w.from.Box)
			}
			hedge()
		}
		if quiet > silence || w.urgent && quiet > surelyStopped && w.f.Net.Link(w.from.Box).Suspect {
			w.f.Net.Doubt(w.from.Box)
			w.hangUp()
		} else if waited > attemptLimit {
			w.hangUp()
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
}

// running reports whether a box shows signs of life. Another site's does if it has been heard
// lately. A site-mate's is so near that it can be asked.
func (f *Fetcher) running(ctx context.Context, m roster.Member, within time.Duration) bool {
	began := time.Now()
	if began.Sub(f.Net.Link(m.Box).Heard) < within {
		return true
	}
	if m.Site != f.self.Site {
		return false
	}
	done := make(chan struct{})
	if other, busy := f.probing.LoadOrStore(m.Box, done); busy {
		done = other.(chan struct{})
	} else {
		go func() {
			defer close(done)
			defer f.probing.Delete(m.Box)
			probe, cancel := context.WithTimeout(context.Background(), probeWait+f.Pacer.Expect(m, pacing.Transfer{}))
			defer cancel()
			_, _ = f.Net.Call(probe, m.Box, peer.Message{Kind: peer.KindHave}) // even a refusal is a sign of life
		}()
	}
	select {
	case <-done:
	case <-ctx.Done():
	}
	return f.Net.Link(m.Box).Heard.After(began)
}
