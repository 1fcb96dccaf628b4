package transact

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/service/guest"
)

// appendGap is the least time between the starts of two groups of appends, once calls come together. Each group is an object, which every box lists.
const appendGap = 50 * time.Millisecond

var (
	errInDoubt = object.Refuse(object.NotNow,
		"the call's writes were not confirmed in time, and may have been made, all together; a retry with the same Idempotency-Key counts once")
	errQueueFull = object.Refuse(object.NotNow, "too many writes are waiting for the ledger at this box, so nothing was written")
	// errVague says that a run can't be tested until the writes before it are committed.
	errVague = errors.New("earlier writes may change a folder that the call read")
)

// A write makes or removes one file.
type write struct {
	bytes   []byte
	removes bool
	headers headers
	// inode and date are provisional.
	inode uint64
	date  time.Time
	// isSent is set once its group takes no more members, and settled is closed once it has left the queue.
	isSent  atomic.Bool
	settled <-chan struct{}
}

// A member is a run that waits in a queue. Its version and err may be read once done is closed.
type member struct {
	// ctx ends when nobody is waiting for it any more.
	ctx     context.Context
	reads   map[object.Subject]reading
	isTorn  bool
	writes  map[string]*write
	appends map[string][]byte
	key     Key
	answer  []byte
	size    size

	caller Caller
	// fence is a position at which its client was still waiting. hasOutlastedQueue is set if it was after the earlier members had joined.
	fence             object.Version
	hasOutlastedQueue bool
	// goesAlone is set once it has been in a group for which there was no room.
	goesAlone bool

	done    chan struct{}
	version object.Version
	err     error
}

func newMember(ctx context.Context, c *Call, changes Changes, answer []byte) *member {
	m := &member{
		ctx: ctx, reads: maps.Clone(c.reads), isTorn: c.isTorn, key: c.key, caller: c.caller,
		writes: map[string]*write{}, appends: changes.Appends, done: make(chan struct{}),
	}
	if c.caller.Client != nil {
		m.fence = c.caller.Client.Fence
	}
	for _, key := range changes.Removed {
		m.writes[key] = &write{removes: true, settled: m.done}
	}
	for key, bytes := range changes.Files {
		m.writes[key] = &write{bytes: bytes, headers: c.headersOf(changes.Sources[key]), inode: guest.ProvisionalInode(), date: c.bucket.Ledger.Now(), settled: m.done}
	}
	if m.leavesReceipt() {
		m.answer = answer
	}
	m.size = sizeOf(m)
	return m
}

// headersOf are those of a file that the run has read, or none.
func (c *Call) headersOf(key string) headers {
	r := c.reads[object.Subject{Key: key}]
	if r.from != nil {
		return r.from.headers
	}
	if r.State == 0 {
		return headers{}
	}
	record, _ := c.bucket.Ledger.At(c.bucket.nameOf(key), object.Version(r.State)) // if it is gone, the run has a conflict
	return headers{contentType: record.ContentType, meta: record.Meta}
}

func (m *member) leavesReceipt() bool { return m.key != nil && len(m.writes)+len(m.appends) > 0 }

// A queue is runs in the order in which they will take effect. Those that are on their way to the ledger are still in it.
type queue struct {
	bucket *bucket

	mu      sync.Mutex
	members []*member
	overlay overlay // of all the members
	// isDraining is set while a goroutine is committing them.
	isDraining bool
}

// await has a run take its place in a queue, and waits for what becomes of it.
func (c *Call) await(m *member) (object.Version, error) {
	q := &c.bucket.ordered
	if len(m.reads)+len(m.writes) == 0 {
		q = &c.bucket.appending
	}
	if !c.takeRoom(m) {
		c.endTurn()
		return 0, errQueueFull
	}
	err := q.join(m)
	c.endTurn() // the next in line can read these writes as soon as they are queued
	if err != nil {
		c.bucket.queuedBytes.Release(m.size.storedBytes)
		return 0, err
	}
	select {
	case <-m.done:
		return m.version, m.err
	case <-m.ctx.Done():
		return 0, errInDoubt
	}
}

// takeRoom reports whether the box's queues have room for a run. Only one that has sent a request waits for that.
func (c *Call) takeRoom(m *member) bool {
	if c.hasSent {
		return c.bucket.queuedBytes.Acquire(m.ctx, m.size.storedBytes) == nil
	}
	return c.bucket.queuedBytes.TryAcquire(m.size.storedBytes)
}

// join refuses a run that is known to conflict, so that no other comes to depend on it.
func (q *queue) join(m *member) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	err := q.bucket.test(m.reads, m.key, m.isTorn, q.bucket.newSnapshot(), q.overlay)
	if err != nil && err != errVague {
		return err
	}
	for subject, r := range m.reads {
		if r.from != nil && r.from.isSent.Load() {
			return q.bucket.turns.noteConflict(subject, r)
		}
	}
	q.members = append(q.members, m)
	q.overlay.add(m)
	if !q.isDraining {
		q.isDraining = true
		go q.drain()
	}
	return nil
}

// bearingOn copies the queued writes that bear on a subject.
func (q *queue) bearingOn(subject object.Subject) overlay {
	q.mu.Lock()
	defer q.mu.Unlock()
	writes := map[string]*write{}
	if subject.Aspect == object.FileVersion {
		if w := q.overlay.writes[subject.Key]; w != nil {
			writes[subject.Key] = w
		}
		return overlay{writes: writes}
	}
	for key, w := range q.overlay.writes {
		if strings.HasPrefix(key, subject.Key) {
			writes[key] = w
		}
	}
	return overlay{writes: writes}
}

// test gives a *Conflict unless a run would have read the same after some writes on a snapshot.
func (b *bucket) test(reads map[object.Subject]reading, key Key, isTorn bool, base snapshot, earlier overlay) (verdict error) {
	if slices.ContainsFunc(key, func(s Scope) bool { return earlier.receipts[s.ID] }) {
		verdict = errVague // it is a retry of a call that has yet to be settled
	}
	for subject, then := range reads {
		now, err := base.look(subject)
		if err != nil {
			return err
		}
		isUnsure := now.asOf == 0
		now = earlier.over(subject, now)
		switch {
		case now.isVague:
			verdict = errVague
		case !then.agreesWith(now):
			return b.turns.noteConflict(subject, now)
		case isUnsure:
			return &Conflict{Subject: subject}
		}
	}
	if isTorn || b.isSuperseded(key) {
		return &Conflict{}
	}
	return verdict
}

// drain commits groups until the queue is empty. A group that the ledger refuses is formed again, without the runs that were at fault.
func (q *queue) drain() {
	for {
		if q == &q.bucket.ordered {
			q.bucket.turns.gather(q.length)
		}
		q.mu.Lock()
		waiting := slices.Clone(q.members)
		q.isDraining = len(waiting) > 0
		q.mu.Unlock()
		if len(waiting) == 0 {
			return
		}
		began := time.Now()
		g, refused := q.bucket.form(waiting)
		q.finish(refused)
		if len(g.members) == 0 {
			continue
		}
		q.finish(g.settle(q.bucket.commit(g)))
		if q == &q.bucket.appending && len(g.members) > 1 {
			time.Sleep(appendGap - time.Since(began))
		}
	}
}

func (q *queue) length() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.members)
}

// settle follows a group's commit, and gives the members that it has ended. The others go into the next group.
func (g group) settle(version object.Version, err error) (ended []*member) {
	for _, m := range g.members {
		switch {
		case err != nil && object.AsRefusal(err).Reason == object.NoRoom && len(g.members) > 1:
			m.goesAlone = true
		case err == nil || object.AsRefusal(err).Reason != object.Conflict:
			m.version = version
			m.err = err
			ended = append(ended, m)
		case m.isRefused():
			ended = append(ended, m)
		}
	}
	return ended
}

// finish takes members out of the queue, and wakes their calls.
func (q *queue) finish(members []*member) {
	if len(members) == 0 {
		return
	}
	isFinished := map[*member]bool{}
	for _, m := range members {
		isFinished[m] = true
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.members = slices.DeleteFunc(q.members, func(m *member) bool { return isFinished[m] })
	q.overlay = overlay{}
	for _, m := range q.members {
		q.overlay.add(m)
	}
	for _, m := range members {
		q.bucket.queuedBytes.Release(m.size.storedBytes)
		close(m.done)
	}
}
