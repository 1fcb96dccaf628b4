package client

import (
	"context"
	"errors"
	"syscall"
	"time"
)

const (
	// reservedFiles are left for the lab's publishes, audit and records, and on one machine its caches' origin.
	reservedFiles = 2000
	// fewestConnections are assumed however low the limit on open files is. Reaching that limit is then reported.
	fewestConnections = 1000
	// mostConnections stay within the kernel's usual range of local ports, though each box has all of it.
	mostConnections = 56_000
)

var errNoConnection = errors.New("the lab had no connection to spare")

// A ration is a counting semaphore.
type ration chan struct{}

// take waits no longer than patience.
func (r ration) take(ctx context.Context, patience time.Duration) error {
	select {
	case r <- struct{}{}:
		return nil
	case <-time.After(patience):
		return errNoConnection
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (r ration) give() { <-r }

// rations divide the connections that the lab can open. A box that is paused, or holds its reads through
// a cut, keeps every connection that it is offered, and open-loop clients go on offering.
type rations struct {
	// perBox is each box's own share, which no other can take. The spare ones go to whichever asks first.
	perBox int
	spare  ration
	// hedges bounds the tries that are made while an earlier one of the same read is still open. A read that is held
	// for 27 s would otherwise take a connection to every box of its site, and leave none for other reads' first tries.
	hedges ration
}

func newRations(connections, boxes int) rations {
	return rations{
		perBox: max(warmConnections, connections/3/max(1, boxes)),
		spare:  make(ration, connections*2/3),
		hedges: make(ration, connections/3),
	}
}

// connectionsAllowed is what the limit on open files leaves for reads.
func connectionsAllowed() int {
	var files syscall.Rlimit
	syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // a failure leaves zero
	usable := int(min(files.Cur, mostConnections+reservedFiles)) - reservedFiles
	return max(fewestConnections, usable)
}
