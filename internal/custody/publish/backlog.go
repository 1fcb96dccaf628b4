package publish

import (
	"context"
	"math"
	"math/bits"
	"slices"
	"sync"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
)

const (
	// backlogTime is how much work a publisher has under way, going by what its link has lately carried. A call that takes longer shows that it is behind.
	backlogTime = 5 * time.Second
	// promptTime is a long round trip and a sync.
	promptTime = time.Second
	// Unless it has been behind within behindFor, it may have burstBytes in any case, since an idle link has shown nothing.
	behindFor  = 30 * time.Second
	burstBytes = 2 * mostWeight
	// An upload waits for queueTime at most to begin.
	queueTime = 20 * time.Second
	// An upload's weight is the bytes that it may have on their way at once. Each holder gets sealBytes besides the body.
	sealBytes  = 1 << 10
	mostWeight = windowChunks * object.ChunkBytes
	// Weights are in classes by their power of two, and the last class has only streams.
	weightClasses = 25
)

var errBehind = object.Refuse(object.NotNow, "this box is sent publishes faster than it can copy them to others, so nothing was published: try again, or try another box")

// A backlog lets only so many uploads share a publisher's link that each ends in time. Otherwise, once they came faster than it
// carried them, each would end after its calls or its ticket had run out, and a full link would save nothing. The zero value is empty.
type backlog struct {
	mu      sync.Mutex
	classes [weightClasses]weightClass
	// carriedBytes is about what the link carried in the backlogTime before carriedAt.
	carriedBytes        float64
	carriedAt, behindAt time.Time
}

// A weightClass has the uploads of like weight: those that are sending, and those that wait to, oldest first.
type weightClass struct {
	sending, sendingBytes int64
	waiting               []*waiter
	// promptAt is when a call of this size to another site last ended promptly.
	promptAt time.Time
}

type waiter struct {
	weight   int64
	admitted chan struct{}
}

// weightOf takes a negative size for one that is not known.
func weightOf(size int64) int64 {
	if size < 0 {
		return mostWeight
	}
	return min(custody.FloorBoxes*(size+sealBytes), mostWeight)
}

func (b *backlog) classOf(weight int64) *weightClass { return &b.classes[bits.Len64(uint64(weight))] }

// enter returns nil when an upload may begin to send. It refuses at once if that would clearly be too long.
func (b *backlog) enter(ctx context.Context, weight int64) error {
	w := &waiter{weight: weight, admitted: make(chan struct{})}
	class := b.classOf(weight)
	b.mu.Lock()
	queuedBytes := int64(len(class.waiting)) * weight
	isHopeless := b.isBehindLocked() && queuedBytes > b.allowanceLocked()*int64(queueTime/backlogTime)
	if !isHopeless {
		class.waiting = append(class.waiting, w)
		b.admitLocked()
	}
	b.mu.Unlock()
	if isHopeless {
		return errBehind
	}
	select {
	case <-w.admitted:
		return nil
	case <-ctx.Done():
	case <-time.After(queueTime):
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	place := slices.Index(class.waiting, w)
	if place < 0 {
		return nil
	}
	class.waiting = slices.Delete(class.waiting, place, place+1)
	return errBehind
}

// A load is an upload that has entered the backlog. Once it says what it has on the way, it counts only for that, so that
// neither a slow client nor a holder's sync holds anybody up. backlog.mu guards it.
type load struct {
	*backlog
	weight, counted, onTheWay int64
}

// add takes the bytes that set out or, if negative, that have arrived.
func (l *load) add(bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.onTheWay += bytes
	counted := min(l.weight, l.onTheWay)
	l.classOf(l.weight).sendingBytes += counted - l.counted
	l.counted = counted
	if bytes < 0 {
		l.admitLocked()
	}
}

// leave undoes enter.
func (l *load) leave() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.classOf(l.weight).add(-1, l.counted)
	l.admitLocked()
}

func (c *weightClass) add(uploads, weight int64) {
	c.sending += uploads
	c.sendingBytes += uploads * weight
}

// noteCarried hears of each piece that has reached its holder. began leaves out the time that the holder's disk took.
// A full link delays every call that leaves the site. So if a like one was prompt meanwhile, a slow call is its holder's fault.
func (b *backlog) noteCarried(bytes int, began time.Time, leftSite bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.carriedBytes = b.latelyCarriedLocked() + float64(bytes+sealBytes)
	b.carriedAt = time.Now()
	took := b.carriedAt.Sub(began)
	like := b.classOf(min(int64(bytes), mostWeight))
	if leftSite && took < promptTime {
		like.promptAt = b.carriedAt
	}
	if took > backlogTime && like.promptAt.Before(began.Add(-promptTime)) {
		b.behindAt = b.carriedAt
	}
	b.admitLocked()
}

func (b *backlog) admitLocked() {
	for i := range b.classes {
		class := &b.classes[i]
		for len(class.waiting) > 0 && (class.sending == 0 || b.fitsLocked(class.waiting[0].weight)) {
			class.add(1, class.waiting[0].weight)
			close(class.waiting[0].admitted)
			class.waiting = class.waiting[1:]
		}
	}
}

// fitsLocked reports whether one more upload would end in time. They share the link, so none delays it by more than its own weight.
func (b *backlog) fitsLocked(weight int64) bool {
	bytes := weight
	for i := range b.classes {
		bytes += min(b.classes[i].sendingBytes, b.classes[i].sending*weight)
	}
	return bytes <= b.allowanceLocked()
}

func (b *backlog) allowanceLocked() int64 {
	if b.isBehindLocked() {
		return int64(b.latelyCarriedLocked())
	}
	return max(burstBytes, int64(b.latelyCarriedLocked()))
}

func (b *backlog) isBehindLocked() bool { return time.Since(b.behindAt) < behindFor }

func (b *backlog) latelyCarriedLocked() float64 {
	return b.carriedBytes * math.Exp(-time.Since(b.carriedAt).Seconds()/backlogTime.Seconds())
}
