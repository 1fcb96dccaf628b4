package api

import (
	"context"
	"time"

	"harborline.example/tidewater/internal/api/caller"
	"harborline.example/tidewater/internal/object"
)

// A Client is the sender of one request, as its port knows it. A port that is short of room evicts
// the connections that hold most and do least, so handlers need no limits of their own against slow clients.
type Client interface {
	Peer
	// Hold says that the handler keeps this much more memory, or less, until the request ends.
	Hold(bytes int)
	// Vouch says that the request has shown a token that allows what it asks, and must not be evicted.
	Vouch()
	// Unvouch undoes that, for a request that has been refused and stays only for its client's sake.
	Unvouch()
	// Kept ends when the box evicts or closes the connection, which may be long after the client has left.
	Kept() context.Context
}

type clientKey struct{}

// WithClient is for a port to attach a Client to a request's context. That can change nothing until OnBehalf has named its caller.
func WithClient(ctx context.Context, c Client) context.Context {
	return context.WithValue(caller.Nobody(ctx), clientKey{}, c)
}

// ClientOf finds a request's Client. Under a server that attaches none, nothing is ever evicted.
func ClientOf(ctx context.Context) Client {
	if c, ok := ctx.Value(clientKey{}).(Client); ok {
		return c
	}
	return unknownClient{request: ctx}
}

// An unknownClient has a connection of its own, which shows its leaving only by the request's context.
type unknownClient struct{ request context.Context }

func (unknownClient) Hold(int)                              {}
func (unknownClient) Vouch()                                {}
func (unknownClient) Unvouch()                              {}
func (unknownClient) Kept() context.Context                 { return context.Background() }
func (unknownClient) Place() Place                          { return Place{Opened: time.Now(), Arrived: time.Now()} }
func (unknownClient) Fence() object.Version                 { return 0 }
func (unknownClient) SeenOpen() object.Version              { return 0 }
func (unknownClient) Heard() (time.Time, bool)              { return time.Now(), false }
func (unknownClient) Limit(v object.Version) object.Version { return v }
func (c unknownClient) HasLeft() bool                       { return c.request.Err() != nil }
func (c unknownClient) IsWaitingAt(object.Version) bool     { return c.request.Err() == nil }
