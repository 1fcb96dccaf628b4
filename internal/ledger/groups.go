package ledger

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/voting"
	"harborline.example/tidewater/internal/object"
)

// A box that has a line of writes for one name sends them as a group. Each is a proposal of its own, with its own retries and result.
// The leader gathers them, and appends them in order with nothing between, so that each may replace those before it.

// groupWait is how long the leader waits for the rest of a group. Some may have dropped out, and one that is late is only turned back.
const groupWait = 20 * time.Millisecond

// A gathering is the writes of one group that have come so far. Its receipt and err may be read once done is closed.
type gathering struct {
	writes     []catalog.Command
	full, done chan struct{}
	receipt    voting.Receipt
	err        error
}

// groups are the leader's gatherings. Each has a handler waiting for it. The zero value is ready.
type groups struct {
	mu   sync.Mutex
	open map[uint64]*gathering
}

// join gives a write its group's receipt. The first to come calls propose for all.
func (gs *groups) join(ctx context.Context, c catalog.Command, propose func(context.Context, []catalog.Command) (voting.Receipt, error)) (voting.Receipt, error) {
	g, isFirst := gs.enter(c)
	if !isFirst {
		select {
		case <-g.done:
			return g.receipt, g.err
		case <-ctx.Done():
			return voting.Receipt{}, ctx.Err()
		}
	}
	defer close(g.done)
	select {
	case <-g.full:
	case <-time.After(groupWait):
	}
	gs.mu.Lock()
	delete(gs.open, c.Fence.Group.ID)
	gs.mu.Unlock()
	g.receipt, g.err = propose(ctx, g.writes)
	return g.receipt, g.err
}

func (gs *groups) enter(c catalog.Command) (g *gathering, isFirst bool) {
	gs.mu.Lock()
	defer gs.mu.Unlock()
	if gs.open == nil {
		gs.open = map[uint64]*gathering{}
	}
	g = gs.open[c.Fence.Group.ID]
	if g == nil {
		g = &gathering{full: make(chan struct{}), done: make(chan struct{})}
		gs.open[c.Fence.Group.ID] = g
	}
	g.writes = append(g.writes, c)
	if len(g.writes) == c.Fence.Group.Size {
		close(g.full)
	}
	return g, len(g.writes) == 1
}

// proposeGroup takes one turn for all of a group, in its first write's name.
func (l *Ledger) proposeGroup(ctx context.Context, writes []catalog.Command) (voting.Receipt, error) {
	slices.SortFunc(writes, func(a, b catalog.Command) int { return a.Fence.Group.Rank - b.Fence.Group.Rank })
	// All go by the earliest fence, or one that passed would carry those behind it over a version that they may not replace.
	earliest := slices.MinFunc(writes, func(a, b catalog.Command) int { return cmp.Compare(a.Fence.Position, b.Fence.Position) }).Fence.Position
	for i := range writes {
		writes[i].Fence = &object.Fence{Position: earliest, Preceding: object.Version(i)}
	}
	for _, c := range writes[1:] {
		l.claims.end(c.Request()) // it may have come alone before, and the first must not wait for it
	}
	return l.takeTurn(ctx, writes[0], func() (voting.Receipt, error) {
		for i := range writes {
			writes[i] = l.dated(writes[i])
		}
		return l.voter.Propose(ctx, writes[0], writes[1:]...)
	})
}
