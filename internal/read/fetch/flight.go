package fetch

import (
	"context"
	"sync"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/stack"
	"harborline.example/tidewater/internal/transport/peer"
)

// A step is which half of a miss a flight makes. The two are merged apart, and a flight from
// afar never waits for a lead. So two boxes that each take the other for the lead can't deadlock.
type step uint8

const (
	stepSite step = iota
	stepAfar
)

type flightKey struct {
	version object.Version
	chunk   int // -1 for the Sums
	step    step
}

// flights merges the requests for one chunk.
type flights struct {
	mu     sync.Mutex
	active map[flightKey]*flight
}

// A flight is one fetch, shared by everyone who wants its chunk. It is called off when
// they have all left. It can still be joined after it lands, until the chunk is on the disk.
type flight struct {
	owner  *flights
	key    flightKey
	cancel context.CancelFunc
	// hurry is closed when someone joins who is in more of a hurry than whoever began it.
	hurry chan struct{}
	done  chan struct{}
	got   result
	err   error

	// Guarded by owner.mu.
	class   peer.Class
	waiters int
	landed  bool
}

// join finds the flight for key, or starts one in which work must call land. The caller must leave it.
func (fs *flights) join(key flightKey, class peer.Class, work func(context.Context, *flight)) *flight {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fl := fs.active[key]
	if fl == nil {
		ctx, cancel := context.WithCancel(context.Background())
		fl = &flight{owner: fs, key: key, cancel: cancel, class: class, hurry: make(chan struct{}), done: make(chan struct{})}
		fs.active[key] = fl
		go func() {
			stack.Grow()
			work(ctx, fl)
			fs.mu.Lock()
			defer fs.mu.Unlock()
			fl.retireLocked()
		}()
	}
	if class < fl.class {
		fl.class = peer.Urgent
		close(fl.hurry)
	}
	fl.waiters++
	return fl
}

// find is the flight for key, if there is one. Unlike join, it doesn't keep the flight going.
func (fs *flights) find(key flightKey) *flight {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.active[key]
}

func (fl *flight) land(got result, err error) {
	fl.owner.mu.Lock()
	defer fl.owner.mu.Unlock()
	fl.got, fl.err, fl.landed = got, err, true
	fl.cancel() // any hedge that lost
	if err != nil {
		fl.retireLocked()
	}
	close(fl.done)
}

func (fl *flight) hasLanded() bool {
	select {
	case <-fl.done:
		return true
	default:
		return false
	}
}

func (fl *flight) wait(ctx context.Context) (result, error) {
	select {
	case <-fl.done:
		return fl.got, fl.err
	case <-ctx.Done():
		return result{}, ctx.Err()
	}
}

func (fl *flight) leave() {
	fl.owner.mu.Lock()
	defer fl.owner.mu.Unlock()
	if fl.waiters--; fl.waiters == 0 && !fl.landed {
		fl.cancel()
		fl.retireLocked()
	}
}

// await is wait, then leave.
func (fl *flight) await(ctx context.Context) (result, error) {
	defer fl.leave()
	return fl.wait(ctx)
}

func (fl *flight) retireLocked() {
	if fl.owner.active[fl.key] == fl {
		delete(fl.owner.active, fl.key)
	}
}
