package api

import (
	"context"
	"time"
)

// A Client is the sender of one request, as its port knows it. A port that is short of room evicts
// the connections that hold most and do least, so handlers need no limits of their own against slow clients.
type Client interface {
	Parker
	// Arrived is when the request began to arrive. For a connection's first, that is when it was accepted.
	Arrived() time.Time
	// Hold says that the handler keeps this much more memory until the request ends.
	Hold(bytes int)
	// Vouch says that the request has shown a token that allows what it asks, and must not be evicted.
	Vouch()
	// Unvouch undoes that, for a request that has been refused and stays only for its client's sake.
	Unvouch()
	// Kept ends when the box evicts or closes the connection, which may be long after the client has left.
	Kept() context.Context
	// Peer is the other end of the connection. Unlike the Client, it may be kept while the request is parked.
	Peer() Peer
	// IsStream reports whether the connection's requests are handled at once, as in HTTP/2, so that none lies behind another.
	IsStream() bool
	// IsFirst reports whether no request has been begun on the connection before this one.
	IsFirst() bool
	// IdleSince is when the connection's previous request ended, if this is not its first.
	IdleSince() time.Time
}

// A Peer is a client's connection. Requests that share one have equal Peers.
type Peer interface {
	// HungUp shows a client's leaving while its body is unread, which the request's context does not.
	HungUp() bool
	// SinceData is how long ago the client's last bytes came, whether or not they have been read.
	SinceData() time.Duration
}

type clientKey struct{}

// WithClient is for a port to attach a Client to a request's context.
func WithClient(ctx context.Context, c Client) context.Context {
	return context.WithValue(ctx, clientKey{}, c)
}

// ClientOf finds a request's Client. Under a server that attaches none, nothing is ever evicted.
func ClientOf(ctx context.Context) Client {
	if c, ok := ctx.Value(clientKey{}).(Client); ok {
		return c
	}
	return unknownClient{}
}

type unknownClient struct{}

func (unknownClient) Arrived() time.Time                   { return time.Now() }
func (unknownClient) Hold(int)                             {}
func (unknownClient) Vouch()                               {}
func (unknownClient) Unvouch()                             {}
func (unknownClient) Kept() context.Context                { return context.Background() }
func (c unknownClient) Peer() Peer                         { return c }
func (unknownClient) IsStream() bool                       { return false }
func (unknownClient) IsFirst() bool                        { return true }
func (unknownClient) IdleSince() time.Time                 { return time.Now() }
func (unknownClient) HungUp() bool                         { return false }
func (unknownClient) SinceData() time.Duration             { return 0 }
func (unknownClient) ParkedBytes() int                     { return 0 }
func (unknownClient) Park(func(), ...Belonging)            { panic("this request can't be parked") }
func (unknownClient) Parked() ([]Belonging, time.Duration) { return nil, 0 }
