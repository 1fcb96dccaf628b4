package network

import (
	"bytes"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"harborline.example/tidewater/lab/scale/machine"
)

const (
	// headerBytes is what TLS, TCP and IP add to a write.
	headerBytes = 80
	// A lost write is sent again after a round trip and leastRetry, and then twice as late each time, up to longestRetry.
	leastRetry   = 200 * time.Millisecond
	longestRetry = 2 * time.Minute
	// A writer blocks while its bytes will take more than sendQueue to leave, so busy connections take turns on a link.
	sendQueue = 2 * time.Millisecond
	// It blocks too while windowBytes are unread, as behind a cut.
	windowBytes = 2 << 20
)

// A conn is one end of a connection. Its fields describe what is coming to it.
type conn struct {
	process *Process
	other   *conn
	offer   *offer // what the other end has shown in the handshake

	mu      sync.Mutex
	changed sync.Cond
	// The first arrived of the segments can be read. The rest are on their way.
	segments []segment
	arrived  int32
	unread   int32 // bytes
	// losses counts the times in a row that the next segment has been lost.
	losses uint8
	closed bool
	reset  bool
}

// A segment is one write, or with no bytes the end of the stream.
type segment struct {
	bytes []byte
	due   time.Duration
}

func newPair(a, b *Process) (*conn, *conn) {
	pair := new([2]conn)
	for i, p := range []*Process{a, b} {
		pair[i].process = p
		pair[i].other = &pair[1-i]
		pair[i].changed.L = &pair[i].mu
	}
	return &pair[0], &pair[1]
}

func (c *conn) Read(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.arrived == 0 && !c.closed && !c.reset {
		c.changed.Wait()
	}
	switch {
	case c.closed || c.process.killed.Load():
		return 0, net.ErrClosed
	case c.arrived == 0:
		return 0, syscall.ECONNRESET
	case c.segments[0].bytes == nil:
		return 0, io.EOF
	}
	n := copy(p, c.segments[0].bytes)
	c.consumeLocked(n)
	return n, nil
}

func (c *conn) consumeLocked(n int) {
	c.unread -= int32(n)
	first := &c.segments[0]
	first.bytes = first.bytes[n:]
	if len(first.bytes) > 0 {
		return
	}
	*first = segment{}
	c.arrived--
	if len(c.segments) == 1 {
		c.segments = c.segments[:0]
	} else {
		c.segments = c.segments[1:]
	}
}

func (c *conn) Write(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	m := c.process.host.machine
	m.Spend(machine.PacketCost + time.Duration(len(p))*machine.ByteCost)
	err := c.awaitWindow()
	if err != nil {
		return 0, err
	}
	m.Packets.Add(1)
	m.Bytes.Add(int64(len(p) + headerBytes))
	queued := c.send(bytes.Clone(p))
	if queued > sendQueue+machine.Step {
		time.Sleep(queued - sendQueue)
	}
	return len(p), nil
}

// awaitWindow returns once the other end has room, or with an error if this end can't write.
func (c *conn) awaitWindow() error {
	for {
		c.mu.Lock()
		broken := c.closed || c.reset || c.process.killed.Load()
		c.mu.Unlock()
		if broken {
			return syscall.EPIPE
		}
		c.other.mu.Lock()
		full := c.other.unread >= windowBytes
		c.other.mu.Unlock()
		if !full {
			return nil
		}
		time.Sleep(c.process.host.rttTo(c.other.process.host))
	}
}

// send puts a segment on its way, and returns how long it waits for the links.
func (c *conn) send(data []byte) (queued time.Duration) {
	from := c.process.host
	to := c.other.process.host
	courier := &from.network.courier
	now := courier.now()
	if from.reaches(to) {
		queued = from.queueFor(to, now, len(data)+headerBytes).Round(machine.Step)
	}
	due := now + queued + from.oneWayTo(to)
	other := c.other
	other.mu.Lock()
	defer other.mu.Unlock()
	other.segments = append(other.segments, segment{bytes: data, due: due})
	other.unread += int32(len(data))
	if len(other.segments) == int(other.arrived)+1 {
		courier.visit(other, due)
	}
	return queued
}

// deliver lets the reader have the segments that are due. A visit is booked for as long as any is on its way.
func (c *conn) deliver(now time.Duration) {
	from := c.other.process.host
	to := c.process.host
	courier := &from.network.courier
	c.mu.Lock()
	gone := c.closed || c.process.killed.Load()
	switch {
	case !from.reaches(to) && c.other.process.killed.Load():
		c.dropLocked() // nobody is left to send them again
	case !from.reaches(to):
		courier.visit(c, now+min((from.rttTo(to)+leastRetry)<<c.losses, longestRetry))
		c.losses = min(c.losses+1, 10)
	case gone:
		c.dropLocked()
		defer c.other.receiveReset()
	default:
		c.arriveLocked(now)
	}
	c.mu.Unlock()
}

func (c *conn) dropLocked() {
	c.segments = nil
	c.arrived = 0
	c.unread = 0
}

func (c *conn) arriveLocked(now time.Duration) {
	host := c.process.host
	c.losses = 0
	for int(c.arrived) < len(c.segments) {
		next := c.segments[c.arrived]
		if next.due > now {
			host.network.courier.visit(c, next.due)
			break
		}
		host.machine.Charge(machine.PacketCost + time.Duration(len(next.bytes))*machine.ByteCost)
		c.arrived++
	}
	c.changed.Signal()
}

func (c *conn) receiveReset() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.reset = true
	c.changed.Signal()
}

func (c *conn) Close() error {
	c.mu.Lock()
	wasOpen := !c.closed && !c.reset
	c.closed = true
	c.changed.Signal()
	c.mu.Unlock()
	if wasOpen && !c.process.host.dead.Load() {
		c.send(nil)
	}
	return nil
}

func (c *conn) LocalAddr() net.Addr  { return address{name: c.process.host.addr, conn: c} }
func (c *conn) RemoteAddr() net.Addr { return address{name: c.other.process.host.addr} }

func (*conn) SetDeadline(time.Time) error      { return errors.ErrUnsupported }
func (*conn) SetReadDeadline(time.Time) error  { return errors.ErrUnsupported }
func (*conn) SetWriteDeadline(time.Time) error { return errors.ErrUnsupported }

// An address is a host's. A connection's local one also leads TLS's stand-in to it, through whatever wraps it.
type address struct {
	name string
	conn *conn
}

func (address) Network() string  { return "tcp" }
func (a address) String() string { return a.name }
