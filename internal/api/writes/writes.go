// Package writes keeps in order the writes of one name from a client that doesn't wait for its answers.
//
// An encoder sends a playlist, closes the connection, and sends the next on a new one. Each must be published, and the
// last sent must end as the newest, although the box works on them all at once. Rivals who both wait for an answer are promised no order.
//
// One rule makes that safe (outdated.go): a write whose client has left never commits after a later one of its name and token.
// So each write has one Turn, in the line of every name that it changes (release.go), and no commit is ever wholly forgotten.
//
// All else is waiting, so that the rule seldom has to refuse anything (waiting.go). A write waits for the earlier ones of its name if
// the client of either has left, or may have: that can't be seen while it lies behind a body that the box hasn't read. It gives each of them
// patience, not counting the time for which the box itself keeps that one waiting. A long line waits unread, outside the gate that
// shares out the port's memory, and so holds up no other name.
//
// Both go by when a write arrived, which may be long before the port comes to it (backlog.go). Where the order is in doubt,
// a write that is confirmed prevails over one whose client has left.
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
	// recheckEvery is how soon a write in line notices that an earlier one has stalled.
	recheckEvery = time.Second
	// segmentPatience is how long a playlist waits for other names. Any longer, and its players would stall in any case.
	segmentPatience = 5 * time.Second
)

// A Queue holds the writes in progress at one box. The zero value is ready.
type Queue struct {
	mu       sync.Mutex
	byName   map[object.Name][]*Turn // in order of arrival; a release is under its bucket's name
	backlogs map[api.Peer]*backlog
	commits  *commits
	inserted uint64
}

// A Turn is one write's place. It is kept while its request is parked.
type Turn struct {
	queue *Queue
	name  object.Name
	// releases is the names that a release changes, sorted. Its own name is its bucket's.
	releases []object.Name
	peer     api.Peer
	arrived  time.Time
	// number orders those that arrived together.
	number uint64
	// seen is when the port came to it. That is later than it arrived if it is of a backlog.
	seen   time.Time
	joined time.Time
	// lastBytes is the kernel's date, as the write joined, for the latest that its connection had brought.
	lastBytes time.Time
	// sentBy is a time by which it had been begun: no write that came before that outdates it. A connection's
	// first is dated by its accepting, but may have been sent later, and after another had been confirmed.
	sentBy time.Time
	// wasOpenedEarly is set for a connection's first if its bytes came well after the accepting by which it is dated.
	wasOpenedEarly bool
	// follows is its backlog's.
	follows     time.Time
	isOfBacklog bool
	gone        chan struct{} // closed when it has ended
	// Under the queue's lock.
	client      context.Context // ends when the client leaves; nil while the request is parked
	token       string          // known once it has come to the gate
	left        bool
	parked      time.Time // zero if it hasn't been
	isWhole     bool      // its body has been read
	isSaved     bool      // its time in which to commit is running
	cameToGate  time.Time // when it took a place in the gate's own line
	isOutdated  bool      // a later write of its token has committed, or for a release may have
	looked      time.Time // when peer was last asked
	state       state
	changed     chan struct{} // closed when the state next changes; made only if somebody waits for that
	firstWaited time.Time     // when it first looked at the line, since it was let in
	resumed     time.Time     // when it last stopped waiting or, if it is reserved, was last renewed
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
	return q.joinLocked(client, name)
}

func (q *Queue) joinLocked(client context.Context, name object.Name) *Turn {
	from := api.ClientOf(client)
	t := &Turn{queue: q, name: name, peer: from.Peer(), arrived: from.Arrived(), seen: from.Arrived(), joined: time.Now(), gone: make(chan struct{}), client: client}
	t.lastBytes = t.joined.Add(-t.peer.SinceData())
	t.sentBy = t.joined
	t.wasOpenedEarly = from.IsFirst() && t.lastBytes.Add(-kernelTick).After(t.arrived)
	if q.byName == nil {
		q.byName = map[object.Name][]*Turn{}
		q.backlogs = map[api.Peer]*backlog{}
		q.commits = newCommits()
	}
	if b := q.finalBacklogLocked(from); b != nil {
		t.arrived = b.arrived
		t.sentBy = b.arrived
		t.follows = b.follows
		t.isOfBacklog = true
		t.left = true
	}
	q.insertLocked(t)
	return t
}

// JoinWhole is Join for a name that was in a request's body, and so is known only once that has been let in and read.
// begun is when the request first reached its handler.
func (q *Queue) JoinWhole(client context.Context, name object.Name, token string, begun time.Time) *Turn {
	t := q.Join(client, name)
	q.mu.Lock()
	defer q.mu.Unlock()
	t.sentBy = earlierOf(t.sentBy, begun)
	t.identifyLocked(token)
	return t
}

func (q *Queue) insertLocked(t *Turn) {
	q.inserted++
	t.number = q.inserted
	at, _ := slices.BinarySearchFunc(q.byName[t.name], t, compareArrivals)
	q.byName[t.name] = slices.Insert(q.byName[t.name], at, t)
}

// compareArrivals is one order for all lines, so that no two turns can wait for each other.
func compareArrivals(a, b *Turn) int {
	return cmp.Or(a.arrived.Compare(b.arrived), cmp.Compare(a.number, b.number))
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
	t.identifyLocked(token)
	t.becomeLocked(unread)
}

// AtGate says that the write stands in the gate's own line, which keeps it ahead of later ones like it.
func (t *Turn) AtGate() {
	t.queue.mu.Lock()
	defer t.queue.mu.Unlock()
	t.cameToGate = time.Now()
	t.announceLocked()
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
	turns := t.lineLocked()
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

// settle is for a write that is whole, so that nothing hides its client's leaving.
func (t *Turn) settle() {
	t.queue.mu.Lock()
	t.isWhole = true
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
	if t.isOutdated && t.hasLeftLocked(now) || t.mustGiveWayLocked(now) {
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

// hasLeftLocked reports whether the write's client has gone without its answer. It may go by a look that was taken after some time.
// The request's context is not enough, since that doesn't end while a body or another request lies before the connection's end.
func (t *Turn) hasLeftLocked(lookedAfter time.Time) bool {
	t.left = t.left || t.client != nil && t.client.Err() != nil
	if !t.left && !t.looked.After(lookedAfter) {
		t.looked = time.Now()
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
	t.announceLocked()
	if next == ended {
		close(t.gone)
	}
}

func (t *Turn) announceLocked() {
	if t.changed != nil {
		close(t.changed)
		t.changed = nil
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
	t.parked = time.Now()
}

// Abandon implements api.Belonging.
func (t *Turn) Abandon() {
	t.queue.mu.Lock()
	defer t.queue.mu.Unlock()
	t.queue.removeLocked(t)
}
