package voting

import (
	"context"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
)

// A box gives up its seat first, and leaves the roster afterwards. Once it is revoked it is cut off, and once it is removed it
// may be switched off, so a vote that it still had would be lost, perhaps with the majority that could have replaced it.
// So the leader holds the order until the seat has gone. Seats change one at a time, and each change waits for
// a roll call of the voters that it would leave. No order, and no number of them at once, can get round that.

// leavers are the boxes whose removal or revocation this box is holding. The zero value has none.
type leavers struct {
	added replica.Signal

	mu     sync.Mutex
	orders map[departure]int
}

type departure struct {
	box roster.Box
	op  catalog.Op
}

// add counts a box among them until done is called.
func (l *leavers) add(box roster.Box, op catalog.Op) (done func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.orders == nil {
		l.orders = map[departure]int{}
	}
	o := departure{box: box, op: op}
	l.orders[o]++
	l.added.Raise()
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.orders[o]--
		if l.orders[o] == 0 {
			delete(l.orders, o)
		}
	}
}

// orderFor is the stronger of the orders that are held for a box, or zero.
func (l *leavers) orderFor(box roster.Box) catalog.Op {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, op := range []catalog.Op{catalog.OpRevoke, catalog.OpRemove} {
		if l.orders[departure{box: box, op: op}] > 0 {
			return op
		}
	}
	return 0
}

// proposeOnceUnseated appends an order that sends a box away, as soon as it has no seat. It reports false if it never did.
func (n *node) proposeOnceUnseated(ctx context.Context, box roster.Box, p *proposal) bool {
	for {
		var leading, proposed bool
		n.do(ctx, func() {
			leading = n.leaderState != nil
			voterSet, settled := n.settledVoterSet()
			if _, seated := voterSet.SeatOf(box); settled && !seated {
				p.offered = time.Now() // the wait for the seat was no commit's
				n.propose(p)
				proposed = true
			}
		})
		if proposed || !leading {
			return proposed
		}
		if !sleep.For(ctx, reviewSeatsSoon) {
			return false
		}
	}
}

// settledVoterSet returns the voter set, and whether this node leads and has no change to it under way, its own or an earlier leader's.
func (n *node) settledVoterSet() (voterSet catalog.VoterSet, settled bool) {
	lead := n.leaderState
	summary := n.voter.Replica.Catalog.Summary()
	changed := summary.VoterSet.Changed
	inOffice := lead != nil && summary.Mark.Term == lead.term && summary.VoterSet.Leader == n.voter.Net.Self().Box
	return summary.VoterSet, inOffice && lead.reseated != changed && uint64(changed) <= n.raft.BasicStatus().Applied
}

// answerRollCall reports whether a majority of these voters are in their seats, and say so now. A leader, if one is given, must be among them.
// When they were last heard is not enough: one may have been switched off just before the order came.
func (v *Voter) answerRollCall(ctx context.Context, voters []catalog.Seat, leader roster.Box) bool {
	var boxes []roster.Box
	for _, seat := range voters {
		boxes = append(boxes, seat.Box)
	}
	isMajority := func(answers map[roster.Box]voterStatus) bool {
		present := 0
		for _, seat := range voters {
			if a := answers[seat.Box]; a.Led && a.Seat == seat.ID {
				present++
			}
		}
		return present > len(voters)/2 && (leader == "" || answers[leader].Led)
	}
	return isMajority(v.askStatusesUntil(ctx, boxes, isMajority))
}

// IsInTouch reports whether the leader and a majority of the voters answer now. They need no disk for that.
func (v *Voter) IsInTouch(ctx context.Context) bool {
	voterSet := v.Replica.Catalog.Summary().VoterSet
	voters := slices.DeleteFunc(slices.Clone(voterSet.Seats), func(seat catalog.Seat) bool { return seat.Learner })
	return v.answerRollCall(ctx, voters, voterSet.Leader)
}
