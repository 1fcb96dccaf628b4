package mux

import (
	"time"

	"harborline.example/tidewater/internal/transport/peer"
)

// A chunk is paced by the box that asks for it. Nobody paces what is pushed, such as a publish's floor copies, and several lanes'
// windows together fill the queue of whichever uplink is thinner. Every request and every start that crosses it then waits that long.
// So a connection has no more pushed bytes on their way than its path has lately carried in a round trip, and a little over.

const (
	// pushQueue and pushGain are that little. They are the queue that a push builds, and what lets it find out that the path is faster.
	pushQueue = 6 * time.Millisecond
	pushGain  = 1.5
	// leastPushSpeed, in bytes a second, and bulkWindowBytes are allowed whatever has been measured. Other people's queues would otherwise starve a push.
	leastPushSpeed = 10e6
	// pushSpeedKept of the speed outlasts a round trip that fell short of it, so one late acknowledgement costs little.
	pushSpeedKept = 0.75
)

// A pushWindow bounds what a Conn pushes. Only the writer uses it.
type pushWindow struct {
	speed float64 // bytes a second
	// given is all that the lanes have been given, and room how much more may be pushed just now.
	given, room int
	// A round began with so many bytes delivered. It is full if the window has held a frame back since.
	began     time.Time
	delivered int
	isFull    bool
}

// isPushed reports whether a frame, which may be nil, is bulk that nobody else paces.
func isPushed(f *outgoing) bool {
	return f != nil && f.class != peer.Urgent && f.kind != peer.KindChunkData && f.length >= leastPieceBytes
}

// open works out the room, from how many bytes the lanes have yet to deliver.
func (w *pushWindow) open(undelivered int, rtt time.Duration, now time.Time) {
	if took := now.Sub(w.began); took >= rtt {
		delivered := w.given - undelivered
		if w.isFull {
			w.speed *= pushSpeedKept
		}
		w.speed = max(w.speed, leastPushSpeed, float64(delivered-w.delivered)/took.Seconds())
		w.began = now
		w.delivered = delivered
		w.isFull = false
	}
	w.room = max(bulkWindowBytes, int(w.speed*(pushGain*rtt.Seconds()+pushQueue.Seconds()))) - undelivered
}

// openPushWindowLocked looks at every lane, but only while something waits to be pushed.
func (c *Conn) openPushWindowLocked(shares []share) {
	c.pushed.room = 0
	if !isPushed(c.queue.lists[peer.Bulk].head) && !isPushed(c.queue.lists[peer.Background].head) {
		return
	}
	var undelivered, heldUp int
	for i := range shares {
		shares[i].look()
		w := shares[i].window
		undelivered += w.InFlight + w.Unsent
		if w.Repairing || w.Stalled {
			heldUp += w.Unsent
		}
	}
	c.pushed.open(undelivered, shares[0].window.MinRTT, time.Now())
	c.pushed.room += heldUp // which waits for a lost packet, and is in no link's queue
}

// mayPushLocked reports whether a class's first frame may go, as far as the window is concerned.
func (c *Conn) mayPushLocked(class peer.Class) bool {
	if !isPushed(c.queue.lists[class].head) || c.pushed.room > 0 {
		return true
	}
	c.pushed.isFull = true
	return false
}
