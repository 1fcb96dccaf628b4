package wire

import (
	"context"
	"errors"
	"os"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/sys/poll"
	"harborline.example/tidewater/internal/sys/stack"
)

const (
	// A connection that has been idle for one or two restTimes is parked: it has no goroutine until its client speaks.
	restTime = 250 * time.Millisecond
	// Until then mostWaiting connections keep theirs, which spares a quiet box a second thread's waking. Others are parked at once.
	mostWaiting = 64
)

// ErrParked says that the caller must not touch the connection again. Another goroutine will resume it.
var ErrParked = errors.New("the connection is parked")

// A Parking is what one port's idle connections share.
type Parking struct {
	poller  *poll.Poller
	stacks  *stack.Pool
	began   time.Time
	waiting atomic.Int32
}

// NewParking makes a Parking that resumes connections on a pool of goroutines.
func NewParking(poller *poll.Poller, stacks *stack.Pool) *Parking {
	return &Parking{poller: poller, stacks: stacks, began: time.Now()}
}

// place is a Conn's part of a Parking.
type place struct {
	parking *Parking
	resume  func()
	watch   *poll.Watch
	// isResumed is set while the socket probably has something to read.
	isResumed bool
}

// OnResume must come before AwaitOrPark. resume is called when a parked connection can be read, is closed, or is unparked.
func (c *Conn) OnResume(resume func()) {
	raw, _ := c.Socket.SyscallConn() // New has shown that it works
	c.resume = resume
	c.watch = c.parking.poller.Watch(raw, func() {
		c.isResumed = true
		c.parking.stacks.Go(c.resume)
	})
	context.AfterFunc(c.Slot.Kept, c.watch.Fire)
}

// Go runs a job on one of the port's goroutines.
func (c *Conn) Go(job func()) { c.parking.stacks.Go(job) }

// Unpark resumes the connection, if it is parked. Any goroutine may call it.
func (c *Conn) Unpark() { c.watch.Fire() }

// SetRest has reads end when a rest is next due. All connections rest at the same moments, so a quiet box wakes once for them.
func (c *Conn) SetRest() {
	began := c.parking.began
	_ = c.Socket.SetReadDeadline(began.Add(time.Since(began).Truncate(restTime) + 2*restTime)) // if the socket is closed, the next read says so
}

// AwaitOrPark is for a caller that has dealt with all that it has read. It gives the result of await, which must wait
// for the client, or ErrParked. If the read deadline passes, the connection is parked, unless the system can't do that.
func (c *Conn) AwaitOrPark(await func() error) error {
	isResumed := c.isResumed
	c.isResumed = false
	if !isResumed && c.parking.waiting.Load() >= mostWaiting && c.park() {
		return ErrParked
	}
	c.parking.waiting.Add(1)
	err := await()
	c.parking.waiting.Add(-1)
	if errors.Is(err, os.ErrDeadlineExceeded) && c.park() {
		return ErrParked
	}
	return err
}

func (c *Conn) park() bool {
	if c.secure != nil && !errors.Is(c.look(toBuffer), errWouldWait) { // TLS has a byte or an error, of which the socket shows nothing
		return false
	}
	c.handled.Store(c.readBytes)
	isParked := c.watch.Arm()
	if isParked && c.Slot.Kept.Err() != nil { // it was closed before the watch could hear of that
		c.watch.Fire()
	}
	return isParked
}
