package mux

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"
)

// laneSilence is how long a lane may hold bytes that it can't deliver. Pings can't tell, as they take another.
const laneSilence = 8 * time.Second

// A lane is one TCP connection. A Conn's first goes both ways. The others are written only by the box that opened
// them, so that either box can close its own at any time and lose nothing.
type lane struct {
	wire   *Wire
	stream io.ReadWriter // TLS, over wire
	used   time.Time     // guarded by Conn.mu

	// Only the writer uses these. On a lossy path, watched is when the lane was last written or looked at, and zero
	// once all that it was given has been acknowledged. fresh is set from a write until its second pad.
	lossy, fresh bool
	watched      time.Time
}

// SendOn adds a lane that this box has opened, and returns when it is closed. It closes one that has been unused for idle.
func (c *Conn) SendOn(wire *Wire, stream io.ReadWriter, idle time.Duration) {
	defer wire.Close()
	defer context.AfterFunc(c.life, func() { wire.Close() })()
	wire.tcp.AskForBBR()
	wire.tcp.BreakAfter(laneSilence)
	l := &lane{wire: wire, stream: stream, used: time.Now()}
	c.mu.Lock()
	c.lanes = append(slices.Clip(c.lanes), l)
	c.mu.Unlock()
	c.resume()
	for {
		_ = wire.SetReadDeadline(time.Now().Add(idle / 2)) // if it is closed, the read says so
		if _, err := wire.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			c.Close(fmt.Errorf("a lane broke: %v", err))
			return
		}
		if c.dropIfIdle(l, idle) {
			return
		}
	}
}

func (c *Conn) dropIfIdle(l *lane, idle time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.writing || time.Since(l.used) < idle {
		return false
	}
	c.lanes = slices.DeleteFunc(slices.Clone(c.lanes), func(other *lane) bool { return other == l })
	return true
}

// ReceiveOn reads a lane that the other box has opened, until it is closed.
func (c *Conn) ReceiveOn(wire *Wire, stream io.Reader) {
	defer wire.Close()
	defer context.AfterFunc(c.life, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.theyBid { // notices that were sent before the goodbye may still be on their way
			time.AfterFunc(laneSilence, func() { wire.Close() })
		} else {
			wire.Close()
		}
	})()
	wire.active = c.wire.active
	if err := c.read(wire, stream); err != io.EOF {
		c.Close(err)
	}
}
