// Package writes keeps in order the writes of one name from a client that doesn't wait for its answers.
//
// An encoder sends a playlist, closes the connection, and sends the next on a new one. Each must be
// published, and the last sent must end as the newest, although the box works on them all at once. So two
// writes of a name commit in the order of their arrival if the client of either has left. Rivals who
// both wait for an answer are promised no order, and don't hold each other up.
//
// Nor does an encoder wait for a segment's answer before it sends the playlist that lists it. The playlist is
// smaller and would be saved first, and a player skips a segment that is 404. So it waits for its folder's earlier writes.
package writes

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

const (
	// settleTime lets a request on a connection that was accepted earlier reach its handler. Nobody is waiting for it.
	settleTime = 100 * time.Millisecond
	// patience is how long an earlier write may hold up a later one. It is half of what a staged upload is given to commit.
	patience = 20 * time.Second
	// segmentPatience is how long a playlist waits for other names. Any longer, and its players would stall in any case.
	segmentPatience = 5 * time.Second
)

// A Queue holds the writes in progress at one port. The zero value is ready.
type Queue struct {
	mu     sync.Mutex
	byName map[object.Name][]*Turn // in order of arrival
}

// A Turn is one write's place.
type Turn struct {
	queue   *Queue
	name    object.Name
	client  context.Context // ends when the client leaves
	arrived time.Time
	done    chan struct{}
	// Under the queue's lock.
	committing, overtaken bool
}

// Join gives a place to the request whose context is client. Call Done when the write has ended.
func (q *Queue) Join(client context.Context, name object.Name) *Turn {
	t := &Turn{queue: q, name: name, client: client, arrived: api.ClientOf(client).Arrived(), done: make(chan struct{})}
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.byName == nil {
		q.byName = map[object.Name][]*Turn{}
	}
	turns := append(q.byName[name], t)
	slices.SortStableFunc(turns, func(a, b *Turn) int { return a.arrived.Compare(b.arrived) })
	q.byName[name] = turns
	return t
}

// Await returns when the write may commit. It refuses one that took so long that a later one has gone ahead.
func (t *Turn) Await() error {
	if t.client.Err() != nil {
		time.Sleep(settleTime - time.Since(t.arrived))
	}
	if t.name.IsPlaylist() {
		t.awaitSegments()
	}
	expiry := time.NewTimer(patience)
	defer expiry.Stop()
	expired := false
	for {
		earlier, err := t.advance(expired)
		if earlier == nil {
			return err
		}
		select {
		case <-earlier.done:
		case <-expiry.C:
			expired = true
		}
	}
}

func (t *Turn) awaitSegments() {
	var segments []*Turn
	t.queue.mu.Lock()
	for name, turns := range t.queue.byName {
		if name != t.name && strings.HasPrefix(string(name), t.name.Folder()) && turns[0].arrived.Before(t.arrived) {
			segments = append(segments, turns[0])
		}
	}
	t.queue.mu.Unlock()
	expiry := time.After(segmentPatience)
	for _, segment := range segments {
		select {
		case <-segment.done:
		case <-expiry:
			return
		}
	}
}

// advance gives a write that t must wait for, or else begins t's commit. An impatient t waits only for
// commits, which are bounded and can't be called back.
func (t *Turn) advance(impatient bool) (waitFor *Turn, err error) {
	t.queue.mu.Lock()
	defer t.queue.mu.Unlock()
	if t.overtaken {
		return nil, object.Refuse(object.NotNow, "a later write of %s has gone ahead of this one, which had no effect", t.name)
	}
	turns := t.queue.byName[t.name]
	for _, earlier := range turns[:slices.Index(turns, t)] {
		bothWait := t.client.Err() == nil && earlier.client.Err() == nil
		switch {
		case earlier.overtaken || bothWait: // no order is owed
		case impatient && !earlier.committing:
			earlier.overtaken = true
		default:
			waitFor = earlier
		}
	}
	t.committing = waitFor == nil
	return waitFor, nil
}

// Done gives the place up.
func (t *Turn) Done() {
	q := t.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	q.byName[t.name] = slices.DeleteFunc(q.byName[t.name], func(other *Turn) bool { return other == t })
	if len(q.byName[t.name]) == 0 {
		delete(q.byName, t.name)
	}
	close(t.done)
}
