package api

import (
	"context"
	"time"
)

// A Parker can put a request aside while it waits for the box. A parked request has no handler, and none of net/http's buffers:
// it is its header, and a socket in which its body lies. So a port can keep several times as many waiting.
type Parker interface {
	// ParkedBytes is the memory that the request would hold while parked, or zero if it can't be.
	ParkedBytes() int
	// Park ends the handler, which must have read, answered and changed nothing. It does not return. The port calls wait,
	// and then hands the request to the frontend again, from the start. Neither argument may refer to the request or its context.
	Park(wait func(), keep ...Belonging)
	// Parked gives what a request that has been parked has kept, and how long it was away.
	Parked() (kept []Belonging, away time.Duration)
}

// A Belonging is something that a request keeps while it is parked, such as its place in a line.
type Belonging interface {
	// Stow is called as the request is parked. Whatever its handler then does on the way out must not give this up.
	Stow()
	// Abandon is called when the request is over, whether or not its second handler got as far as to reclaim this.
	Abandon()
}

// Reclaim finds the Belonging of some type, if the request has been parked with one.
func Reclaim[T Belonging](ctx context.Context) (found T, ok bool) {
	kept, _ := ClientOf(ctx).Parked()
	for _, belonging := range kept {
		found, ok = belonging.(T)
		if ok {
			break
		}
	}
	return found, ok
}
