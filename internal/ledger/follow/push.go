package follow

import (
	"context"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// A poll and its answer are two messages, and the next batch waits for the round trip between them.
// So a box that wants many batches between two beats lets its parent push them, as notices, while
// one poll is held. The beat answers that poll, and says how far the pushes went.
//
// The child still sets the rate: a poll allows only so many pushes and bytes, and a box that is
// late allows none. A push proves nothing about freshness, and one that is lost is pulled.

// maxPushes are allowed by one poll.
const maxPushes = 16

// pushWhileHeld holds a poll, and pushes each batch until one is better sent in the answer. It
// returns the position that the last push reached, or zero.
func (f *Follower) pushWhileHeld(ctx context.Context, child roster.Box, p poll, arrived time.Time) (pushed object.Version) {
	ctx, cancel := context.WithTimeout(ctx, holdTime)
	defer cancel()
	room := p.answerBytes()
	for pushes, began := min(p.Pushes, maxPushes), arrived; ; pushes-- {
		hasBeat := f.gather(ctx, p, arrived, began)
		if hasBeat || pushes == 0 || ctx.Err() != nil {
			return pushed
		}
		run, err := f.runFor(ctx, p)
		room -= run.PlainBytes()
		if err != nil || len(run.Entries) == 0 || room < 0 {
			return pushed
		}
		f.net.Send(child, peer.Message{Kind: peer.KindLedgerPush, Class: peer.Urgent, Body: wire.Encode(run)})
		pushed = run.Head.Position
		p.Position = pushed
		began = time.Now()
		sleep.For(ctx, pollGap)
	}
}

// hearPush queues a push from the parent.
func (f *Follower) hearPush(from roster.Member, m peer.Message) {
	if from.Box != f.Parent() || len(m.Body) > maxAnswerBytes {
		return
	}
	select {
	case f.pushes <- m.Body:
	default:
	}
}

// takePushes extends the replica with what the parent pushes, once that is needed or has been deferred for long enough.
func (f *Follower) takePushes(ctx context.Context) {
	var due <-chan time.Time
	for {
		select {
		case body := <-f.pushes:
			canWait := f.deferPushes(body)
			if wait := f.deferFor(); canWait && wait > 0 {
				if due == nil {
					due = time.After(wait)
				}
				continue
			}
		case <-f.deferral.wanted:
		case <-due:
		case <-ctx.Done():
			return
		}
		due = nil
		f.takeDeferred()
	}
}

// deferPushes defers a push and those that wait behind it, so that they share one sync. It reports whether all can wait.
func (f *Follower) deferPushes(first []byte) (canWait bool) {
	canWait = f.deferPush(first)
	for range len(f.pushes) {
		canWait = f.deferPush(<-f.pushes) && canWait
	}
	return canWait
}
