package voting

import (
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
	stewardEvery = time.Second
	// A seat that is silent for deadAfter is replaced. A box that only restarts is back in its seat long before.
	deadAfter = 8 * time.Second
	// A learner that has not caught up in learnTime makes way for another.
	learnTime = 30 * time.Second
	// nearlyCaughtUp is as many entries as one message can close the gap by.
	nearlyCaughtUp = 512
	// A box that did not answer, or did not work out, is passed over for snubTime.
	snubTime = 15 * time.Second
	// interviews is how many candidates are asked at once.
	interviews = 8
)

// A steward is the leader's care for the seats: five of them, in different sites, all alive.
type steward struct {
	*node
	snubbed map[roster.Box]time.Time
	seen    map[uint64]time.Time // when each seat first came to this leader's notice
	term    uint64
}

func (n *node) steward(ctx context.Context) {
	s := steward{node: n, snubbed: map[roster.Box]time.Time{}, seen: map[uint64]time.Time{}}
	for ctx.Err() == nil {
		reorganised := n.voter.Replica.Reorganised.Next()
		wait := stewardEvery
		if n.leader.Load() == n.disk.id && s.round(ctx) {
			wait = tickEvery / 4
		}
		select {
		case <-reorganised:
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
}

// round makes at most one change, and reports whether more is likely to be needed soon.
func (s *steward) round(ctx context.Context) bool {
	council := s.voter.Replica.Catalog.Summary().Council
	members := s.examine(ctx, council)
	if members == nil {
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
		return slices.ContainsFunc(members, func(m member) bool { return m.Learner })
	case recruit:
		seat, found := s.interview(ctx, members, candidates)
		if !found {
			return true
		}
		change.Type, change.NodeID, command.Seat = raftpb.ConfChangeAddLearnerNode, seat.ID, seat
	case promote:
		change.Type = raftpb.ConfChangeAddNode
	case dismiss:
		if m.leads {
			s.abdicate(ctx, members)
			return false
		}
		if m.health == dead {
			s.snubbed[m.Box] = time.Now()
		}
		change.Type, command.Op = raftpb.ConfChangeRemoveNode, catalog.OpUnseat
	}
	change.Context = wire.Encode(command)
	s.do(ctx, func() {
		// The plan holds only for the council that it was made for, and one change at a time.
		o, now := s.office, s.voter.Replica.Catalog.Summary().Council.Changed
		current := o != nil && o.term == s.term && now == council.Changed && uint64(now) <= s.raft.BasicStatus().Applied
		if current && o.reseated != now && s.raft.ProposeConfChange(change) == nil {
			o.reseated = now
			s.voter.Log.Info("changing the voters", "change", change.Type, "box", command.Seat.Box)
		}
	})
	return true
}

// examine returns nil unless this node leads, and its election has been committed.
func (s *steward) examine(ctx context.Context, council catalog.Council) []member {
	var heard map[uint64]time.Time
	var matched map[uint64]uint64
	summary := s.voter.Replica.Catalog.Summary()
	s.do(ctx, func() {
		if s.office == nil || summary.Mark.Term != s.office.term || summary.Council.Changed != council.Changed {
			return
		}
		if s.term != s.office.term {
			s.term = s.office.term
			clear(s.seen)
		}
		heard, matched = maps.Clone(s.heard), s.matched()
	})
	if matched == nil {
		return nil
	}
	maps.DeleteFunc(s.seen, func(id uint64, _ time.Time) bool { _, seated := council.Seat(id); return !seated })
	var members []member
	for _, seat := range council.Seats {
		if s.seen[seat.ID].IsZero() {
			s.seen[seat.ID] = time.Now()
		}
		box, enrolled := s.voter.Replica.Catalog.Roster().Lookup(seat.Box)
		m := member{Seat: seat, site: box.Site, leads: seat.ID == s.disk.id}
		m.caughtUp = matched[seat.ID] > 0 && matched[seat.ID]+nearlyCaughtUp >= uint64(summary.Mark.Position)
		known := time.Since(s.seen[seat.ID])
		silent := !m.leads && min(known, time.Since(heard[seat.ID])) > deadAfter
		switch {
		case !enrolled || !box.Trusted:
			m.health = void
		case silent || seat.Learner && !m.caughtUp && known > learnTime:
			m.health = dead
		case box.Draining:
			m.health = draining
		}
		members = append(members, m)
	}
	return members
}

// candidates lists the best boxes that have no seat. It does no work while the council is as it should be.
func (s *steward) candidates(members []member) []roster.Member {
	if len(crowding(members)) == MaxVoters {
		return nil
	}
	maps.DeleteFunc(s.snubbed, func(_ roster.Box, at time.Time) bool { return time.Since(at) > snubTime })
	all := s.voter.Replica.Catalog.Roster()
	boxes := slices.DeleteFunc(trusted(all.Members()), func(box roster.Member) bool {
		_, snubbed := s.snubbed[box.Box]
		return snubbed || box.Draining || slices.ContainsFunc(members, func(m member) bool { return m.Box == box.Box })
	})
	best := shortlist(boxes, members, all, s.voter.Net.RTT)
	return best[:min(len(best), interviews)]
}

// interview finds the best candidate that answers and is wanted, and the seat that it would take.
func (s *steward) interview(ctx context.Context, members []member, candidates []roster.Member) (catalog.Seat, bool) {
	var boxes []roster.Box
	for _, c := range candidates {
		boxes = append(boxes, c.Box)
	}
	standings := s.voter.canvass(ctx, boxes)
	for _, c := range candidates {
		standing, answered := standings[c.Box]
		if !answered {
			s.snubbed[c.Box] = time.Now()
		} else if action, _ := plan(members, c.Site); action == recruit {
			return catalog.Seat{ID: standing.Spare, Box: c.Box, Learner: true}, true
		}
	}
	return catalog.Seat{}, false
}

// abdicate hands the lead to another voter, who can then dismiss this one.
func (s *steward) abdicate(ctx context.Context, members []member) {
	for _, m := range members {
		if !m.leads && !m.Learner && m.health <= draining && m.caughtUp {
			s.do(ctx, func() { s.raft.TransferLeader(m.ID) })
			return
		}
	}
}
