package writes

import (
	"context"
	"hash/maphash"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

const (
	// kernelTick is how coarse the kernel's date for a connection's last bytes may be. A backlog is dated that
	// much earlier, so that it comes before a connection that its client opened at once.
	kernelTick = 10 * time.Millisecond
	// mostReserved is how many names a backlog keeps a place for: those that it wrote last. An encoder repeats only a few.
	mostReserved = 16
	// mostRemembered commits, of about 150 bytes each, are the names that a port writes in some minutes.
	mostRemembered = 16_384
)

// A backlog is what may lie unread on a connection whose client has left: more requests, which the box sees only one at a time.
// They all came before whatever that client has sent since. So they are dated by the connection's last bytes,
// and the connection reserves a place among the writes of each name that it has written, until it has been read to its end.
type backlog struct {
	arrived  time.Time
	reserved []*Turn // oldest first
}

// noteBacklog is for a write that is ending.
func (t *Turn) noteBacklog(client api.Client) {
	connection := client.Kept()
	if client.IsStream() || connection.Err() != nil || !t.peer.HungUp() {
		return
	}
	lastBytes := time.Now().Add(-t.peer.SinceData() - kernelTick)
	q := t.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	b := q.backlogs[t.peer]
	if b == nil {
		b = &backlog{arrived: t.arrived}
		if lastBytes.After(b.arrived) {
			b.arrived = lastBytes
		}
		q.backlogs[t.peer] = b
		context.AfterFunc(connection, func() { q.endBacklog(t.peer) })
	}
	if t.state == committing { // so that a stranger reserves nothing
		b.reserveLocked(t)
	}
}

// reserveLocked keeps a place for the next write of a name, after one that has had its turn.
func (b *backlog) reserveLocked(after *Turn) {
	q := after.queue
	if i := slices.IndexFunc(b.reserved, func(place *Turn) bool { return place.name == after.name }); i >= 0 {
		place := b.reserved[i]
		b.reserved = append(slices.Delete(b.reserved, i, i+1), place)
		return
	}
	if len(b.reserved) == mostReserved {
		q.removeLocked(b.reserved[0])
		b.reserved = slices.Delete(b.reserved, 0, 1)
	}
	place := &Turn{queue: q, name: after.name, peer: after.peer, token: after.token, arrived: b.arrived, state: reserved, gone: make(chan struct{})}
	b.reserved = append(b.reserved, place)
	q.insertLocked(place)
}

func (q *Queue) endBacklog(peer api.Peer) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, place := range q.backlogs[peer].reserved {
		q.removeLocked(place)
	}
	delete(q.backlogs, peer)
}

// waitsForReservedLocked reports whether an earlier place that is reserved holds t up. Once t has been let in, it may hold
// memory that the backlog needs, and its time in which to commit may be running.
func (t *Turn) waitsForReservedLocked(place *Turn, now time.Time) bool {
	return place.token == t.token && place.peer != t.peer && (t.state == unread || now.Sub(t.firstWaited) < patience)
}

// mustGiveWayLocked reports whether a later write of its token has committed, or has been saved and can wait for t's backlog no longer.
func (t *Turn) mustGiveWayLocked(now time.Time) bool {
	turns := t.queue.byName[t.name]
	hasWaitedEnough := func(later *Turn) bool {
		return later.token == t.token && later.state == inLine && later.isSaved && now.Sub(later.firstWaited) >= patience
	}
	return t.queue.commits.hasLaterThan(t) || slices.ContainsFunc(turns[slices.Index(turns, t)+1:], hasWaitedEnough)
}

// commits remembers, for a name and a token, when the latest write to commit had arrived.
// A backlog may bring an earlier one, for which no place was reserved or which wasn't waited for.
type commits struct {
	seed    maphash.Seed
	arrived *lru.Cache[uint64, time.Time]
}

func newCommits() commits {
	arrived, _ := lru.New[uint64, time.Time](mostRemembered) // fails only for a size below one
	return commits{seed: maphash.MakeSeed(), arrived: arrived}
}

// keyOf is a hash, since a name would keep its whole request's line alive.
func (c commits) keyOf(t *Turn) uint64 {
	type writer struct {
		name  object.Name
		token string
	}
	return maphash.Comparable(c.seed, writer{name: t.name, token: t.token})
}

func (c commits) note(t *Turn) {
	if !c.hasLaterThan(t) {
		c.arrived.Add(c.keyOf(t), t.arrived)
	}
}

func (c commits) hasLaterThan(t *Turn) bool {
	latest, _ := c.arrived.Peek(c.keyOf(t))
	return latest.After(t.arrived)
}
