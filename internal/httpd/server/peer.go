package server

import (
	"context"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/httpd/express"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// strayBytes may lie unread after a request, as the end of a body that its handler did not need. Behind more than
	// that, the client's leaving may be held up.
	strayBytes = 1 << 10
	// framePoll is how often an HTTP/2 connection is asked whether it has dealt with the frames that had come.
	framePoll = time.Millisecond
)

// A peer is a request's api.Peer.
type peer struct {
	socket *express.Socket
	fences *Fences
	// request is the request's own context. It ends when net/http finds the connection closed, or the stream reset.
	request  context.Context
	arrived  time.Time
	isStream bool
	opening  express.Opening
}

func (p peer) Place() api.Place {
	if p.isStream {
		return api.Place{Opened: p.socket.Slot.Accepted, Arrived: p.opening.At}
	}
	return api.Place{Opened: p.socket.Slot.Accepted, Arrived: p.arrived}
}

// Fence is not the connection's present one for a stream, since a look at another may have raised that after this one was reset.
func (p peer) Fence() object.Version {
	if p.isStream {
		return object.Version(p.opening.Fence)
	}
	return object.Version(p.socket.Slot.Fence.Load())
}

func (p peer) IsWaitingAt(position object.Version) bool {
	// A client that is found waiting may leave at once, and send its next write on a new connection.
	p.fences.advance()
	if p.isStream {
		p.awaitFrames()
	}
	mayHideLeaving := !p.isStream && p.socket.Unread() > strayBytes
	if mayHideLeaving || p.socket.HungUp() || p.request.Err() != nil {
		return false
	}
	fence := &p.socket.Slot.Fence
	for was := fence.Load(); was < uint64(position); was = fence.Load() {
		fence.CompareAndSwap(was, uint64(position))
	}
	return true
}

// awaitFrames returns once the frames that have come have been dealt with, since one of them may reset the stream.
func (p peer) awaitFrames() {
	received := p.socket.Received()
	for p.socket.Handled() < received && sleep.For(p.request, framePoll) {
	}
}

// beforeAnswer is for a request that may have changed something. Whatever its client sends after the answer may replace that.
func (p peer) beforeAnswer() {
	if p.isStream {
		p.fences.advance()
		return
	}
	p.IsWaitingAt(p.fences.position())
}
