package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

// All times in these tests are simulated.

const (
	tileBytes = 10_000
	clipBytes = 1 << 20
	filmBytes = 50 << 20
)

// A stoppedClock stood still until woke.
type stoppedClock struct{ woke atomic.Pointer[time.Time] }

func (c *stoppedClock) Since(t time.Time) time.Duration {
	if woke := c.woke.Load(); woke != nil && woke.After(t) {
		return time.Since(*woke)
	}
	return time.Since(t)
}

// A box has a gate, and one processor that does its work in order. A round lasts until what was queued before it is done.
type box struct {
	*Gate
	t *testing.T
	// A request costs requestCost to look at, and a read that enters readCost more. A miss then waits for trip.
	requestCost, readCost, trip time.Duration
	lastVersion                 atomic.Uint64

	mu     sync.Mutex
	freeAt time.Time
	// inside counts the reads that have entered and not left, and mostInside is the most that it has been.
	inside, mostInside int
}

func newBox(t *testing.T, requestCost, readCost, trip time.Duration) *box {
	b := &box{t: t, requestCost: requestCost, readCost: readCost, trip: trip}
	b.Gate = &Gate{Clock: new(stoppedClock), AwaitRound: func() { b.work(time.Microsecond) }}
	return b
}

// healthy can answer about 4,000 misses a second, and starved about 100.
func healthy(t *testing.T, trip time.Duration) *box {
	return newBox(t, 20*time.Microsecond, 200*time.Microsecond, trip)
}

func starved(t *testing.T) *box {
	b := healthy(t, 0)
	b.starve()
	return b
}

// starve must not be called while reads are under way.
func (b *box) starve() {
	b.requestCost = 500 * time.Microsecond
	b.readCost = 10 * time.Millisecond
	b.trip = 2 * time.Millisecond
}

func (b *box) work(cost time.Duration) {
	b.mu.Lock()
	wait := max(0, time.Until(b.freeAt)) + cost
	b.freeAt = time.Now().Add(wait)
	b.mu.Unlock()
	time.Sleep(wait)
}

func (b *box) count(change int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.inside += change
	b.mostInside = max(b.mostInside, b.inside)
}

// miss is of a start that no other read awaits.
func (b *box) miss(bytes int64) Read {
	return Read{Bytes: bytes, Miss: Start{Version: object.Version(b.lastVersion.Add(1))}}
}

func (b *box) read(ctx context.Context, read Read) error {
	waited := b.TakeUp()
	b.work(b.requestCost)
	if ctx.Value(Unread{}) == nil {
		ctx = context.WithValue(ctx, Unread{}, waited)
	}
	if err := b.Enter(ctx, read); err != nil {
		return err
	}
	defer b.Leave(read)
	b.count(1)
	defer b.count(-1)
	if read.Miss != (Start{}) {
		time.Sleep(b.trip)
	}
	b.work(b.readCost)
	return nil
}

// outcomes count reads. One is late if it took over 3 s, whatever its answer.
type outcomes struct{ served, refused, late atomic.Int64 }

func (b *box) readInto(ctx context.Context, o *outcomes, read Read) {
	began := time.Now()
	err := b.read(ctx, read)
	switch {
	case time.Since(began) > 3*time.Second:
		o.late.Add(1)
	case err == nil:
		o.served.Add(1)
	case IsShed(err):
		o.refused.Add(1)
	default:
		b.t.Error(err)
	}
}

// offer begins reads at a rate, whatever becomes of them, and waits for them all.
func (b *box) offer(ctx context.Context, perSecond int, length time.Duration, next func() Read) *outcomes {
	o := new(outcomes)
	var reads sync.WaitGroup
	for began := time.Now(); time.Since(began) < length; time.Sleep(time.Second / time.Duration(perSecond)) {
		read := next()
		reads.Go(func() { b.readInto(ctx, o, read) })
	}
	reads.Wait()
	return o
}

// burst begins so many reads at once, and waits for them all.
func (b *box) burst(ctx context.Context, count int, next func() Read) *outcomes {
	o := new(outcomes)
	var reads sync.WaitGroup
	for range count {
		read := next()
		reads.Go(func() { b.readInto(ctx, o, read) })
	}
	reads.Wait()
	return o
}

func (b *box) tile() Read { return b.miss(tileBytes) }

// flood offers reads at a rate until stop is called, and returns once the box has had time to settle.
func (b *box) flood(perSecond int, next func() Read) (stop func()) {
	flooding, cancel := context.WithCancel(b.t.Context())
	var reads sync.WaitGroup
	reads.Go(func() {
		for sleep.For(flooding, time.Second/time.Duration(perSecond)) {
			read := next()
			reads.Go(func() { _ = b.read(context.Background(), read) })
		}
	})
	time.Sleep(5 * time.Second)
	return func() {
		cancel()
		reads.Wait()
		time.Sleep(calmSpell)
	}
}

func try(t *testing.T, n int) context.Context {
	return context.WithValue(t.Context(), api.TryKey{}, n)
}
