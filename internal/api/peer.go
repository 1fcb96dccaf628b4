package api

import (
	"cmp"
	"context"
	"time"

	"harborline.example/tidewater/internal/api/caller"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/object"
)

// A Peer is all that the order of writes needs to know of a request's connection. Any goroutine may use it.
type Peer interface {
	// Place is where the request stands among those that have come to this box.
	Place() Place
	// Fence is a position that the ledger had reached before the client's leaving can have reached the box.
	// It begins as one from before the connection was opened.
	Fence() object.Version
	// IsWaitingAt reports whether the client is waiting for its answer, going by all that had reached the box at the call.
	// If it is, the connection's fence rises to a position, which the caller must have read before the call. Ask only once the body has ended.
	IsWaitingAt(object.Version) bool
	// HasLeft reports whether the client surely won't get an answer. In doubt, both this and IsWaitingAt are false.
	HasLeft() bool
	// SeenOpen is a position that the ledger had reached while the connection was still open. Unlike Fence, it rises in doubt too.
	SeenOpen() object.Version
	// Heard is when the request's header reached the box. The rest may have been sent by then too, and be held up behind it.
	Heard() (at time.Time, isWhole bool)
	// Limit is the highest fence that the request can have, given the present position. That is lower if a cut or a pause
	// has held the request up, since its client may have left unseen.
	Limit(object.Version) object.Version
}

// A Place orders the writes whose clients did not wait.
type Place struct {
	// Opened is when the connection was accepted.
	Opened time.Time
	// Arrived is when the request reached its handler or, if it came with its connection, when that was accepted.
	// HTTP/2 streams that opened together have the same, since their order can't be told.
	Arrived time.Time
}

// Before goes by the opening of connections, and then by the order within one.
func (p Place) Before(other Place) bool {
	return cmp.Or(p.Opened.Compare(other.Opened), p.Arrived.Compare(other.Arrived)) < 0
}

// FenceOf looks at a client, given a position that was read before the call, and says what its request may replace.
func FenceOf(peer Peer, position object.Version) object.Fence {
	position = peer.Limit(position)
	if peer.IsWaitingAt(position) {
		return object.Fence{Position: position, IsAwaited: true}
	}
	return object.Fence{Position: min(position, peer.Fence())}
}

// OnBehalf names a request's client, who has shown a grant, as the caller of whatever is changed under the request's context.
func OnBehalf(request context.Context, keyring *access.Keyring, grant access.Grant) context.Context {
	peer := ClientOf(request)
	return caller.With(request, caller.Caller{
		Tokens: []string{grant.ID},
		Fence:  func(position object.Version) object.Fence { return FenceOf(peer, position) },
		Check:  func() error { return keyring.Recheck(grant) },
	})
}
