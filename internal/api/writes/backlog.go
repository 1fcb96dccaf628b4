package writes

import (
	"context"
	"slices"
	"time"

	"harborline.example/tidewater/internal/api"
)

const (
	// kernelTick is how coarse the kernel's date for a connection's last bytes may be. A backlog is dated that
	// much earlier, so that it comes before a connection that its client opened at once.
	kernelTick = 10 * time.Millisecond
	// mostReserved is how many names a backlog keeps a place for: those that it wrote last. An encoder repeats only a few.
	mostReserved = 16
)

// A backlog is what may lie unread on a connection whose client has left: more requests, which the box sees only one at a time.
// They all came before whatever that client has sent since. So they are dated by the connection's last bytes,
// and the connection reserves a place among the writes of each name that it has written. That lapses unless it writes the name
// again within patience, since what lies between may be anything, such as a download that nobody reads.
type backlog struct {
	// isFinal is set once the client has left. Until then this only remembers when the connection's latest write arrived.
	isFinal bool
	// arrived never goes back, or a write could be outdated by its own connection's earlier one.
	arrived time.Time
	// follows is set if its last bytes found the connection idle, and only the box was late. A write that had been
	// answered by then is taken for an earlier one, although the backlog is dated before it.
	follows  time.Time
	reserved []*Turn // oldest first
}

// finalBacklogLocked gives the backlog that a new request is of, if any. If no write has ended since its client left, as behind
// a download, that shows only in its connection's last bytes being older than the kernel could make them seem.
func (q *Queue) finalBacklogLocked(client api.Client) *backlog {
	peer := client.Peer()
	if b := q.backlogs[peer]; b != nil && b.isFinal {
		return b
	}
	if client.IsFirst() || !mayHaveBacklog(client) || !peer.HungUp() || peer.SinceData() <= kernelTick {
		return nil
	}
	b := q.backlogLocked(client)
	b.finalize(peer)
	lastBytes := time.Now().Add(-peer.SinceData())
	if client.IdleSince().Before(lastBytes.Add(-kernelTick)) {
		b.follows = lastBytes.Add(kernelTick)
	}
	return b
}

// noteBacklog is for a write that is ending.
func (t *Turn) noteBacklog(client api.Client) {
	if !mayHaveBacklog(client) {
		return
	}
	hasLeft := t.peer.HungUp()
	t.queue.mu.Lock()
	defer t.queue.mu.Unlock()
	b := t.queue.backlogLocked(client)
	if !b.isFinal {
		b.arrived = laterOf(b.arrived, t.sentAfter())
		if hasLeft {
			b.finalize(t.peer)
		}
	}
	if b.isFinal && t.state == committing { // so that a stranger reserves nothing
		b.reserveLocked(t)
	}
}

func mayHaveBacklog(client api.Client) bool { return !client.IsStream() && client.Kept().Err() == nil }

// backlogLocked gives a connection's backlog, which lasts for as long as that does.
func (q *Queue) backlogLocked(client api.Client) *backlog {
	peer := client.Peer()
	if q.backlogs[peer] == nil {
		q.backlogs[peer] = &backlog{}
		context.AfterFunc(client.Kept(), func() { q.endBacklog(peer) })
	}
	return q.backlogs[peer]
}

func (b *backlog) finalize(peer api.Peer) {
	b.isFinal = true
	b.arrived = laterOf(b.arrived, time.Now().Add(-peer.SinceData()-kernelTick))
}

// reserveLocked keeps a place for the next write of a name, after one that has had its turn.
func (b *backlog) reserveLocked(after *Turn) {
	q := after.queue
	if i := slices.IndexFunc(b.reserved, func(place *Turn) bool { return place.name == after.name }); i >= 0 {
		place := b.reserved[i]
		place.resumed = time.Now()
		b.reserved = append(slices.Delete(b.reserved, i, i+1), place)
		return
	}
	if len(b.reserved) == mostReserved {
		q.removeLocked(b.reserved[0])
		b.reserved = slices.Delete(b.reserved, 0, 1)
	}
	place := &Turn{queue: q, name: after.name, peer: after.peer, token: after.token, arrived: b.arrived, state: reserved, gone: make(chan struct{})}
	place.left = true
	place.resumed = time.Now()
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
