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
	// Uploads that are not streams begin with probeBytes, and get more as those show the link's rate.
	probeBytes = burstBytes / 4
	// In an overload, an upload waits for queueTime at most to begin.
	queueTime = 20 * time.Second
	// A line of up to shortLine is no overload. S3 tools keep ten uploads open, send the next only when one has ended, and give each a minute.
	shortLine     = 12
	shortLineTime = 55 * time.Second
	// A line that has stood for fullAfter shows the link's rate. More under way would then only lose packets, so only that long of its work is.
	fullAfter = 2 * time.Second
	// idleTrips are the round trips in which an upload counts as under way, and leaves its link idle.
	idleTrips = 6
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
	// carried has the bytes that have reached their holders.
	carried  decayingSum
	behindAt time.Time
	// roundTrip is about that to the holders in other sites, with no queue.
	roundTrip time.Duration
}

// A decayingSum is about what was added to it in the last backlogTime.
type decayingSum struct {
	sum float64
	at  time.Time
}

func decay(since time.Time) float64 {
	return math.Exp(-time.Since(since).Seconds() / backlogTime.Seconds())
}

func (d *decayingSum) get() float64 { return d.sum * decay(d.at) }

func (d *decayingSum) add(more float64) { *d = decayingSum{sum: d.get() + more, at: time.Now()} }

// A weightClass has the uploads of like weight: those that are sending, and those that wait to, oldest first.
type weightClass struct {
	sending, sendingBytes int64
	waiting               []*waiter
	// lineSince is when the line began. It stands until nobody waits, and none has been refused for fullAfter.
	lineSince, refusedAt time.Time
	// overloadedAt is when the line was last long, here or at the gate, or was cut short. It ends with the class's last upload.
	overloadedAt time.Time
	// carriedBefore is what the link had carried by lineSince.
	carriedBefore decayingSum
	// onDisk is how long the holders' disks have lately taken over a call of this class.
	onDisk time.Duration
	// promptAt is when a call of this size to another site last ended promptly.
	promptAt time.Time
}

type waiter struct {
	weight int64
	// linkBytes is as much of that as is sure to cross the link: a chain sends a body only once.
	linkBytes int64
	arrived   time.Time
	// verdict gets nil when it may begin, or its refusal.
	verdict chan error
}

// weightOf takes a negative size for one that is not known.
func weightOf(size int64) int64 {
	if size < 0 {
		return mostWeight
	}
	return min(custody.FloorBoxes*(size+sealBytes), mostWeight)
}

func (b *backlog) classOf(weight int64) *weightClass { return &b.classes[bits.Len64(uint64(weight))] }

// enter returns nil when an upload may begin to send. It refuses as soon as that would clearly be too long after its arrival at the box.
func (b *backlog) enter(ctx context.Context, size int64, arrived time.Time) error {
	weight := weightOf(size)
	w := &waiter{weight: weight, linkBytes: weight, arrived: arrived, verdict: make(chan error, 1)}
	if size >= chainBytes {
		w.linkBytes = min(size, weight)
	}
	class := b.classOf(weight)
	b.mu.Lock()
	if len(class.waiting) == 0 && time.Since(class.refusedAt) >= fullAfter {
		class.lineSince = time.Now()
		class.carriedBefore = b.carried
	}
	class.waiting = append(class.waiting, w)
	if len(class.waiting) > shortLine || time.Since(arrived) >= backlogTime {
		class.overloadedAt = time.Now()
	}
	patience := shortLineTime
	if class.isOverloaded() {
		patience = queueTime
	}
	b.admitLocked()
	b.mu.Unlock()
	select {
	case err := <-w.verdict:
		return err
	case <-ctx.Done():
	case <-time.After(patience):
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	place := slices.Index(class.waiting, w)
	if place < 0 {
		return <-w.verdict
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

// hasLinkToSpare reports whether the link has lately kept up, and no upload like this one waits for it.
func (l *load) hasLinkToSpare() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return time.Since(l.behindAt) >= behindFor && len(l.classOf(l.weight).waiting) == 0
}

// wasPromptAt reports whether a whole chunk has reached another site promptly since about some moment. If so, the link is not what is slow.
func (b *backlog) wasPromptAt(moment time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.classOf(object.ChunkBytes).promptAt.After(moment.Add(-promptTime))
}

// leave undoes enter.
func (l *load) leave() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.classOf(l.weight).add(-1, l.counted)
	l.admitLocked()
}

func (c *weightClass) isOverloaded() bool { return time.Since(c.overloadedAt) < behindFor }

func (c *weightClass) add(uploads, weight int64) {
	c.sending += uploads
	c.sendingBytes += uploads * weight
}

// noteCarried hears of each piece that has reached its holder, and how long that one's disk took.
// A full link delays every call that leaves the site. So if a like one was prompt meanwhile, a slow call is its holder's fault.
func (l *load) noteCarried(bytes int, began time.Time, onDisk, roundTrip time.Duration, leftSite bool) {
	const averagedCalls = 16
	b := l.backlog
	b.mu.Lock()
	defer b.mu.Unlock()
	b.carried.add(float64(bytes + sealBytes))
	own := b.classOf(l.weight)
	own.onDisk += (onDisk - own.onDisk) / averagedCalls
	if leftSite {
		b.roundTrip = max(roundTrip, b.roundTrip-b.roundTrip/averagedCalls)
	}
	began = began.Add(onDisk)
	took := time.Since(began)
	like := b.classOf(min(int64(bytes), mostWeight))
	if leftSite && took < promptTime {
		like.promptAt = time.Now()
	}
	if took > backlogTime && like.promptAt.Before(began.Add(-promptTime)) {
		b.behindAt = time.Now()
	}
	b.admitLocked()
}

func (b *backlog) admitLocked() {
	for i := range b.classes {
		class := &b.classes[i]
		for len(class.waiting) > 0 && (class.sendingBytes == 0 || b.fitsLocked(class.waiting[0].weight)) {
			class.add(1, class.waiting[0].weight)
			class.waiting[0].verdict <- nil
			class.waiting = class.waiting[1:]
		}
		if class.sending == 0 {
			class.overloadedAt = time.Time{}
		}
		if len(class.waiting) > 0 && class.isOverloaded() && time.Since(class.lineSince) >= backlogTime+idleTrips*b.roundTrip {
			b.refuseLateLocked(class)
		}
	}
}

// refuseLateLocked refuses those that the link would not come to within queueTime of their arrival.
// That frees their memory, so the uploads that wait for it at the box's gate come here, and are answered too.
func (b *backlog) refuseLateLocked(class *weightClass) {
	bytesPerS := b.rateLocked(class)
	ahead := class.sendingBytes
	class.waiting = slices.DeleteFunc(class.waiting, func(w *waiter) bool {
		left := queueTime - time.Since(w.arrived)
		if float64(ahead) <= bytesPerS*left.Seconds() {
			ahead += w.linkBytes
			return false
		}
		w.verdict <- errBehind
		class.refusedAt = time.Now()
		class.overloadedAt = class.refusedAt
		return true
	})
}

// rateLocked is the bytes a second that the link has carried while a class's line has stood.
func (b *backlog) rateLocked(class *weightClass) float64 {
	seconds := backlogTime.Seconds() * (1 - decay(class.lineSince))
	return max(0, b.carried.get()-class.carriedBefore.get()) / max(seconds, time.Millisecond.Seconds())
}

// fitsLocked reports whether one more upload would end in time. They share the link, so none delays it by more than its own weight.
func (b *backlog) fitsLocked(weight int64) bool {
	bytes := weight
	for i := range b.classes {
		bytes += min(b.classes[i].sendingBytes, b.classes[i].sending*weight)
	}
	return bytes <= b.allowanceLocked(weight)
}

// allowanceLocked is not cut for streams: one may last far longer than another can wait.
func (b *backlog) allowanceLocked(weight int64) int64 {
	bytes := b.carried.get()
	if time.Since(b.behindAt) >= behindFor {
		bytes = max(bytes, burstBytes)
	}
	if weight == mostWeight {
		return int64(bytes)
	}
	class := b.classOf(weight)
	idle := idleTrips * b.roundTrip
	shown := b.rateLocked(class) * (fullAfter + idle + class.onDisk).Seconds()
	if time.Since(class.lineSince) < fullAfter+idle {
		shown = max(shown, probeBytes*max(1, idle.Seconds()/promptTime.Seconds()), b.carried.get()*fullAfter.Seconds()/backlogTime.Seconds())
	}
	return int64(min(bytes, shown))
}
