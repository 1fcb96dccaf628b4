// Package writes keeps in order the writes of one name from a client that doesn't wait for its answers.
//
// An encoder sends a playlist, closes the connection, and sends the next on a new one. Each must be
// published, and the last sent must end as the newest, although the box works on them all at once. So two
// writes of a name commit in the order of their arrival if the client of either has left. Rivals who
// both wait for an answer are promised no order, and don't hold each other up.
//
// A client's leaving can't be seen while it lies behind a body that the box hasn't read. So a write that was parked may
// have left, for its token's later ones, until it is whole. And one that is seen to have left only after a later one of its
// token has committed is refused, since it would undo that. The same goes for requests that lie behind others on a connection (backlog.go).
//
// No write is dropped to make room: a long line waits unread, outside the gate that shares out the port's memory, and so
// holds up no other name. Only one that has stalled is ever overtaken, and only by a later one that has been saved.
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
	// recheckEvery is how soon a write in line notices that an earlier one has stalled.
	recheckEvery = time.Second
	// savedAhead is how many writes may stand before one that is being saved. That keeps the commits busy, and leaves each over a second.
	savedAhead = 16
	// segmentPatience is how long a playlist waits for other names. Any longer, and its players would stall in any case.
	segmentPatience = 5 * time.Second
)

// A Queue holds the writes in progress at one port. The zero value is ready.
type Queue struct {
	mu       sync.Mutex
	byName   map[object.Name][]*Turn // in order of arrival
	backlogs map[api.Peer]*backlog
	commits  commits
}

// A Turn is one write's place. It is kept while its request is parked.
type Turn struct {
	queue   *Queue
	name    object.Name
	peer    api.Peer
	arrived time.Time
	// seen is when the port came to it. That is later than it arrived if it is of a backlog.
	seen        time.Time
	isOfBacklog bool
	gone        chan struct{} // closed when it has ended
	// Under the queue's lock.
	client      context.Context // ends when the client leaves; nil while the request is parked
	token       string          // known once it has come to the gate
	left        bool
	wasParked   bool
	isWhole     bool      // its body has been read
	isSaved     bool      // its time in which to commit is running
	isOutdated  bool      // a later write of its token has committed
	looked      time.Time // when peer was last asked
	state       state
	changed     chan struct{} // closed when the state next changes; made only if somebody waits for that
	firstWaited time.Time     // when it first looked at the line, since it was let in
	resumed     time.Time     // when it last stopped waiting
}

type state uint8

const (
	working    state = iota // its bytes are being read or saved
	unread                  // the box has yet to let it in
	inLine                  // it is whole, and waits only for earlier writes
	committing              // it has had its turn
	reserved                // it is no write, but a place for those that a backlog may bring
	ended                   // it is done, or has been overtaken
)

// Join gives a place to the request whose context is client, or the one that it had before it was parked. Call Done when the write has ended.
func (q *Queue) Join(client context.Context, name object.Name) *Turn {
	q.mu.Lock()
	defer q.mu.Unlock()
	if t, ok := api.Reclaim[*Turn](client); ok && t.name == name {
		t.client = client
		return t
	}
	from := api.ClientOf(client)
	t := &Turn{queue: q, name: name, peer: from.Peer(), arrived: from.Arrived(), seen: from.Arrived(), gone: make(chan struct{}), client: client}
	if q.byName == nil {
		q.byName = map[object.Name][]*Turn{}
		q.backlogs = map[api.Peer]*backlog{}
		q.commits = newCommits()
	}
	if b := q.backlogs[t.peer]; b != nil {
		t.arrived = b.arrived
		t.isOfBacklog = true
		t.left = true
	}
	q.insertLocked(t)
	return t
}

func (q *Queue) insertLocked(t *Turn) {
	turns := append(q.byName[t.name], t)
	slices.SortStableFunc(turns, func(a, b *Turn) int { return a.arrived.Compare(b.arrived) })
	q.byName[t.name] = turns
}

func (q *Queue) removeLocked(t *Turn) {
	q.byName[t.name] = slices.DeleteFunc(q.byName[t.name], func(other *Turn) bool { return other == t })
	if len(q.byName[t.name]) == 0 {
		delete(q.byName, t.name)
	}
	t.becomeLocked(ended)
}

// WaitUnread says that it is the box that keeps the write waiting, until LetIn, so that it isn't taken for stalled.
func (t *Turn) WaitUnread(token string) {
	t.queue.mu.Lock()
	defer t.queue.mu.Unlock()
	t.token = token
	t.becomeLocked(unread)
}

// Behind is nil once the write is near enough to its turn to be given memory. Otherwise ask again when it is closed, or in a second.
func (t *Turn) Behind() <-chan struct{} {
	t.queue.mu.Lock()
	defer t.queue.mu.Unlock()
	return t.obstacleLocked(savedAhead, time.Now()).nextChangeLocked()
}

// IsAwaited reports whether this is its name's first unread write, and a later one that has been let in can't commit before it.
func (t *Turn) IsAwaited() bool {
	t.queue.mu.Lock()
	defer t.queue.mu.Unlock()
	turns := t.queue.byName[t.name]
	first := slices.IndexFunc(turns, func(other *Turn) bool { return other.state == unread })
	if first < 0 || turns[first] != t {
		return false
	}
	return slices.ContainsFunc(turns[first:], func(later *Turn) bool { return later.state == inLine })
}

// LetIn says that the write's body may be read.
func (t *Turn) LetIn() {
	t.queue.mu.Lock()
	defer t.queue.mu.Unlock()
	t.becomeLocked(working)
	t.firstWaited = time.Time{} // its patience with a slow write runs from when it is whole itself
}

// Body holds back the end of a write's body until its turn is near. The time that a version has in which to commit
// runs from there, and would otherwise be spent in line.
func (t *Turn) Body(from io.Reader) io.Reader { return body{turn: t, from: from} }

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

// Committed says that the write has changed what its name holds.
func (t *Turn) Committed() {
	t.queue.mu.Lock()
	defer t.queue.mu.Unlock()
	turns := t.queue.byName[t.name]
	for _, earlier := range turns[:slices.Index(turns, t)] {
		earlier.isOutdated = earlier.isOutdated || earlier.token == t.token
	}
	t.queue.commits.note(t)
}

// settle is for a write that is whole, so that nothing hides its client's leaving.
func (t *Turn) settle() {
	t.queue.mu.Lock()
	t.isWhole = true
	if !t.left {
		t.left = t.peer.HungUp() // the request's context ends a moment later, and the next write may be waiting to know
	}
	left := t.hasLeftLocked(time.Now())
	t.queue.mu.Unlock()
	if left {
		time.Sleep(settleTime - time.Since(t.arrived))
	}
}

// wait returns, with t in its next state, once no more than so many writes must go before it.
func (t *Turn) wait(ahead int, next state) error {
	for {
		change, err := t.advance(ahead, next)
		if change == nil {
			return err
		}
		select {
		case <-change:
		case <-time.After(recheckEvery):
		}
	}
}

func (t *Turn) awaitSegments() {
	var segments []*Turn
	t.queue.mu.Lock()
	for name, turns := range t.queue.byName {
		if name == t.name || !strings.HasPrefix(string(name), t.name.Folder()) {
			continue
		}
		first := slices.IndexFunc(turns, func(segment *Turn) bool { return segment.state != reserved })
		if first >= 0 && turns[first].arrived.Before(t.seen) {
			segments = append(segments, turns[first])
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

// advance puts t in its next state, or else gives something to wait for.
func (t *Turn) advance(ahead int, next state) (change <-chan struct{}, err error) {
	t.queue.mu.Lock()
	defer t.queue.mu.Unlock()
	now := time.Now()
	if t.isOutdated && t.hasLeftLocked(now) || t.isOfBacklog && t.mustGiveWayLocked(now) {
		t.becomeLocked(ended)
	}
	t.isSaved = next == committing
	if t.state == ended {
		return nil, object.Refuse(object.NotNow, "a later write of %s has gone ahead of this one, which had no effect", t.name)
	}
	obstacle := t.obstacleLocked(ahead, now)
	if obstacle == nil && next == committing {
		obstacle = t.overtakerLocked(now)
	}
	if obstacle != nil {
		next = inLine
	}
	t.becomeLocked(next)
	return obstacle.nextChangeLocked(), nil
}

// obstacleLocked gives an earlier write to wait for, unless no more than so many must go before t, and all of those have been let in.
// One that is unread may stay so for longer than t, once saved, has in which to commit, and may need the memory that t would take.
func (t *Turn) obstacleLocked(ahead int, now time.Time) *Turn {
	if t.state == ended {
		return nil
	}
	if t.firstWaited.IsZero() {
		t.firstWaited = now
	}
	isToCommit := ahead == 0
	turns := t.queue.byName[t.name]
	for _, earlier := range slices.Backward(turns[:slices.Index(turns, t)]) {
		if earlier.state == reserved {
			if t.waitsForReservedLocked(earlier, now) {
				return earlier
			}
			continue
		}
		isOwedOrder := earlier.state != ended && (t.hasLeftLocked(now) || earlier.hasLeftLocked(now))
		hasStalled := earlier.state == working && min(now.Sub(earlier.resumed), now.Sub(t.firstWaited)) >= patience
		mayBeOwedOrder := earlier.mayHaveLeftUnseenLocked(t.token) && (isToCommit || earlier.state == unread)
		switch {
		case !isOwedOrder && !mayBeOwedOrder:
		case hasStalled && isToCommit && isOwedOrder:
			earlier.becomeLocked(ended)
		case hasStalled: // it may yet finish, and t may not
		case ahead == 0 || earlier.state == unread:
			return earlier
		default:
			ahead--
		}
	}
	return nil
}

// overtakerLocked gives a later write that took t for a rival, and is committing. How that ends decides whether t may.
func (t *Turn) overtakerLocked(now time.Time) *Turn {
	turns := t.queue.byName[t.name]
	for _, later := range turns[slices.Index(turns, t)+1:] {
		if later.state == committing && later.token == t.token && t.hasLeftLocked(now) {
			return later
		}
	}
	return nil
}

// mayHaveLeftUnseenLocked reports whether the holder of a token may have sent all of this write, and gone on to its next.
func (t *Turn) mayHaveLeftUnseenLocked(token string) bool {
	return t.token == token && t.wasParked && !t.isWhole && t.state != ended
}

// hasLeftLocked reports whether the write's client has gone without its answer.
func (t *Turn) hasLeftLocked(now time.Time) bool {
	t.left = t.left || t.client != nil && t.client.Err() != nil
	if !t.left && now.Sub(t.looked) >= settleTime { // it is a system call, and thousands may ask
		t.looked = now
		t.left = t.peer.HungUp()
	}
	return t.left
}

// nextChangeLocked gives nil for a nil Turn.
func (t *Turn) nextChangeLocked() <-chan struct{} {
	if t == nil {
		return nil
	}
	if t.changed == nil {
		t.changed = make(chan struct{})
	}
	return t.changed
}

func (t *Turn) becomeLocked(next state) {
	if t.state == ended || t.state == next {
		return
	}
	if t.state == unread || t.state == inLine {
		t.resumed = time.Now()
	}
	t.state = next
	if t.changed != nil {
		close(t.changed)
		t.changed = nil
	}
	if next == ended {
		close(t.gone)
	}
}

// Done gives the place up, unless the request is being parked.
func (t *Turn) Done() {
	t.queue.mu.Lock()
	client := t.client
	t.queue.mu.Unlock()
	if client != nil {
		t.noteBacklog(api.ClientOf(client))
		t.Abandon()
	}
}

// Stow implements api.Belonging.
func (t *Turn) Stow() {
	t.queue.mu.Lock()
	defer t.queue.mu.Unlock()
	t.client = nil
	t.wasParked = true
}

// Abandon implements api.Belonging.
func (t *Turn) Abandon() {
	t.queue.mu.Lock()
	defer t.queue.mu.Unlock()
	t.queue.removeLocked(t)
}
