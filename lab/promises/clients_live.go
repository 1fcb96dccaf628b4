//go:build linux

package main

import (
	"fmt"
	"strings"
	"sync/atomic"
	"time"
)

const (
	// liveLease is the expiry of liveBucket, in seconds.
	liveLease = 45
	// partGap is the time between a stream's parts, and feedGap between a feed's versions, in seconds.
	partGap = 0.25
	feedGap = 0.5
	// watchedStreams have viewers throughout. The rest are only sampled.
	watchedStreams = 3
	viewersEach    = 4
)

var feedNames = []string{liveBucket + "/score", liveBucket + "/ticker.txt", plainBucket + "/feed", paidBucket + "/open/feed"}

func isLive(name string) bool { return strings.HasPrefix(name, liveBucket+"/") }

// A channel is a stream, whose every part has a new name, or a feed, which rewrites one. It keeps to one publishing box, so that orders stand.
type channel struct {
	*trial
	feed, folder string // one is set
	begun        atomic.Int64
	newest       atomic.Pointer[Op] // the last put to be acknowledged
	encoder      atomic.Pointer[box]
}

func (c *channel) nameOf(part int64) string {
	if c.feed != "" {
		return c.feed
	}
	return fmt.Sprint(c.folder, "part", max(1, part), ".m4s")
}

func (t *trial) startChannels() {
	var channels []*channel
	for _, name := range feedNames {
		channels = append(channels, &channel{trial: t, feed: name})
	}
	channels = append(channels, &channel{trial: t, folder: liveBucket + "/mid/"}) // parts of several chunks
	for i := 1; i < int(t.partRate*partGap); i++ {
		channels = append(channels, &channel{trial: t, folder: fmt.Sprint(liveBucket, "/stream", i, "/")})
	}
	for i, c := range channels {
		t.clients.Go(c.encode)
		if i >= len(feedNames)+watchedStreams {
			continue
		}
		for n := range viewersEach {
			style := []string{"cookie", "header", "cookie", "etag", "plain"}[(i+n)%5]
			t.loop(0.15, c.viewer(t.newRider(fmt.Sprint("viewer", i, "-", n), style, nil)))
		}
	}
	for range 4 {
		t.loop(0.1, func(d dice) { pick(d, channels).rewind(d) })
	}
}

// encode publishes by the clock, with a few puts in flight, and moves to another box when one fails. Now and then a put is one that
// must be refused, though its bytes may have been sent ahead, and a feed that doesn't expire is deleted.
func (c *channel) encode() {
	const mostInFlight = 4
	d := c.dice()
	gap := partGap
	if c.feed != "" {
		gap = feedGap
	}
	inFlight := make(chan struct{}, mostInFlight)
	for sleep(d, 0, gap); !c.over.Load(); sleep(d, 0.9*gap, 1.1*gap) {
		inFlight <- struct{}{}
		b := c.encoder.Load()
		if b == nil || !b.up.Load() {
			b = c.writerBox(d)
			c.encoder.Store(b)
		}
		op := c.nextWrite(d)
		c.clients.Go(func() {
			if c.do(op, b, extras{}).acked() && op.Kind == "put" {
				c.newest.Store(op)
			} else if !op.acked() && !op.refused() {
				c.encoder.CompareAndSwap(b, nil)
			}
			<-inFlight
		})
	}
}

func (c *channel) nextWrite(d dice) *Op {
	switch last := c.newest.Load(); {
	case last != nil && c.rec.now() < last.T0+liveLease-patience.Seconds() && d.chance(0.03):
		op := c.put(last.Name, d)
		op.IfAbsent = true
		return op
	case last != nil && !isLive(last.Name) && d.chance(0.03):
		return &Op{Kind: "delete", Name: c.feed}
	}
	return c.put(c.nameOf(c.begun.Add(1)), d)
}

// A viewer reads at the live edge, and so often asks for a part that is still being saved. It keeps to one box for a while, but for a rare stray read.
func (c *channel) viewer(r *rider) func(dice) {
	var home *box
	var leaves time.Time
	return func(d dice) {
		if time.Now().After(leaves) || !home.up.Load() {
			home = c.readerBox(d)
			leaves = time.Now().Add(d.seconds(10, 60))
			if c.feed == "" { // another player, with an empty jar
				r = c.newRider(fmt.Sprint("viewer", c.serial.Add(1)), r.style, nil)
			}
		}
		b := home
		if d.chance(0.05) {
			b = c.readerBox(d)
		}
		r.readAt(b, c.nameOf(c.begun.Load()-d.Int64N(3)), d)
	}
}

// rewind reads the newest version by its number, or a part that is old enough to be owed, or to have expired.
func (c *channel) rewind(d dice) {
	const partsInLease = liveLease / partGap
	op, x := c.readOf(c.nameOf(c.begun.Load()-d.Int64N(pick(d, []int64{1, 3})*partsInLease)), d)
	if last := c.newest.Load(); last != nil && d.chance(0.2) {
		op.Name = last.Name
		op.Exact = last.Version
	}
	b := c.readerBox(d)
	c.briefly(func() { c.do(op, b, x) })
}
