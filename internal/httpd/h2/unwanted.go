package h2

import (
	"slices"
	"time"

	"golang.org/x/net/http2"
)

// resetDelay parts an answer from the reset that stops the rest of its request's body. curl 7 drops the answer if they come together.
const resetDelay = 250 * time.Millisecond

// maxUnwanted bounds a connection's timers.
const maxUnwanted = 32

// stopBodyLocked is for a stream that has been answered while its client is still sending.
func (c *conn) stopBodyLocked(id uint32) {
	if len(c.unwanted) == maxUnwanted {
		c.appendWordsLocked(http2.FrameRSTStream, id, uint32(http2.ErrCodeNo))
		return
	}
	c.unwanted = append(c.unwanted, id)
	time.AfterFunc(resetDelay, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if slices.Contains(c.unwanted, id) {
			c.forgetBodyLocked(id)
			c.appendWordsLocked(http2.FrameRSTStream, id, uint32(http2.ErrCodeNo))
			c.flushLocked()
		}
	})
}

// forgetBodyLocked is for a stream that needs no such reset.
func (c *conn) forgetBodyLocked(id uint32) {
	c.unwanted = slices.DeleteFunc(c.unwanted, func(other uint32) bool { return other == id })
}
