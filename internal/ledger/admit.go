package ledger

import (
	"maps"
	"sync"
	"time"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/voting"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// Every box stores every entry, and keeps each request's result until the tick that the request names. An ordinary box
// may be stolen, so the leader lets it choose neither how large its entries are, nor how long they last, nor how many.
// Its only other way into the log is by naming holders, which package naming rebuilds and limits likewise.
const (
	// ordinaryTicksAhead is twice what an honest box asks for, since the leader's own catalogue may be a moment behind.
	ordinaryTicksAhead = uint64(2*requestLifetime/voting.LedgerTick) + 2
	// An ordinary box may have an entry every ordinaryGap, and save up ordinaryBurst. An honest one needs one for a start and two for a drain.
	ordinaryGap   = time.Second
	ordinaryBurst = 16 * time.Second
)

// admit gives the command that the leader is to propose for a box's request, which has passed check.
func (d *desk) admit(c catalog.Command, from roster.Member) (catalog.Command, error) {
	ticksAhead := ticksAheadFor(from)
	if c.Until > d.catalog.Summary().Tick+ticksAhead {
		return c, object.Refuse(object.NotNow, "a request of %s may last %d ticks at most", from.Box, ticksAhead)
	}
	// A voter's seat is taken away before the entry that sends it away, so that entry's own test would be too late.
	if (c.Op == catalog.OpRemove || c.Op == catalog.OpRevoke) && from.Trusted && d.catalog.HasEndedToken(d.dated(c)) {
		return c.Vetoed(object.Unauthenticated), nil
	}
	if from.Trusted {
		return c, d.writer.checkVoters(c)
	}
	// A box that doesn't lead will refuse anyway, and must not hold those tries against the asker once it is elected.
	_, leading := d.voter.Role()
	if !leading || !d.allowances.spend(from.Box, time.Now()) {
		return c, object.Refuse(object.NotNow, "%s does not lead the ledger, or has had too many requests from %s", d.config.Self.Box, from.Box)
	}
	admitted := catalog.Command{Op: c.Op, ID: c.ID, Until: c.Until, Member: d.vouchFor(c.Member)}
	if admitted.TakesFence(d.view.Format()) {
		admitted.Fence = c.Fence
	}
	if len(c.Tokens) == 1 && d.mayHaveSeen(from.Box, c.Tokens[0]) {
		admitted.Tokens = c.Tokens
	}
	return admitted, nil
}

// mayHaveSeen reports whether an ordinary box could have been given an order with a token.
// A thief must not have its own requests audited as somebody else's.
func (d *desk) mayHaveSeen(box roster.Box, id string) bool {
	setting, _ := d.view.Setting(object.TokenPrefix + id)
	grant := access.GrantIn(setting)
	return grant.Role == access.Observer && grant.Box == box
}

// ticksAheadFor is how long a box's requests may last.
func ticksAheadFor(from roster.Member) uint64 {
	if from.Trusted {
		return catalog.MaxTicksAhead
	}
	return ordinaryTicksAhead
}

// allowances has a token bucket for each box that has lately asked for an entry. The zero value is ready.
type allowances struct {
	mu     sync.Mutex
	fullAt map[roster.Box]time.Time
	swept  time.Time
}

// spend takes one entry from a box's allowance, if it has one left.
func (a *allowances) spend(box roster.Box, now time.Time) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.fullAt == nil {
		a.fullAt = map[roster.Box]time.Time{}
	}
	if now.Sub(a.swept) >= ordinaryBurst {
		maps.DeleteFunc(a.fullAt, func(_ roster.Box, full time.Time) bool { return full.Before(now) })
		a.swept = now
	}
	owed := max(0, a.fullAt[box].Sub(now)) + ordinaryGap
	if owed > ordinaryBurst {
		return false
	}
	a.fullAt[box] = now.Add(owed)
	return true
}
