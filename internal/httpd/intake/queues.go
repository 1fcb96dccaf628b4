package intake

import (
	"container/list"
	"slices"
	"sync/atomic"
	"time"
)

// bucketQueues is how many of a token's buckets may have queues of their own. The rest share one,
// so that there are few to look at however many buckets it names.
const bucketQueues = 64

// A queueKey is what uploads have in common if each waits for whatever the one before it does.
type queueKey struct {
	share, bucket       string
	needsDisk, isShared bool
}

// keyFor gives no bucket a new queue while the shared one is in use, which may have its earlier
// uploads. Those that need disk never share, or one bucket's quota would hold up another.
func (b *books) keyFor(c *uploadNeed) queueKey {
	own := queueKey{share: c.memoryShare(), bucket: c.bucket, needsDisk: c.diskBytes > 0}
	if own.needsDisk || b.queues[own] != nil {
		return own
	}
	count := 0
	for _, q := range b.rota {
		if q.share == own.share {
			count++
		}
	}
	shared := queueKey{share: own.share, isShared: true}
	if count >= bucketQueues || b.queues[shared] != nil {
		return shared
	}
	return own
}

// A queue has waiting uploads in order of arrival. Queues take turns, and only their heads are
// ever looked at, so a long one costs no more than a short one.
type queue struct {
	queueKey
	line    *line
	waiting list.List
	// turns counts the uploads of its share that have been let in. Waiters read it with no lock.
	turns atomic.Int64
}

func (q *queue) head() *uploadNeed { return q.waiting.Front().Value.(*uploadNeed) }

// A verdict ends an upload's wait.
type verdict struct {
	isAdmitted bool
	// pause is how long a refusal must still wait.
	pause time.Duration
}

func (b *books) lineOf(c *uploadNeed) *line {
	if c.isShort() {
		return &b.short
	}
	return &b.long
}

// join admits an upload, puts it in its queue or, in an overload, may refuse it. It returns that
// queue. A retry is refused when its queue is half as long as would refuse a first try.
func (b *books) join(c *uploadNeed, now time.Time) *queue {
	l := b.lineOf(c)
	b.review(l, now)
	key := b.keyFor(c)
	q := b.queues[key]
	limit := l.queueLimit(q == nil)
	if c.isRetry {
		limit /= 2
	}
	if q == nil {
		q = &queue{queueKey: key, line: l}
		b.queues[key] = q
		b.rota = append(b.rota, q)
		l.queues++
	}
	c.queue = q
	c.place = q.waiting.PushBack(c)
	l.waiting++
	if q.waiting.Len() == 1 {
		b.advance()
	}
	if c.queue != nil && l.isOverloaded && q.waiting.Len() > limit {
		b.refuse(c, now)
	}
	l.peak = max(l.peak, l.waiting)
	return q
}

// review cuts a line down when its overload begins. The oldest go, being the likeliest to have
// been given up, and of a name's unawaited writes only the last matters.
func (b *books) review(l *line, now time.Time) {
	if !l.review(now) {
		return
	}
	limit := l.queueLimit(false)
	for _, q := range slices.Clone(b.rota) {
		for q.line == l && q.waiting.Len() > limit {
			b.refuse(q.head(), now)
		}
	}
	l.refusedAt = now
	b.advance()
}

func (b *books) refuse(c *uploadNeed, now time.Time) {
	b.dequeue(c)
	c.verdict <- verdict{pause: b.lineOf(c).noteRefusal(now)}
}

func (b *books) dequeue(c *uploadNeed) {
	q := c.queue
	q.waiting.Remove(c.place)
	q.line.waiting--
	c.queue = nil
	if q.waiting.Len() == 0 {
		q.line.queues--
		delete(b.queues, q.queueKey)
		b.rota = slices.DeleteFunc(b.rota, func(other *queue) bool { return other == q })
	}
}

// advance admits whoever can be. A queue that has had its turn goes last, and none passes an
// earlier one that waits for the same thing, or a large upload would never have its turn.
func (b *books) advance() {
	short := shortages{}
	for place := 0; place < len(b.rota); {
		q := b.rota[place]
		c := q.head()
		if !b.canMeet(c, short) {
			place++
			continue
		}
		b.rota = append(slices.Delete(b.rota, place, place+1), q)
		b.dequeue(c)
		b.meet(c)
		for _, other := range b.rota {
			if other.share == q.share {
				other.turns.Add(1)
			}
		}
	}
}
