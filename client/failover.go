package client

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"time"
)

const (
	// rounds is how often a read tries every box. With the default patience, the last waits 16 s for each.
	rounds = 5
	// firstPause comes before the second round, and doubles: in all, time for a box to restart.
	firstPause = 100 * time.Millisecond
)

var errSilent = errors.New("the box stopped answering")

// lastOnConnection is true in the context of a request after which its connection is to take no other. To give up a
// request closes a connection of HTTP/1.1, but leaves one of HTTP/2 in use, though its host name may lead to another box by now.
type lastOnConnection struct{}

// An attempt is one try at one box. It calls alive whenever it hears from the box.
type attempt func(ctx context.Context, box *url.URL, alive func()) error

// failOver repeats a request that is safe to repeat, until a box gives a final answer.
// A stale refusal stands only when the round has ended with nothing better.
func (c *Client) failOver(ctx context.Context, order func() []*url.URL, try attempt) (err error) {
	var boxes []*url.URL
	wasSilent := map[*url.URL]bool{}
	for round := range rounds {
		if round > 0 {
			select {
			case <-time.After(firstPause << (round - 1)):
			case <-ctx.Done():
				return errors.Join(ctx.Err(), err)
			}
		}
		var stale error
		boxes = order()
		for _, box := range boxes {
			err = tryWithin(context.WithValue(ctx, lastOnConnection{}, wasSilent[box]), box, c.cfg.Patience<<round, try)
			wasSilent[box] = errors.Is(err, errSilent)
			if err == nil || final(err) {
				c.boxes.prefer(box)
				return err
			}
			if ctx.Err() != nil {
				return ctx.Err()
			}
			if errors.Is(err, ErrStale) {
				stale = err
			}
		}
		if stale != nil {
			return stale
		}
	}
	return fmt.Errorf("no box could answer (tried %d, %d times each); the last: %w", len(boxes), rounds, err)
}

func tryWithin(ctx context.Context, box *url.URL, patience time.Duration, try attempt) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(patience, func() { cancel(errSilent) })
	defer silence.Stop()
	err := try(ctx, box, func() { silence.Reset(patience) })
	if errors.Is(err, context.Canceled) && context.Cause(ctx) == errSilent {
		return errSilent // HTTP/2 doesn't give the cause
	}
	return err
}
