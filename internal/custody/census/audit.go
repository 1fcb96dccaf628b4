package census

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// Audit is BelowFloor, but takes no copy on trust: every named holder reads its own again, however long that takes.
func (c *Census) Audit(ctx context.Context, versions []object.Version) (short map[object.Version]bool) {
	head := []object.Version{hashThem, hashThem}
	var mu sync.Mutex
	readBy := map[object.Version][]roster.Member{}
	var calls errgroup.Group
	calls.SetLimit(maxCalls)
	for box, unread := range c.questions(versions) {
		holder, enrolled := c.cfg.Ledger.Roster().Lookup(box)
		if !enrolled {
			continue
		}
		calls.Go(func() error {
			for len(unread) > 0 {
				asked := unread[:min(len(unread), versionsPerQuestion-len(head))]
				held := c.heldBy(ctx, box, slices.Concat(head, asked))
				held = slices.DeleteFunc(held, func(v object.Version) bool { return v == hashThem })
				// A holder reads in order for as long as it has time. So what follows the last that it vouches for is asked again.
				if len(held) > 0 {
					asked = asked[:slices.Index(asked, held[len(held)-1])+1]
				}
				unread = unread[len(asked):]
				mu.Lock()
				for _, v := range held {
					readBy[v] = append(readBy[v], holder)
				}
				mu.Unlock()
			}
			return nil
		})
	}
	_ = calls.Wait() // none fails
	short = map[object.Version]bool{}
	for _, v := range versions {
		if !custody.Whole(readBy[v]) {
			short[v] = true
		}
	}
	return short
}
