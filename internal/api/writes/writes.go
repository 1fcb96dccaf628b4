// Package writes keeps in order the writes of one name from a client that doesn't wait for its answers.
//
// An encoder sends a playlist, closes the connection, and sends the next on a new one. Each must be
// published, and the last sent must end as the newest, although the box works on them all at once. So two
// writes of a name commit in the order of their arrival if the client of either has left. Rivals who
// both wait for an answer are promised no order, and don't hold each other up.
//
// A long line waits outside the gate that shares out the port's memory, and so holds up no other name (gate.go).
//
// Nor does an encoder wait for a segment's answer before it sends the playlist that lists it. The playlist is
// smaller and would be saved first, and a player skips a segment that is 404. So it waits for its folder's earlier writes.
package writes

import (
	"cmp"
	"context"
	"io"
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
	// patience is how long an earlier write that is still working may hold up a later one. It is half of what a staged upload is given to commit.
	patience = 20 * time.Second
	// longestLine is how long after its arrival a write waits for whole ones. A line that grows for ever must drop some, and
	// those must not be the newest. So this is within the two minutes after which a port refuses an upload that it has yet to read.
	longestLine = 90 * time.Second
	// recheckEvery is how soon a write in line notices that its port has become crowded. It then waits only for patience.
	recheckEvery = time.Second
	// savedAhead is how many writes may stand before one that is being saved. That keeps the commits busy, and leaves each over a second.
	savedAhead = 16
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
	gone    chan struct{} // closed when it has ended
	done    chan struct{} // closed when it has also given up all that it held
	crowded func() bool   // nil for a write with no body
	// Under the queue's lock.
	state       state
	token       string    // set when it approaches the gate
	firstWaited time.Time // when it first looked at the line
	resumed     time.Time // when it last stopped waiting
	// presumedLeft is set from when it waits outside until it is saved. A client's leaving shows only after its body.
	presumedLeft bool
}

type state uint8

const (
	working    state = iota // its bytes are being read or saved
	outside                 // it is unread, and waits for earlier writes
	entering                // it is near enough to its turn to go to the gate
	atGate                  // it is unread, and waits for the port's memory or disk
	inLine                  // it is whole, and waits only for earlier writes
	committing              // it has had its turn
	ended                   // it is done, or has been overtaken
)

// waitsUnread reports whether it is the box, and not the client, that keeps a write's body from being read.
func (s state) waitsUnread() bool { return s == outside || s == atGate }

// Join gives a place to the request whose context is client. Call Done when the write has ended.
func (q *Queue) Join(client context.Context, name object.Name) *Turn {
	t := &Turn{queue: q, name: name, client: client, arrived: api.ClientOf(client).Arrived(), gone: make(chan struct{}), done: make(chan struct{})}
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

// Body holds back the end of a write's body until its turn is near. The time that a version has in which to commit
// runs from there, and would otherwise be spent in line. crowded reports whether the port will soon refuse the client's next write.
func (t *Turn) Body(from io.Reader, crowded func() bool) io.Reader {
	t.crowded = crowded
	return body{turn: t, from: from}
}

type body struct {
	turn *Turn
	from io.Reader
}

func (b body) Read(to []byte) (int, error) {
	n, err := b.from.Read(to)
	if err != io.EOF {
		return n, err
	}
	b.turn.settle()
	return n, cmp.Or(b.turn.wait(savedAhead, working), io.EOF)
}

// Await returns when the write may commit. It refuses one that took so long that a later one has gone ahead.
func (t *Turn) Await() error {
	t.settle()
	if t.name.IsPlaylist() {
		t.awaitSegments()
	}
	return t.wait(0, committing)
}

func (t *Turn) settle() {
	if t.client.Err() != nil {
		time.Sleep(settleTime - time.Since(t.arrived))
	}
}

// wait returns, with t in its next state, once no more than so many writes must go before it.
func (t *Turn) wait(ahead int, next state) error {
	for {
		earlier, until, err := t.advance(ahead, next, time.Now())
		if earlier == nil {
			return err
		}
		select {
		case <-earlier.gone:
		case <-t.gone:
		case <-time.After(time.Until(until)):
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
		case <-segment.gone:
		case <-expiry:
			return
		}
	}
}

// advance puts t in its next state, or else gives a write to wait for, and when to look again in any case.
func (t *Turn) advance(ahead int, next state, now time.Time) (waitFor *Turn, until time.Time, err error) {
	crowded := t.crowded != nil && t.crowded()
	t.queue.mu.Lock()
	defer t.queue.mu.Unlock()
	if t.state == ended {
		return nil, now, object.Refuse(object.NotNow, "a later write of %s has gone ahead of this one, which had no effect", t.name)
	}
	if t.firstWaited.IsZero() {
		t.firstWaited = now
	}
	if next == committing {
		t.presumedLeft = false
	}
	until = now.Add(recheckEvery)
	var before []*Turn
	turns := t.queue.byName[t.name]
	for _, earlier := range turns[:slices.Index(turns, t)] {
		bothWait := t.client.Err() == nil && earlier.client.Err() == nil && !earlier.presumedLeft
		if earlier.state == ended || bothWait {
			continue // no order is owed
		}
		at, may := t.overtakes(earlier, next, crowded)
		if may && !now.Before(at) {
			earlier.endLocked()
			continue
		}
		if may && at.Before(until) {
			until = at
		}
		before = append(before, earlier)
	}
	waitFor = obstacle(before, ahead, next)
	switch {
	case waitFor == nil:
		t.resumeLocked(next, now)
	case next == entering:
		t.state = outside
		t.presumedLeft = true
	default:
		t.state = inLine
	}
	return waitFor, until, nil
}

// obstacle picks, from the writes that go before one, which to wait for on the way to its next state, if any.
func obstacle(before []*Turn, ahead int, next state) *Turn {
	if len(before) > ahead {
		return before[len(before)-1-ahead]
	}
	// One that is kept unread may be so for longer than a saved write has in which to commit.
	unread := slices.IndexFunc(before, func(earlier *Turn) bool { return earlier.state.waitsUnread() })
	if unread >= 0 && next != entering {
		return before[unread]
	}
	return nil
}

func (t *Turn) resumeLocked(next state, now time.Time) {
	if t.state == inLine || t.state.waitsUnread() {
		t.resumed = now
	}
	t.state = next
}

// overtakes says when t, on the way to its next state, may go ahead of an earlier write, if that stays as it is.
func (t *Turn) overtakes(earlier *Turn, next state, crowded bool) (at time.Time, may bool) {
	onlyWaits := earlier.state == inLine || earlier.state.waitsUnread()
	switch {
	case earlier.state == committing: // which is bounded, and can't be called back
		return at, false
	case onlyWaits && next == entering && earlier.token != t.token: // t's body may never come
		return at, false
	case onlyWaits && crowded:
		return t.arrived.Add(patience), true
	case onlyWaits:
		return t.arrived.Add(longestLine), true
	case earlier.resumed.After(t.firstWaited):
		return earlier.resumed.Add(patience), true
	}
	return t.firstWaited.Add(patience), true
}

func (t *Turn) endLocked() {
	if t.state != ended {
		t.state = ended
		close(t.gone)
	}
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
	t.endLocked()
	close(t.done)
}
