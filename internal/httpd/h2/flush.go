package h2

import (
	"time"

	"harborline.example/tidewater/internal/httpd/wire"
)

// flushLocked has all that is ready sent, and never waits for the client. It may let go of the lock meanwhile.
func (c *conn) flushLocked() {
	if c.isSending {
		c.takeLocked(&c.starts)
		c.chargeOutLocked()
		return
	}
	c.isSending = true
	for sends := 0; c.fillLocked(); sends++ {
		if sends == ownSends {
			go c.drain(false)
			return
		}
		if !c.offerLocked() {
			go c.drain(true)
			return
		}
	}
	c.isSending = false
}

// drain takes over the job of sending, until nothing is left.
func (c *conn) drain(isUnfinished bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for isUnfinished || c.fillLocked() {
		if isUnfinished || !c.offerLocked() {
			c.finishSendLocked()
		}
		isUnfinished = false
	}
	c.isSending = false
}

// fillLocked reports whether there is anything to send. Tails are chosen only now, so that none is ahead of a start that comes meanwhile.
func (c *conn) fillLocked() bool {
	c.takeLocked(&c.starts)
	c.takeLocked(&c.tails)
	return len(c.out) > 0 && !c.isClosed
}

// offerLocked sends the frames that are waiting, without the lock meanwhile. Unless it reports that that is over, finishSendLocked must follow.
func (c *conn) offerLocked() (isOver bool) {
	frames := c.out
	c.out = nil
	c.chargeOutLocked()
	c.sent.Signal()
	c.mu.Unlock()
	isSent, err := c.wire.Offer(nil, frames)
	wire.Recycle(frames)
	c.mu.Lock()
	c.checkSendLocked(err)
	return isSent || err != nil
}

func (c *conn) finishSendLocked() {
	c.mu.Unlock()
	err := c.wire.Finish()
	c.mu.Lock()
	c.checkSendLocked(err)
}

func (c *conn) checkSendLocked(err error) {
	if err != nil {
		c.isClosed = true
		c.endStreamsLocked()
		c.sent.Signal()
		c.wire.Slot.Close()
	}
}

func (c *conn) chargeOutLocked() {
	if cap(c.out) != c.outBytes {
		c.wire.Slot.Hold(cap(c.out) - c.outBytes)
		c.outBytes = cap(c.out)
	}
}

// awaitRoomLocked keeps a client that doesn't read from having more and more frames made for it.
func (c *conn) awaitRoomLocked() {
	for len(c.out) > maxUnsentBytes && !c.isClosed {
		c.flushLocked()
		if len(c.out) > maxUnsentBytes && !c.isClosed {
			c.sent.Wait()
			c.readable = time.Now()
		}
	}
}
