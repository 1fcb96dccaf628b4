package exchange

import (
	"context"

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

// Unvouch implements api.Client.
func (x *Exchange) Unvouch() {
	vouched := x.vouched.Swap(0)
	if vouched > 0 {
		x.conn.Slot.Vouch(-int(vouched))
	}
}

// Place implements api.Peer.
func (x *Exchange) Place() api.Place {
	return api.Place{Opened: x.conn.Slot.Accepted, Arrived: x.opened}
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
	if x.stream.MayHaveLeft() || x.conn.Socket.HungUp() || x.Err() != nil {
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
