package pacing

import (
	"cmp"
	"context"
	"sync"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer"
)

// A lane lets messages through one bottleneck at its pace.
type lane struct {
	// Bulk messages queue for turn, first come first served. Deep ones first queue for deepLine, and Background
	// ones for backOfLine, so that however many there are of either, they hold one place in that queue.
	turn, deepLine, backOfLine chan struct{}

	mu       sync.Mutex
	pace     pace
	waiting  int // bytes queued for turn
	starting int // urgent bytes on their way
	yielded  int // site-mates' bulk chunks that have gone while this box's next was waiting
	// told is what the other end says that a chunk takes on its own uplink. Zero is unknown.
	told time.Duration
}

func newLane() *lane {
	return &lane{turn: make(chan struct{}, 1), deepLine: make(chan struct{}, 1), backOfLine: make(chan struct{}, 1), pace: newPace()}
}

// admit returns when the transfer may go, or with ctx's error.
func (l *lane) admit(ctx context.Context, t Transfer) error {
	if t.Class != peer.Urgent {
		l.add(&l.waiting, t.Bytes)
		defer l.add(&l.waiting, -t.Bytes)
		line := l.deepLine
		if t.Class == peer.Background {
			line = l.backOfLine
		}
		if (t.Deep || t.Class == peer.Background) && enter(ctx, line, t.Hurry) {
			defer func() { <-line }()
		}
		if enter(ctx, l.turn, t.Hurry) {
			defer func() { <-l.turn }()
			l.sleep(ctx, t.Hurry)
		}
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pace.take(t.Bytes, time.Now())
	if t.Class != peer.Urgent {
		l.yielded = 0
	}
	return nil
}

func enter(ctx context.Context, gate chan<- struct{}, hurry <-chan struct{}) bool {
	select {
	case gate <- struct{}{}:
		return true
	case <-hurry:
	case <-ctx.Done():
	}
	return false
}

// sleep waits for the pace. It looks again on waking, since urgent messages may have gone meanwhile.
func (l *lane) sleep(ctx context.Context, hurry <-chan struct{}) {
	for {
		l.mu.Lock()
		wait := l.pace.wait(time.Now())
		l.pace.limited = l.pace.limited || wait > 0
		l.mu.Unlock()
		if wait == 0 {
			return
		}
		select {
		case <-time.After(wait):
		case <-hurry:
			return
		case <-ctx.Done():
			return
		}
	}
}

// wireTimeLocked is how long bytes take on an empty path: as measured, or else as the other end has said. Zero is unknown.
func (l *lane) wireTimeLocked(bytes int) time.Duration {
	return cmp.Or(l.pace.wireTime(bytes), l.toldTimeLocked(int64(bytes)))
}

func (l *lane) toldTimeLocked(bytes int64) time.Duration {
	return l.told * time.Duration(bytes) / object.ChunkBytes
}

// add changes one of the lane's counts, and returns what it was.
func (l *lane) add(count *int, bytes int) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	*count += bytes
	return *count - bytes
}
