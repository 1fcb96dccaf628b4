package transact

import (
	"context"
	"time"

	"harborline.example/tidewater/internal/object"
)

// A file has no version or date until it is committed. So a run may go by a queued file only if it replaces that in the same group.
// The file then never becomes a version, and has the provisional number and date that the run saw. Any other run waits for the commit.

// commitWait is how long a run waits for queued writes. With turnWait, it leaves time to run. One that goes on risks a conflict.
const commitWait = 1500 * time.Millisecond

// queuedOver gives the queued writes under which the run reads a subject, once it has waited for those that it can't use.
func (c *Call) queuedOver(ctx context.Context, subject object.Subject) overlay {
	for {
		queued := c.bucket.ordered.bearingOn(subject)
		if c.isLastRun || c.committedOnly[subject] {
			c.awaitCommit(ctx, queued)
			return overlay{}
		}
		w := queued.writes[subject.Key]
		if subject.Aspect != object.FileVersion || w == nil || !w.isSent.Load() {
			return queued
		}
		if !c.awaitCommit(ctx, queued) {
			return overlay{}
		}
	}
}

// awaitCommit reports whether some writes have left the queue in time.
func (c *Call) awaitCommit(ctx context.Context, queued overlay) bool {
	for _, w := range queued.writes {
		if !w.isSent.Load() {
			c.bucket.turns.endGathering()
		}
		began := time.Now()
		select {
		case <-w.settled:
			c.waited += time.Since(began)
		case <-time.After(commitWait - c.waited):
			c.waited = commitWait
			return false
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// rejectQueued gives a *Conflict if the run has read from the queue what it can't use. The next run reads that once it is committed.
func (c *Call) rejectQueued(ctx context.Context, isUnusable func(object.Subject, reading) bool) (conflict error) {
	for subject, r := range c.reads {
		if !isUnusable(subject, r) {
			continue
		}
		c.committedOnly[subject] = true
		c.endTurn()
		c.awaitCommit(ctx, c.bucket.ordered.bearingOn(subject))
		conflict = &Conflict{Subject: subject}
	}
	return conflict
}
