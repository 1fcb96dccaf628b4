package ledger

import (
	"context"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/voting"
)

// A write that is turned back needs a round trip to its box for a later fence. Were the leader to take others of that name meanwhile,
// near boxes would turn a far one back for ever. So such a write has a claim, and rivals wait at the leader for earlier claims.
// Safety doesn't rest on this: a new leader begins with none.

// contenderTime is how long a claim lasts once its turn has come: a round trip on a bad link, and all that a box which dies can cost its rivals.
const contenderTime = 2 * time.Second

// A contender is one request's place among those that are contending for a target.
type contender struct {
	request catalog.RequestID
	target  catalog.Target
	// lapse is set once its turn has come.
	lapse *time.Timer
	ended chan struct{}
}

// contenders are the leader's. Each has a handler waiting for it, or lapses. The zero value is ready.
type contenders struct {
	mu   sync.Mutex
	open []*contender // oldest first
}

// proposeInTurn is how the leader proposes a box's request. If that is turned back, or would be, the receipt has only
// a position for the box to catch up with, and the request's turn has come.
func (d *desk) proposeInTurn(ctx context.Context, c catalog.Command) (receipt voting.Receipt, err error) {
	// A transaction always lets publishers have their turns, or a busy service at a near box would keep a far one from ever changing its names.
	if c.Fence == nil && c.Op != catalog.OpTransact {
		d.contenders.end(c.Request()) // it may be a call-off
		return d.proposeVetted(ctx, c)
	}
	if d.contenders.hasRival(c) {
		err = d.contenders.awaitTurn(ctx, c)
	}
	isTurnedBack := d.catalog.WouldTurnBack(c)
	if err == nil && !isTurnedBack {
		receipt, err = d.proposeVetted(ctx, c)
		_, hasResult := d.catalog.Result(c.Until, c.Request())
		isTurnedBack = !hasResult
	}
	if err == nil && isTurnedBack {
		err = d.contenders.awaitTurn(ctx, c)
		receipt = voting.Receipt{Position: max(receipt.Position, d.view.Position())}
	}
	if err != nil || !isTurnedBack {
		d.contenders.end(c.Request())
	}
	return receipt, err
}

// hasRival reports whether there is any claim to a request's target, its own included.
func (cs *contenders) hasRival(c catalog.Command) bool {
	target := c.Target()
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return slices.ContainsFunc(cs.open, func(other *contender) bool { return other.target.Overlaps(target) })
}

// awaitTurn gives a request a claim, unless it has one, and returns once no rival has an earlier one.
func (cs *contenders) awaitTurn(ctx context.Context, c catalog.Command) error {
	own := cs.enter(c)
	for earlier := cs.advance(own); earlier != nil; earlier = cs.advance(own) {
		select {
		case <-earlier.ended:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (cs *contenders) enter(c catalog.Command) *contender {
	own := &contender{request: c.Request(), target: c.Target(), ended: make(chan struct{})}
	cs.mu.Lock()
	defer cs.mu.Unlock()
	for _, other := range cs.open {
		if other.request == own.request {
			return other
		}
	}
	cs.open = append(cs.open, own)
	return own
}

// advance gives an earlier claim to wait for, or else begins a claim's turn.
func (cs *contenders) advance(own *contender) *contender {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	place := max(0, slices.Index(cs.open, own)) // a call-off may have ended it
	for _, other := range slices.Backward(cs.open[:place]) {
		if other.target.Overlaps(own.target) {
			return other
		}
	}
	if own.lapse == nil {
		own.lapse = time.AfterFunc(contenderTime, func() { cs.endIf(func(c *contender) bool { return c == own }) })
	}
	return nil
}

// end ends a request's claim, if it has one.
func (cs *contenders) end(request catalog.RequestID) {
	cs.endIf(func(c *contender) bool { return c.request == request })
}

func (cs *contenders) endIf(matches func(*contender) bool) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	i := slices.IndexFunc(cs.open, matches)
	if i < 0 {
		return
	}
	if lapse := cs.open[i].lapse; lapse != nil {
		lapse.Stop()
	}
	close(cs.open[i].ended)
	cs.open = slices.Delete(cs.open, i, i+1)
}
