package repair

import (
	"cmp"
	"slices"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// The ledger names a few trusted boxes as stewards, and each box ranks them by a hash of its name. The first takes that box's
// reports of silence, records the moves to it, and says whether it is silent. A steward may answer the leader and yet do
// none of that, so each is judged by what the ledger shows: whatever one leaves undone, the next does.

const (
	// standingJudges is how many stewards look into a box from its first report on. One that began only when the other had
	// failed would miss the deadline of a repair. One more joins them for each shortest grace in which reports change nothing.
	standingJudges = 2
	// deputyWait is how much longer than a box's first steward the others let it be silent, so that one entry usually does.
	deputyWait = 4 * time.Second
)

var errNotOnDuty = object.Refuse(object.NotNow, "that is another steward's work, or the ledger has no leader, or an upgrade has yet to finish")

// rankStewards is the same on every box, and changes little when a steward comes or goes.
func rankStewards(ward roster.Box, stewards []roster.Box) []roster.Box {
	key := roster.Score(ward, 0)
	return slices.SortedFunc(slices.Values(stewards), func(a, b roster.Box) int {
		return cmp.Compare(roster.Score(b, key), roster.Score(a, key))
	})
}

func stewardOf(ward roster.Box, stewards []roster.Box) roster.Box {
	return rankStewards(ward, stewards)[0]
}

// isSteward reports whether this box is one, and can have changes recorded.
func (rp *Repairer) isSteward() bool {
	isListed := rp.self.Trusted && slices.Contains(rp.cfg.Ledger.Stewards(), rp.self.Box)
	return isListed && rp.cfg.Ledger.HasLeader() && rp.hasCopysets()
}

// A rank is how many stewards come before this box, for one ward.
type rank int

// ranks gives a function that finds this box's rank for any ward, by the present stewards.
func (rp *Repairer) ranks() func(ward roster.Box) rank {
	stewards := rp.cfg.Ledger.Stewards()
	return func(ward roster.Box) (before rank) {
		key := roster.Score(ward, 0)
		own := roster.Score(rp.self.Box, key)
		for _, steward := range stewards {
			if roster.Score(steward, key) > own {
				before++
			}
		}
		return before
	}
}

func (r rank) isStanding() bool { return r < standingJudges }

// judges reports whether a steward of this rank is now to say whether a box is silent.
func (r rank) judges(co *coHolder) bool {
	return r.isStanding() || co.isReported() && time.Since(co.firstReported) >= time.Duration(r-standingJudges+1)*custody.ShortestGrace
}

// wait is how much longer than the grace a steward of this rank lets a box be silent.
func (r rank) wait() time.Duration { return time.Duration(min(r, 1)) * deputyWait }
