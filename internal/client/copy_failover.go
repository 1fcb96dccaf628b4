// Code generated from client/failover.go. DO NOT EDIT.

package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// rounds is how often a read tries every box. With the default patience, the last waits 16 s
	// for each.
	rounds = 5
	// firstPause comes before the second round, and doubles: in all, time for a box to restart.
	firstPause = 100 * time.Millisecond
	// scoutPatience is ample for a request that a box answers with no work.
	scoutPatience = time.Second
)

var errSilent = errors.New("the box stopped answering")

// lastOnConnection is true in the context of a request after which its connection is to take no
// other. To give up a request closes a connection of HTTP/1.1, but leaves one of HTTP/2 in use,
// though its host name may lead to another box by now.
type lastOnConnection struct{}

// tryNumber is in the context of a request that goRound makes. It counts from 1.
type tryNumber struct{}

// An attempt is one try at one box. It calls alive whenever it hears from the box.
type attempt func(ctx context.Context, box *url.URL, alive func()) error

// failOver repeats a request that is safe to repeat, until a box gives a final answer.
// A stale refusal stands only when the round has ended with nothing better.
func (c *Client) failOver(ctx context.Context, order func() []*url.URL, try attempt) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	var isHeard atomic.Bool // in the latest try
	err := c.goRound(ctx, order, c.cfg.Patience, func(ctx context.Context, box *url.URL, alive func()) error {
		isHeard.Store(false)
		return try(ctx, box, func() {
			isHeard.Store(true)
			alive()
		})
	})
	if err != nil && ctx.Err() == context.DeadlineExceeded && !isHeard.Load() && c.isScouting.CompareAndSwap(false, true) {
		go c.scout(order)
	}
	return err
}

// scout fails over on behalf of requests whose deadlines are too short for that, and leaves them a
// warm connection to a box that answers. Their own silence shows nothing, since the box may only
// have been fetching.
func (c *Client) scout(order func() []*url.URL) {
	defer c.isScouting.Store(false)
	_ = c.goRound(context.Background(), order, min(c.cfg.Patience, scoutPatience), func(ctx context.Context, box *url.URL, _ func()) error {
		req, err := newRequest(ctx, http.MethodOptions, box, "-/boxes", nil, nil)
		if err != nil {
			return err
		}
		resp, err := c.cfg.HTTP.Do(req)
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		return RefusalOf(resp)
	})
}

// goRound is failOver with some patience at first. A box that says "later" ends its round, and
// comes last in the next, which waits as long as it asked.
func (c *Client) goRound(ctx context.Context, order func() []*url.URL, patience time.Duration, try attempt) (err error) {
	var boxes []*url.URL
	wasSilent := map[*url.URL]bool{}
	deferredIn := map[*url.URL]int{} // one more than the last round in which a box said "later"
	var later time.Duration
	tries := 0
	for round := range rounds {
		if round > 0 {
			select {
			case <-time.After(max(firstPause<<(round-1), later+rand.N(later/2+1))):
			case <-ctx.Done():
				return errors.Join(ctx.Err(), err)
			}
		}
		var stale error
		preferred := c.boxes.firstForReads()
		later = 0
		boxes = slices.SortedStableFunc(slices.Values(order()), func(a, b *url.URL) int {
			return deferredIn[a] - deferredIn[b]
		})
		for _, box := range boxes {
			tries++
			marked := context.WithValue(ctx, tryNumber{}, tries)
			marked = context.WithValue(marked, lastOnConnection{}, wasSilent[box])
			err = tryWithin(marked, box, patience<<round, try)
			wasSilent[box] = errors.Is(err, errSilent)
			if err == nil || final(err) {
				if box != preferred { // or it would undo a discovery that has ended meanwhile
					c.boxes.prefer(box)
				}
				return err
			}
			if ctx.Err() != nil {
				return ctx.Err()
			}
			if errors.Is(err, ErrStale) {
				stale = err
			}
			if refusal, ok := errors.AsType[*Refusal](err); ok && refusal.Later > 0 {
				later = refusal.Later
				deferredIn[box] = round + 1
				break
			}
		}
		if stale != nil && (later == 0 || round == rounds-1) {
			return stale
		}
	}
	return fmt.Errorf("no box could answer (made %d tries, of %d boxes); the last: %w", tries, len(boxes), err)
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
