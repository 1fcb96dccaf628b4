package repair

import (
	"slices"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
)

// planTurn is how long each steward leaves the copysets that need holders to the one before it in the ledger's list.
const planTurn = 5 * time.Second

// A backlog is the copysets that needed other holders at a steward's last pass. The zero value has none.
type backlog struct {
	// waiting leaves out those for which this box has just had holders recorded.
	waiting map[object.CopysetID]waitingCopyset
	// since is when there came to be any, or another steward last changed one.
	since time.Time
}

type waitingCopyset struct {
	changedAt object.Version
	// outageCost is what its repair takes of the network's rate in an outage.
	outageCost time.Duration
}

// noteBacklog brings it up to date. What other stewards have begun in an outage is charged to this one's rate too.
func (p *planner) noteBacklog(layout custody.Layout, sets []object.Copyset) {
	now := time.Now()
	waiting := map[object.CopysetID]waitingCopyset{}
	var othersCost time.Duration
	for _, set := range sets {
		before, wasWaiting := p.backlog.waiting[set.ID]
		if wasWaiting && before.changedAt != set.ChangedAt {
			p.backlog.since = now
			othersCost += before.outageCost
		}
		if layout.NeedsHolders(set) {
			waiting[set.ID] = waitingCopyset{changedAt: set.ChangedAt, outageCost: outageCost(set, layout)}
		}
	}
	if othersCost > 0 && p.isOutage() {
		p.outagePaidAt = now.Add(p.outageDebt() + othersCost)
	}
	p.backlog.waiting = waiting
	if len(waiting) == 0 {
		p.backlog.since = time.Time{}
	} else if p.backlog.since.IsZero() {
		p.backlog.since = now
	}
}

// untilTurn is how long this box has yet to leave the backlog to others.
func (p *planner) untilTurn() time.Duration {
	if p.backlog.since.IsZero() {
		return idleWait
	}
	place := slices.Index(p.cfg.Ledger.Stewards(), p.self.Box)
	return time.Until(p.backlog.since.Add(time.Duration(place) * planTurn))
}

// untilNextPass is planInterval, unless this box's turn comes sooner.
func (p *planner) untilNextPass() time.Duration {
	if turn := p.untilTurn(); turn > 0 {
		return min(turn, planInterval)
	}
	return planInterval
}
