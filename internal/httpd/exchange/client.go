package exchange

import (
	"context"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// Kept implements api.Client.
func (x *Exchange) Kept() context.Context { return x.conn.Slot.Kept }

// Hold implements api.Client.
func (x *Exchange) Hold(bytes int) {
	x.held.Add(int64(bytes))
	x.conn.Slot.Hold(bytes)
}

// Vouch implements api.Client.
func (x *Exchange) Vouch() {
	x.vouched.Add(1)
	x.conn.Slot.Vouch(1)
	x.conn.ExpectPublisher()
}

// IsVouchedFor reports whether Vouch is in force.
func (x *Exchange) IsVouchedFor() bool { return x.vouched.Load() > 0 }

// Unvouch implements api.Client.
func (x *Exchange) Unvouch() {
	vouched := x.vouched.Swap(0)
	if vouched > 0 {
		x.conn.Slot.Vouch(-int(vouched))
	}
}

// Place implements api.Peer.
func (x *Exchange) Place() api.Place {
	// promptly is how soon after its connection a request must come to count as having come with it.
	const promptly = 100 * time.Millisecond
	place := api.Place{Opened: x.conn.Slot.Accepted, Arrived: x.opened}
	isFirst := !x.isMultiplexed && x.readable.IsZero()
	if isFirst && place.Arrived.Sub(place.Opened) < promptly {
		place.Arrived = place.Opened
	}
	return place
}

// noteHeard asks the kernel, since a box that was paused reads a request long after it came.
func (x *Exchange) noteHeard() {
	var unread time.Duration
	if x.conn.Socket.Received() > 0 { // or the kernel won't say
		unread = x.conn.Socket.SinceData()
	}
	x.heard.Store(int64(time.Since(x.opened) - unread))
}

// Heard implements api.Peer.
func (x *Exchange) Heard() (at time.Time, isWhole bool) {
	return x.opened.Add(time.Duration(x.heard.Load())), x.hasWholeRequest.Load()
}

// Limit implements api.Peer.
func (x *Exchange) Limit(position object.Version) object.Version {
	heard, _ := x.Heard()
	return x.port.Fences.Limit(heard, position)
}

// HasLeft implements api.Peer.
func (x *Exchange) HasLeft() bool {
	return x.stream.SaidGoodbye() || x.conn.Socket.HungUp() || x.Err() != nil
}

// Fence implements api.Peer. It is not the connection's present one in HTTP/2, where a look at
// another stream may have raised that after this one was reset.
func (x *Exchange) Fence() object.Version {
	if x.isMultiplexed {
		return x.fence
	}
	return object.Version(x.conn.Slot.Fence.Load())
}

// IsWaitingAt implements api.Peer.
func (x *Exchange) IsWaitingAt(position object.Version) bool {
	// A client that is found waiting may leave at once, and send its next write on a new connection.
	x.port.Fences.Advance()
	if x.stream.MayHaveLeft() || x.HasLeft() {
		return false
	}
	fence := &x.conn.Slot.Fence
	for was := fence.Load(); was < uint64(position); was = fence.Load() {
		fence.CompareAndSwap(was, uint64(position))
	}
	return true
}

// beforeAnswer matters to a request that may have changed something. Whatever its client sends after the answer may replace that.
func (x *Exchange) beforeAnswer() {
	switch {
	case x.vouched.Load() == 0:
	case x.isMultiplexed:
		x.port.Fences.Advance()
	default:
		x.IsWaitingAt(x.port.Fences.Position())
	}
}
