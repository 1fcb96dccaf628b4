package h2

import (
	"errors"
	"os"
	"runtime"
	"slices"
	"time"

	"harborline.example/tidewater/internal/httpd/wire"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// maxTurn is how long handlers may keep the reading goroutine without saying that they wait, as on a slow disk.
	// Each time that they do, up to helpers more reads get goroutines of their own.
	maxTurn = 2 * time.Millisecond
	helpers = 8
	// maxLoneTurn is maxTurn for a read that has none behind it. A quiet box would otherwise wake once more for each read.
	maxLoneTurn = 25 * time.Millisecond
	// answersPerRound keeps a rider with one read from waiting behind hundreds from each of the others.
	answersPerRound = 16
	// While maxStuck answers can't send their first byte, making more would only fill memory. One more is begun in each
	// stuckTime even so, since a client may leave some answers unread and still want another.
	maxStuck  = 4
	stuckTime = 2 * time.Second
)

// turns is who runs a connection's handlers.
type turns struct {
	// ready are the reads that have yet to begin, oldest first. One that is reset meanwhile costs nothing more.
	ready []*stream
	// inline is the stream whose handler has the reading goroutine, or nil. slowTurn takes that away.
	inline   *stream
	slowTurn *sleep.Ticket
	handlers int
	// stuck counts the answers that wait to send their first byte.
	stuck     int
	heldUntil time.Time
}

// read is the reading goroutine. It returns when the connection ends or is parked, or another has taken over.
func (c *conn) read() {
	c.isRestDue = true
	for {
		if !c.wire.HasBuffered() && !c.answerAndAwait() {
			return
		}
		err := c.readFrame()
		if err != nil {
			c.fail(err)
			return
		}
	}
}

// answerAndAwait returns when there is something to read, and reports whether this is still the reading goroutine.
func (c *conn) answerAndAwait() bool {
	for {
		if c.isRestDue { // before the look at what is ready, so that no call of wakeReader is lost
			c.isRestDue = false
			c.wire.SetRest()
		}
		if !c.answerReady() {
			return false
		}
		err := c.await()
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return err != wire.ErrParked // any other error will come again
		}
		c.isRestDue = true
	}
}

// await keeps the goroutine while reads are ready, since their turn will come in time.
func (c *conn) await() error {
	c.mu.Lock()
	hasReady := len(c.ready) > 0
	c.mu.Unlock()
	if hasReady {
		return c.wire.Await()
	}
	return c.wire.AwaitOrPark(c.wire.Await)
}

// wakeReader has the reading goroutine look at what is ready.
func (c *conn) wakeReader() { _ = c.wire.Socket.SetReadDeadline(time.Unix(1, 0)) }

// Read is the framer's source. In the middle of a frame the reading can't change hands, so whatever is ready goes ahead without it.
func (c *conn) Read(p []byte) (int, error) {
	for {
		n := c.wire.ReadBuffered(p)
		if n == 0 && c.isInBurst {
			n = c.wire.ReadArrived(p)
		}
		if n > 0 {
			return n, nil
		}
		c.mu.Lock()
		for c.hasTurnLocked() && c.paceLocked() {
			c.spawnReadyLocked(1)
		}
		c.flushLocked()
		if c.isRestDue && len(c.ready) > 0 {
			c.wire.SetRest()
		} else if c.isRestDue {
			_ = c.wire.Socket.SetReadDeadline(time.Time{}) // if the socket is closed, the read says so
		}
		c.mu.Unlock()
		n, err := c.wire.Read(p)
		if !c.isGreeted || !errors.Is(err, os.ErrDeadlineExceeded) {
			return n, err
		}
		c.isRestDue = true
	}
}

// answerReady runs the reads that are ready, and sends all that can be. It reports whether this is still the reading goroutine.
func (c *conn) answerReady() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.port.IsStopping() {
		c.leaveLocked()
	}
	for answered := 1; c.hasTurnLocked() && c.paceLocked() && len(c.ready) > 0; answered++ {
		s := c.takeReadyLocked()
		c.inline = s
		if c.slowTurn == nil {
			c.slowTurn = c.turnTimerLocked().AfterFunc(c.endSlowTurn)
		}
		s.runLocked()
		if c.inline != s {
			c.flushLocked()
			return false
		}
		c.inline = nil
		if answered%answersPerRound == 0 && len(c.ready) > 0 {
			c.yieldLocked()
		}
	}
	c.stopTurnLocked()
	c.flushLocked()
	if c.lastOpened.After(c.readable) {
		c.readable = c.lastOpened
	}
	return true
}

// yieldLocked lets the other connections have their turns.
func (c *conn) yieldLocked() {
	c.stopTurnLocked()
	c.flushLocked()
	c.mu.Unlock()
	defer c.mu.Lock()
	runtime.Gosched()
}

func (c *conn) hasTurnLocked() bool {
	return len(c.ready) > 0 && (c.stuck < maxStuck || time.Now().After(c.heldUntil))
}

func (c *conn) takeReadyLocked() *stream {
	if c.stuck >= maxStuck {
		c.heldUntil = time.Now().Add(stuckTime)
	}
	s := c.ready[0]
	s.beginLocked()
	return s
}

// paceLocked waits while the port makes connections with many streams take turns. It reports whether the connection is still kept.
func (c *conn) paceLocked() bool {
	wait := c.wire.Slot.StreamDelay(c.handlers)
	if wait == 0 {
		return c.wire.Slot.Kept.Err() == nil
	}
	c.flushLocked()
	c.mu.Unlock()
	defer c.mu.Lock()
	c.readable = time.Now().Add(wait)
	return sleep.For(c.wire.Slot.Kept, wait)
}

func (c *conn) spawnReadyLocked(most int) {
	for range most {
		if c.hasTurnLocked() {
			c.stacks.Go(c.takeReadyLocked().run)
		}
	}
}

func (c *conn) turnTimerLocked() *sleep.Queue {
	if len(c.ready) == 0 && c.handlers == 1 {
		return c.loneTurns
	}
	return c.slowTurns
}

func (c *conn) endSlowTurn() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.inline != nil {
		c.inline.stepAsideLocked()
		c.spawnReadyLocked(helpers)
	}
}

func (c *conn) stopTurnLocked() {
	if c.slowTurn != nil {
		c.slowTurn.Stop()
		c.slowTurn = nil
	}
}

// stepAsideLocked has another goroutine read the connection, if the stream's handler has the one that did.
func (s *stream) stepAsideLocked() {
	c := s.conn
	if c.inline == s {
		c.inline = nil
		c.stopTurnLocked()
		c.stacks.Go(c.read)
	}
}

// unreadyLocked takes the stream off the list of those that are ready.
func (s *stream) unreadyLocked() {
	c := s.conn
	i := slices.Index(c.ready, s)
	if i >= 0 {
		c.ready = slices.Delete(c.ready, i, i+1)
	}
}

// setStuckLocked says whether the stream waits to send its first byte.
func (s *stream) setStuckLocked(isStuck bool) {
	c := s.conn
	if s.isStuck == isStuck {
		return
	}
	s.isStuck = isStuck
	if isStuck {
		c.stuck++
		c.heldUntil = time.Now().Add(stuckTime)
		return
	}
	c.stuck--
	if c.stuck < maxStuck && len(c.ready) > 0 {
		c.wakeReader()
	}
}
