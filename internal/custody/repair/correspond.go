package repair

import (
	"context"
	"maps"
	"slices"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// repeatReportAfter is how long a box waits before it says the same thing again.
	repeatReportAfter = 10 * time.Second
	// dialAfter is how long a box has had things to report when it dials a steward, in case a relay is dropping its letters.
	dialAfter = 2*custody.ShortestGrace - reportAfter
	// matterMemory outlasts the gap between two complaints of one holder.
	matterMemory = 2 * stalledFor
)

// dialStagger is this box's further wait, which keeps the whole network to a fixed rate of dials.
func (rp *Repairer) dialStagger() time.Duration {
	const perBox = 25 * time.Millisecond
	boxes := uint64(len(rp.cfg.Ledger.Roster().Members()))
	return time.Duration(roster.Score(rp.self.Box, 0)%(boxes+1)) * perBox
}

// A matter is one thing that a report asks to have changed: another box's state, or this one's part in a copyset as of a position.
type matter struct {
	box     roster.Box
	copyset object.CopysetID
	seen    object.Version
	// patience is how long it is left to the first steward alone.
	patience time.Duration
}

// matters leaves a complaint for a whole grace, since only the steward that has ousted a holder knows not to choose it again.
func (r report) matters() (all []matter) {
	for box := range r.Silent {
		all = append(all, matter{box: box, patience: repeatReportAfter})
	}
	for id, seen := range r.GivenUp {
		all = append(all, matter{copyset: id, seen: seen, patience: repeatReportAfter})
	}
	for id, seen := range r.Vacated {
		all = append(all, matter{copyset: id, seen: seen, patience: custody.UsualGrace})
	}
	for _, c := range r.Complaints {
		all = append(all, matter{box: c.Box, patience: custody.UsualGrace})
	}
	return all
}

// A correspondence is what a box has told the stewards, of one kind of matter.
type correspondence struct {
	told     report
	stewards []roster.Box
	sent     time.Time
	// undialled is since when it has had things to report, and has not called directly.
	undialled time.Time
	raised    map[matter]raising
	// appeals counts the reports in a row that had a matter which was overdue.
	appeals int
}

// A raising is when a matter was first and last reported.
type raising struct{ first, last time.Time }

// nextTurn notes that a report is being sent, and says how many stewards it passes over. While any matter is
// overdue, every other report goes to the next in turn. The first gets the rest, since it may only be taking its time.
func (c *correspondence) nextTurn(r report) int {
	now := time.Now()
	maps.DeleteFunc(c.raised, func(_ matter, at raising) bool { return now.Sub(at.last) > matterMemory })
	isOverdue := false
	for _, m := range r.matters() {
		at, wasRaised := c.raised[m]
		if !wasRaised {
			at.first = now
		}
		at.last = now
		c.raised[m] = at
		isOverdue = isOverdue || now.Sub(at.first) >= m.patience
	}
	if !isOverdue {
		c.appeals = 0
		return 0
	}
	c.appeals++
	if c.appeals%2 == 0 {
		return 0
	}
	return (c.appeals + 1) / 2
}

// correspond repeats a report until the ledger shows it. The stewards are in the order in which to try them.
func (rp *Repairer) correspond(ctx context.Context, c *correspondence, stewards []roster.Box, r report) {
	if r.size() == 0 || c.undialled.IsZero() {
		c.undialled = time.Now()
	}
	isRepeat := r.equals(c.told) && slices.Equal(stewards, c.stewards)
	if r.size() == 0 || isRepeat && time.Since(c.sent) < repeatReportAfter {
		return
	}
	dials := time.Since(c.undialled) >= dialAfter+rp.dialStagger()
	turn := c.nextTurn(r)
	if rp.sendReport(ctx, stewards[turn%len(stewards)], r, dials) != nil && len(stewards) > 1 {
		_ = rp.sendReport(ctx, stewards[(turn+1)%len(stewards)], r, dials) // the next repeat makes up for it
	}
	c.told = r
	c.stewards = stewards
	c.sent = time.Now()
	if dials {
		c.undialled = c.sent
	}
}

func (rp *Repairer) sendReport(ctx context.Context, to roster.Box, r report, dials bool) error {
	if !dials {
		return rp.writeTo(ctx, to, peer.KindCustodyReport, r, probeTimeout)
	}
	_, err := call[nothing](ctx, rp, to, peer.KindCustodyReport, r, probeTimeout)
	return err
}
