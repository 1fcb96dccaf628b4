package transact

import (
	"context"
	"errors"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"harborline.example/tidewater/internal/object"
)

// Of the rivals for a name that run at once, only one gets through. So once a subject has caused a conflict, the calls that read it
// take turns: each from that read until it has joined the queue. A bucket has one turn, so there is no deadlock.

const (
	// contendedFor is how long one conflict has its subject's readers take turns.
	contendedFor = 10 * time.Second
	// turnWait is well within a call's running time. A call that has waited so long goes on, and risks a conflict.
	turnWait = 2 * time.Second
	// gatherTime is how long a group waits for the calls that are taking turns to join it.
	gatherTime = 250 * time.Millisecond
	// maxContended subjects, and the positions of this box's last maxOwnCommits, are remembered for each bucket.
	maxContended  = 1024
	maxOwnCommits = 256
)

// ErrContended says that other boxes are writing a subject too. The call should join their calls at one box.
var ErrContended = errors.New("other boxes are writing this name")

// A contention is until when a subject counts as contended, and until when by other boxes.
type contention struct{ until, elsewhereUntil time.Time }

type turns struct {
	turn       chan struct{} // full during one
	hurry      chan struct{} // full if a run waits for the next group
	contended  *lru.Cache[object.Subject, contention]
	ownCommits *lru.Cache[object.Version, bool]
}

func newTurns() *turns {
	t := &turns{turn: make(chan struct{}, 1), hurry: make(chan struct{}, 1)}
	t.contended, _ = lru.New[object.Subject, contention](maxContended) // fails only for a size below one
	t.ownCommits, _ = lru.New[object.Version, bool](maxOwnCommits)
	return t
}

func (t *turns) noteCommit(position object.Version) { t.ownCommits.Add(position, true) }

// noteConflict follows a reading that differs from a run's.
func (t *turns) noteConflict(subject object.Subject, now reading) *Conflict {
	conflict := &Conflict{Subject: subject, Elsewhere: !now.isQueued && !t.ownCommits.Contains(now.Newest)}
	c, _ := t.contended.Peek(subject)
	c.until = time.Now().Add(contendedFor)
	if conflict.Elsewhere {
		c.elsewhereUntil = c.until
	}
	t.contended.Add(subject, c)
	return conflict
}

// awaitTurn comes before each read by a run that is expected to write.
func (c *Call) awaitTurn(ctx context.Context, subject object.Subject) error {
	t := c.bucket.turns
	contention, _ := t.contended.Get(subject)
	now := time.Now()
	if c.MayHandOver && now.Before(contention.elsewhereUntil) {
		return ErrContended
	}
	if c.hasAskedForTurn || !now.Before(contention.until) {
		return nil
	}
	c.hasAskedForTurn = true
	select {
	case t.turn <- struct{}{}:
		c.hasTurn = true
	case <-time.After(turnWait):
	case <-ctx.Done():
	}
	return nil
}

func (c *Call) endTurn() {
	if c.hasTurn {
		c.hasTurn = false
		<-c.bucket.turns.turn
	}
}

// gather gives the calls that wait for the turn some time to have it, for as long as they add to the queue.
func (t *turns) gather(queued func() int) {
	late := time.After(gatherTime)
	for before := 0; before < queued(); {
		before = queued()
		select {
		case t.turn <- struct{}{}: // which comes after all that were waiting
			<-t.turn
		case <-t.hurry:
			return
		case <-late:
			return
		}
	}
}

func (t *turns) endGathering() {
	select {
	case t.hurry <- struct{}{}:
	default:
	}
}
