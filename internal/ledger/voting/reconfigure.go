package voting

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// reviewSeatsEvery is how often the leader looks for a seat to fill or to replace.
	reviewSeatsEvery = time.Second
	// reviewSeatsSoon is the same while a change is under way.
	reviewSeatsSoon = tickEvery / 4
	// A seat that is silent for deadAfter is replaced. A box that only restarts is back in its seat long before.
	deadAfter = 8 * time.Second
	// One that the ledger needs in order to outlast a site is given shortCutTime, in which a site's router can restart.
	shortCutTime = 2 * time.Minute
	// A learner that has not caught up in learnTime makes way for another.
	learnTime = 30 * time.Second
	// nearlyCaughtUp is as many entries as one message can close the gap by.
	nearlyCaughtUp = 512
	// A box that did not answer, or did not work out, is passed over for passOverTime, or until the cut that hid it has healed.
	passOverTime = 15 * time.Second
	// candidatesAsked is how many candidates are asked at once.
	candidatesAsked = 8
)

// A failure is when a box last let the leader down.
type failure struct {
	at time.Time
	// asLearner means that it answered, was given a seat, and never caught up.
	asLearner bool
}

// A reconfigurer is how the leader keeps the voters right: five of them, in different sites, all alive.
type reconfigurer struct {
	*node
	failed map[roster.Box]failure
	seen   map[uint64]time.Time // when each seat first came to this leader's notice
	term   uint64
	relief relief
}

func (n *node) reconfigurer(ctx context.Context) {
	s := reconfigurer{node: n, failed: map[roster.Box]failure{}, seen: map[uint64]time.Time{}}
	for ctx.Err() == nil {
		reorganised := n.voter.Replica.Reorganised.Next()
		ordered := n.voter.leavers.added.Next()
		wait := reviewSeatsEvery
		if n.leader.Load() == n.disk.id && s.round(ctx) {
			wait = reviewSeatsSoon
		}
		select {
		case <-reorganised:
		case <-ordered:
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
}

// round makes at most one change, and reports whether more is likely to be needed soon.
func (s *reconfigurer) round(ctx context.Context) bool {
	voterSet := s.voter.Replica.Catalog.Summary().VoterSet
	members := s.examine(ctx, voterSet)
	if members == nil || voterSet.Forming {
		return false
	}
	candidates := s.candidates(members)
	var site roster.Site
	if len(candidates) > 0 {
		site = candidates[0].Site
	}
	action, m := plan(members, site)
	change := raftpb.ConfChange{NodeID: m.ID}
	command := catalog.Command{Op: catalog.OpSeat, Seat: catalog.Seat{ID: m.ID, Box: m.Box}}
	switch action {
	case rest:
		s.relieveBusyVoter(ctx, members)
		return slices.ContainsFunc(members, func(m member) bool { return m.Learner })
	case recruit:
		seat, found := s.pickCandidate(ctx, members, candidates)
		if !found {
			return true
		}
		change.Type = raftpb.ConfChangeAddLearnerNode
		change.NodeID = seat.ID
		command.Seat = seat
	case promote:
		delete(s.failed, m.Box)
		change.Type = raftpb.ConfChangeAddNode
	case dismiss:
		if m.leads {
			s.transferLeadership(ctx, members)
			return false
		}
		if m.health == dead {
			s.failed[m.Box] = failure{at: time.Now(), asLearner: m.Learner}
		}
		change.Type = raftpb.ConfChangeRemoveNode
		command.Op = catalog.OpUnseat
	}
	if action != recruit && !s.voter.answerRollCall(ctx, votersAfter(members, action, m), "") {
		return true
	}
	change.Context = wire.Encode(command)
	s.do(ctx, func() {
		// The plan holds only for the voter set that it was made for, and one change at a time.
		now, settled := s.settledVoterSet()
		current := settled && s.leadsIn(s.term) && now.Changed == voterSet.Changed
		if current && s.raft.ProposeConfChange(change) == nil {
			s.leaderState.reseated = now.Changed
			s.voter.Log.Info("changing the voters", "change", change.Type, "box", command.Seat.Box)
		}
	})
	return true
}

// examine returns nil unless this node leads, and its election has been committed.
func (s *reconfigurer) examine(ctx context.Context, voterSet catalog.VoterSet) []member {
	var heard map[uint64]time.Time
	var matched map[uint64]uint64
	summary := s.voter.Replica.Catalog.Summary()
	s.do(ctx, func() {
		if s.leaderState == nil || summary.Mark.Term != s.leaderState.term || summary.VoterSet.Changed != voterSet.Changed {
			return
		}
		if s.term != s.leaderState.term {
			s.term = s.leaderState.term
			clear(s.seen)
		}
		heard = maps.Clone(s.heard)
		matched = s.matched()
	})
	if matched == nil {
		return nil
	}
	maps.DeleteFunc(s.seen, func(id uint64, _ time.Time) bool {
		_, seated := voterSet.Seat(id)
		return !seated
	})
	var members []member
	for _, seat := range voterSet.Seats {
		if s.seen[seat.ID].IsZero() {
			s.seen[seat.ID] = time.Now()
		}
		box, enrolled := s.voter.Replica.Catalog.Roster().Lookup(seat.Box)
		m := member{Seat: seat, site: box.Site, leads: seat.ID == s.disk.id, order: s.voter.leavers.orderFor(seat.Box)}
		m.caughtUp = matched[seat.ID] > 0 && matched[seat.ID]+nearlyCaughtUp >= uint64(summary.Mark.Position)
		known := time.Since(s.seen[seat.ID])
		silence := min(known, time.Since(heard[seat.ID]))
		silent := !m.leads && silence > deadAfter
		slowLearner := seat.Learner && !m.caughtUp && known > learnTime
		switch {
		case !enrolled || !box.Trusted:
			m.health = departed
		case silent || slowLearner:
			m.health = dead
			m.mayReturn = silence < shortCutTime
		case box.Draining || s.relief.isUnderWay() && seat.Box == s.relief.from && !m.leads:
			m.health = draining
		}
		members = append(members, m)
	}
	return members
}

// candidates lists the best boxes that have no seat. It does no work while the voter set is as it should be.
func (s *reconfigurer) candidates(members []member) []roster.Member {
	if len(crowding(members)) == MaxVoters {
		return nil
	}
	all := s.voter.Replica.Catalog.Roster()
	boxes := slices.DeleteFunc(trusted(all.Members()), func(box roster.Member) bool {
		leaving := box.Draining || s.voter.leavers.orderFor(box.Box) != 0
		return s.isPassedOver(box.Box) || leaving || slices.ContainsFunc(members, func(m member) bool { return m.Box == box.Box })
	})
	// Boxes that can't learn would otherwise take turns for ever, ahead of one that can.
	untried := slices.DeleteFunc(slices.Clone(boxes), func(box roster.Member) bool { return s.failed[box.Box].asLearner })
	isShort := len(members) < MaxVoters || slices.ContainsFunc(members, func(m member) bool { return m.health != healthy })
	if isShort && len(untried) > 0 {
		boxes = untried
	}
	needsOnlyRelief := s.relief.isUnderWay() && len(members) >= MaxVoters &&
		!slices.ContainsFunc(members, func(m member) bool { return m.health != healthy && m.Box != s.relief.from })
	if needsOnlyRelief {
		boxes = slices.DeleteFunc(boxes, func(box roster.Member) bool { return box.Box != s.relief.to })
	}
	best := shortlist(boxes, members, all, s.voter.Net.RTT)
	return best[:min(len(best), candidatesAsked)]
}

func (s *reconfigurer) isPassedOver(box roster.Box) bool {
	f := s.failed[box]
	hasHealed := !f.asLearner && s.voter.Net.Link(box).Heard.After(f.at)
	if time.Since(f.at) > passOverTime || hasHealed {
		return false
	}
	s.voter.Net.Probe(box) // it may follow a site-mate, and send the leader nothing
	return true
}

// pickCandidate finds the best candidate that answers and is wanted, and the seat that it would
// take. Unless its site is a worse one, a box that takes no uploads is the better.
func (s *reconfigurer) pickCandidate(ctx context.Context, members []member, candidates []roster.Member) (catalog.Seat, bool) {
	var boxes []roster.Box
	for _, c := range candidates {
		boxes = append(boxes, c.Box)
	}
	statuses := s.voter.askStatuses(ctx, boxes)
	crowd := crowding(members)
	slices.SortStableFunc(candidates, func(a, b roster.Member) int {
		return cmp.Or(crowd[a.Site]-crowd[b.Site], compareBools(statuses[a.Box].Uploads > 0, statuses[b.Box].Uploads > 0))
	})
	for _, c := range candidates {
		voterStatus, answered := statuses[c.Box]
		if !answered {
			s.failed[c.Box] = failure{at: time.Now()}
		} else if action, _ := plan(members, c.Site); action == recruit {
			return catalog.Seat{ID: voterStatus.NextID, Box: c.Box, Learner: true}, true
		}
	}
	return catalog.Seat{}, false
}

// transferLeadership hands the lead to another voter, who can then dismiss this one.
func (s *reconfigurer) transferLeadership(ctx context.Context, members []member) {
	var heirs []catalog.Seat
	for _, m := range members {
		if !m.leads && !m.Learner && m.health <= draining && m.caughtUp {
			heirs = append(heirs, m.Seat)
		}
	}
	s.do(ctx, func() { s.handOver(heirs, "this box is to lose its seat") })
}
