package repair

import (
	"context"
	"errors"
	"slices"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// A copy that may prove needless is fetched at spareBytesPerS at most. Each counts as at least leastPacedBytes, for its syncs.
	spareBytesPerS  = 1_500_000
	leastPacedBytes = 500
	// A copy that waits its turn asks again after shortestWait to reconsiderEvery, and also whether its terms have changed.
	shortestWait    = 20 * time.Millisecond
	reconsiderEvery = time.Second
	// pacedTime is how long one pass goes on beginning such copies. It then makes way for other passes, and finds out afresh which are urgent.
	pacedTime = 10 * time.Second
)

// terms say how pressing a copy is.
type terms struct {
	// bytesPerS is zero for a copy that is needed for certain. Any other takes only what a link has to spare, and counts as leastBytes or more.
	bytesPerS, leastBytes int64
	// fillPercent is how full it may make the floor.
	fillPercent int
}

var (
	atOnce      = terms{fillPercent: wholeDiskPercent}
	onSpareTime = terms{bytesPerS: spareBytesPerS, leastBytes: leastPacedBytes, fillPercent: wholeDiskPercent}
)

func (t terms) isUrgent() bool { return t.bytesPerS == 0 }

// A termsFunc gives the present terms for a version that some other boxes have.
type termsFunc func(have []roster.Box) (_ terms, isWanted bool)

func alwaysAtOnce([]roster.Box) (terms, bool) { return atOnce, true }

// holdersTerms are easy for a version that has three copies without this box's. That of a silent box
// for which it stands in counts, and that of one which is leaving doesn't. A box that was a stand-in before it started may have lost its disk, and so counts neither.
func (rp *Repairer) holdersTerms(h *holding, set object.Copyset) termsFunc {
	rp.mu.Lock()
	isNewlyAssigned := h.changed.Sub(rp.started) >= custody.ShortestGrace
	rp.mu.Unlock()
	return func(have []roster.Box) (terms, bool) {
		if rp.copyset(set.ID).ChangedAt != set.ChangedAt {
			return terms{}, false
		}
		have = slices.DeleteFunc(slices.Clone(have), rp.isOutOfReach)
		place := slices.Index(set.Holders, rp.self.Box)
		if isNewlyAssigned && place < len(set.Home) && set.Home[place] != rp.self.Box && !slices.Contains(have, set.Home[place]) {
			have = append(have, set.Home[place])
		}
		staying := slices.DeleteFunc(custody.Members(have, rp.cfg.Ledger.Roster()), func(m roster.Member) bool { return m.Draining })
		if len(staying) >= custody.FloorBoxes {
			return onSpareTime, true
		}
		return atOnce, true
	}
}

// errPaced ends a pass that has only copies left which must wait their turn.
var errPaced = errors.New("the rest of the copies are paced")

// awaitTerms returns when a copy may begin. It fails if that is no longer wanted, or is still paced at a deadline.
func (rp *Repairer) awaitTerms(ctx context.Context, f fetching, c wantedCopy) (terms, error) {
	for {
		t, isWanted := f.termsOf(c.have)
		switch {
		case !isWanted || ctx.Err() != nil:
			return t, errUnwanted
		case t.isUrgent() || len(c.have) == 0:
			return t, nil
		case time.Now().After(f.pacedUntil):
			return t, errPaced
		}
		wait := rp.takeTurn(f.holding, t, c.Size)
		if wait <= 0 {
			return t, nil
		}
		sleep.For(ctx, min(max(shortestWait, wait), reconsiderEvery))
	}
}

// A pace is shared by the copies of one rate and class of size, so that small ones never wait for a large one to be paid for.
type pace struct {
	bytesPerS int64
	sizeClass int
}

// takeTurn says how long a copy must still wait. If not at all, it goes at once, and is paid for afterwards. Up to a second can be saved up.
func (rp *Repairer) takeTurn(h *holding, t terms, bytes int64) (wait time.Duration) {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	p := pace{bytesPerS: t.bytesPerS, sizeClass: sizeClass(bytes)}
	wait = max(time.Until(rp.paidAt[p]), -time.Second)
	if wait > 0 {
		h.progress = progress{} // to wait by choice is no stall
		return wait
	}
	rp.paidAt[p] = time.Now().Add(wait + t.cost(bytes))
	return 0
}

// returnTurn gives back what a paced copy has paid for its bytes, if it found no room for them.
// One that never fits would otherwise take the turns of those that do.
func (rp *Repairer) returnTurn(t terms, bytes int64) {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	p := pace{bytesPerS: t.bytesPerS, sizeClass: sizeClass(bytes)}
	rp.paidAt[p] = rp.paidAt[p].Add(t.cost(0) - t.cost(bytes))
}

func (t terms) cost(bytes int64) time.Duration {
	return time.Duration(max(bytes, t.leastBytes)) * (time.Second / time.Duration(t.bytesPerS))
}
