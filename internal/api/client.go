package api

import (
	"context"
	"time"
)

// A Client is the connection that a request came on, as its port knows it.
type Client interface {
	// Arrived is when the request in progress began to arrive. For a connection's first, that is when it was accepted.
	Arrived() time.Time
}

type clientKey struct{}

// WithClient is for a port to attach a connection to its requests' contexts.
func WithClient(ctx context.Context, c Client) context.Context {
	return context.WithValue(ctx, clientKey{}, c)
}

// Arrived is Client.Arrived for a request's context, or now if it has no client.
func Arrived(ctx context.Context) time.Time {
	if c, ok := ctx.Value(clientKey{}).(Client); ok {
		return c.Arrived()
	}
	return time.Now()
}
