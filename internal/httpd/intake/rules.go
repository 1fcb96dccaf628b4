package intake

import (
	"container/list"
	"time"
)

const (
	// smallBytes of a body are gathered in memory before any disk is asked for room.
	smallBytes = 1 << 20
	// An upload that is being read takes baseBytes, and its body bodyCopies times: once here, and
	// once on the way to each holder. A longer one is sent on as it comes, so that stops at
	// mostBufferedBytes.
	baseBytes         = 256 << 10
	bodyCopies        = 4
	mostBufferedBytes = 2 << 20
	// savedBytes is what an upload still takes once its holders have the body, beside the one copy
	// that a text keeps here.
	savedBytes = 32 << 10
	// memoryBytes is for all the uploads that are being read: one token's share is 32 large ones,
	// or 280 small.
	memoryBytes = 96 << 20
	// shareToRest is how much of anything a token may hold, for each part that it leaves. One
	// token gets three quarters, and however many there are, something is left for the next.
	shareToRest = 3
)

// A pool is something that tokens share.
type pool struct {
	free    int64 // below zero if it is overdrawn
	byToken map[string]int64
}

func newPool(size int64) pool { return pool{free: size, byToken: map[string]int64{}} }

// allows reports whether a token may take more.
func (p *pool) allows(token string, more int64) bool {
	held := p.byToken[token]
	if held == 0 {
		return more <= p.free
	}
	return held+more <= shareToRest*(p.free-more)
}

// add takes from the pool or, if negative, gives back.
func (p *pool) add(token string, more int64) {
	p.free -= more
	addTo(p.byToken, token, more)
}

func addTo(sums map[string]int64, key string, more int64) {
	sums[key] += more
	if sums[key] == 0 {
		delete(sums, key)
	}
}

// An uploadNeed is what one upload needs while it is being read.
type uploadNeed struct {
	token, bucket          string
	memoryBytes, diskBytes int64
	// quotaBytes is what was left of the bucket's quota when the upload came.
	quotaBytes int64
	// isRetry is set if its client says that it has tried before.
	isRetry bool
	// verdict is sent one value at most, and has room for it.
	verdict chan verdict
	// queue and place are set while it waits, and isMet while it is being read.
	queue *queue
	place *list.Element
	isMet bool
}

func (c *uploadNeed) isShort() bool { return c.memoryBytes < memoryFor(-1) }

// memoryShare is whose share of memory a claim comes from. A token's short uploads have one of
// their own, or a playlist would wait for as long as the token's long uploads took over their slow
// links.
func (c *uploadNeed) memoryShare() string {
	if c.isShort() {
		return c.token + " short"
	}
	return c.token
}

// memoryFor is what a body of some length takes while it is read. A length of -1 is unknown.
func memoryFor(size int64) int64 {
	if size < 0 || size > mostBufferedBytes/bodyCopies {
		return baseBytes + mostBufferedBytes
	}
	return baseBytes + bodyCopies*size
}

// books say who is being read, and who is next. They have no lock or clock.
type books struct {
	memory, disk pool
	byBucket     map[string]int64 // disk
	short, long  line
	queues       map[queueKey]*queue
	// rota has the same queues, in the order of their turns.
	rota []*queue
}

func newBooks(diskBytes int64) books {
	return books{
		memory:   newPool(memoryBytes),
		disk:     newPool(diskBytes),
		byBucket: map[string]int64{},
		queues:   map[queueKey]*queue{},
	}
}

func (b *books) meet(c *uploadNeed) {
	b.memory.add(c.memoryShare(), c.memoryBytes)
	b.addDisk(c, c.diskBytes)
	c.isMet = true
	c.verdict <- verdict{isAdmitted: true}
}

// leave ends a claim, whether it was met or not, and admits whoever then can be.
// wasServed is false if the upload was dropped before any work was done for it.
func (b *books) leave(c *uploadNeed, wasServed bool, now time.Time) {
	l := b.lineOf(c)
	b.review(l, now)
	switch {
	case c.queue != nil:
		b.dequeue(c)
	case c.isMet:
		b.memory.add(c.memoryShare(), -c.memoryBytes)
		b.addDisk(c, -c.diskBytes)
	default:
		return
	}
	if wasServed {
		l.ended++
	}
	b.advance()
}

// shrink lowers the memory of a claim that has been met, and admits whoever then can be.
// A long one stays as it is, or it would move into the share that playlists need.
func (b *books) shrink(c *uploadNeed, toBytes int64) {
	if !c.isShort() {
		return
	}
	b.memory.add(c.memoryShare(), -c.memoryBytes)
	c.memoryBytes = toBytes
	b.memory.add(c.memoryShare(), toBytes)
	b.advance()
}

// grow gives disk to an upload of unknown length, and reports whether its bucket's open uploads
// still fit the quota.
func (b *books) grow(c *uploadNeed, toBytes int64) bool {
	b.addDisk(c, toBytes-c.diskBytes)
	c.diskBytes = toBytes
	return b.byBucket[c.bucket] <= c.quotaBytes
}

func (b *books) addDisk(c *uploadNeed, more int64) {
	b.disk.add(c.token, more)
	addTo(b.byBucket, c.bucket, more)
}

// shortages are the things that earlier claims wait for.
type shortages map[shortage]bool

type shortage struct {
	of, whose string
}

// lacks notes a shortage unless there is enough, and reports whether there is one.
func (s shortages) lacks(of, whose string, enough bool) bool {
	if !enough {
		s[shortage{of, whose}] = true
	}
	return s[shortage{of, whose}]
}

func (b *books) canMeet(c *uploadNeed, short shortages) bool {
	if c.diskBytes > 0 {
		isFirst := b.disk.byToken[c.token] == 0 // and then may be of any size
		if short.lacks("quota", c.bucket, b.byBucket[c.bucket]+c.diskBytes <= c.quotaBytes) {
			return false
		}
		if short.lacks("disk", c.token, isFirst || b.disk.allows(c.token, c.diskBytes)) {
			return false
		}
	}
	return !short.lacks("memory", c.memoryShare(), b.memory.allows(c.memoryShare(), c.memoryBytes))
}
