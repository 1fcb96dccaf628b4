package intake

import "slices"

const (
	// smallBytes of a body are gathered in memory before any disk is asked for room.
	smallBytes = 1 << 20
	// An upload that is being read takes baseBytes, and its body bodyCopies times: once here, and once on the way to each holder.
	// A longer one is sent on as it comes, so that stops at mostBufferedBytes.
	baseBytes         = 256 << 10
	bodyCopies        = 4
	mostBufferedBytes = 2 << 20
	// savedBytes is what an upload still takes once its holders have the body, beside the one copy that a text keeps here.
	savedBytes = 32 << 10
	// memoryBytes is for all the uploads that are being read: one token's share is 32 large ones, or 280 small.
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
	// admitted is closed once the claim is met.
	admitted chan struct{}
	// hasMovedUp is set whenever an earlier claim of its token is met.
	hasMovedUp bool
}

// waitsBehind reports whether c must wait for whatever an earlier claim does.
func (c *uploadNeed) waitsBehind(earlier *uploadNeed) bool {
	sameDisk := c.bucket == earlier.bucket && (c.diskBytes > 0) == (earlier.diskBytes > 0)
	return sameDisk && c.token == earlier.token && c.isShort() == earlier.isShort()
}

func (c *uploadNeed) isShort() bool { return c.memoryBytes < memoryFor(-1) }

func (c *uploadNeed) isAdmitted() bool {
	select {
	case <-c.admitted:
		return true
	default:
		return false
	}
}

// memoryShare is whose share of memory a claim comes from. A token's short uploads have one of their
// own, or a playlist would wait for as long as the token's long uploads took over their slow links.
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
	waiting      []*uploadNeed    // in order of arrival
}

func newBooks(diskBytes int64) books {
	return books{memory: newPool(memoryBytes), disk: newPool(diskBytes), byBucket: map[string]int64{}}
}

// join admits a claim, or puts it in line.
func (b *books) join(c *uploadNeed) {
	b.waiting = append(b.waiting, c)
	b.advance()
}

func (b *books) meet(c *uploadNeed) {
	b.memory.add(c.memoryShare(), c.memoryBytes)
	b.addDisk(c, c.diskBytes)
	close(c.admitted)
}

// leave ends a claim, whether it was met or not. Call advance next.
func (b *books) leave(c *uploadNeed) {
	if i := slices.Index(b.waiting, c); i >= 0 {
		b.waiting = slices.Delete(b.waiting, i, i+1)
	} else {
		b.memory.add(c.memoryShare(), -c.memoryBytes)
		b.addDisk(c, -c.diskBytes)
	}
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

// grow gives disk to an upload of unknown length, and reports whether its bucket's open uploads still fit the quota.
func (b *books) grow(c *uploadNeed, toBytes int64) bool {
	b.addDisk(c, toBytes-c.diskBytes)
	c.diskBytes = toBytes
	return b.byBucket[c.bucket] <= c.quotaBytes
}

func (b *books) addDisk(c *uploadNeed, more int64) {
	b.disk.add(c.token, more)
	addTo(b.byBucket, c.bucket, more)
}

// advance admits whoever can be. Nobody passes an earlier upload that waits for the same thing, or a large one would never have its turn.
func (b *books) advance() {
	short := shortages{}
	var stuck *uploadNeed
	var moving []string // tokens
	b.waiting = slices.DeleteFunc(b.waiting, func(c *uploadNeed) bool {
		isMoving := slices.Contains(moving, c.token)
		if stuck != nil && c.waitsBehind(stuck) || !b.canMeet(c, short) { // the first spares a long line the reckoning
			stuck = c
			c.hasMovedUp = c.hasMovedUp || isMoving
			return false
		}
		if !isMoving {
			moving = append(moving, c.token)
		}
		b.meet(c)
		return true
	})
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
