package repair

import (
	"context"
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
	// reconsiderEvery is how often a copy that waits its turn asks whether its terms have changed.
	reconsiderEvery = time.Second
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
// for which it stands in counts, and that of one which is leaving doesn't.
func (rp *Repairer) holdersTerms(set object.Copyset) termsFunc {
	return func(have []roster.Box) (terms, bool) {
		if rp.copyset(set.ID).ChangedAt != set.ChangedAt {
			return terms{}, false
		}
		place := slices.Index(set.Holders, rp.self.Box)
		if place < len(set.Home) && set.Home[place] != rp.self.Box && !slices.Contains(have, set.Home[place]) {
			have = append(slices.Clip(have), set.Home[place])
		}
		staying := slices.DeleteFunc(custody.Members(have, rp.cfg.Ledger.Roster()), func(m roster.Member) bool { return m.Draining })
		if len(staying) >= custody.FloorBoxes {
			return onSpareTime, true
		}
		return atOnce, true
	}
}

// awaitTerms returns when a copy may begin, or is no longer wanted. A large one goes at once, and is paid for afterwards.
func (rp *Repairer) awaitTerms(ctx context.Context, bytes int64, have []roster.Box, termsOf termsFunc) (_ terms, isWanted bool) {
	t, isWanted := termsOf(have)
	if !isWanted || t.isUrgent() || len(have) == 0 {
		return t, isWanted
	}
	cost := time.Duration(max(bytes, t.leastBytes)) * (time.Second / time.Duration(t.bytesPerS))
	turn := rp.spendPace(t, cost)
	for time.Now().Before(turn) {
		isAlive := sleep.For(ctx, min(reconsiderEvery, time.Until(turn)))
		now, isWanted := termsOf(have)
		if !isAlive || !isWanted || now.isUrgent() {
			rp.spendPace(t, -cost)
			return now, isAlive && isWanted
		}
	}
	return t, true
}

// spendPace books link time at some terms' rate, and says when it begins. Up to a second can be saved up.
func (rp *Repairer) spendPace(t terms, cost time.Duration) time.Time {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	turn := time.Now().Add(max(time.Until(rp.pacedUntil[t.bytesPerS]), -time.Second))
	rp.pacedUntil[t.bytesPerS] = turn.Add(cost)
	return turn
}
