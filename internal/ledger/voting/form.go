package voting

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// One voter is its own majority, so a copy of its disk could lead as well as it can. A ledger that has only one is therefore
// forming: it takes nothing but changes to the roster, until that voter has found two more and ends its seat with one entry.
//
// A new network's identity, its origin and the lineage of its terms, is drawn with that entry. So nothing that a
// copy of the first box signs is of this ledger, and the three seats are new, so the copy has none of them.

const (
	// foundersAsked is how many trusted boxes are asked at once. After a recovery, many in the roster may be dead.
	foundersAsked = 16
	// seekFoundersEvery is the longest that a trusted box which has caught up waits to be asked.
	seekFoundersEvery = 100 * time.Millisecond
)

// CanForm reports whether some boxes are enough to be the voters.
func CanForm(boxes []roster.Member) bool {
	return len(boxes) >= MinVoters && slices.ContainsFunc(boxes, func(m roster.Member) bool { return m.Site != boxes[0].Site })
}

// Eligible lists the boxes that could be given a seat.
func Eligible(members *roster.Roster) []roster.Member {
	return slices.DeleteFunc(trusted(members.Members()), func(m roster.Member) bool { return m.Draining })
}

// awaitFounders returns the first seats, once this box leads a ledger that is forming and has found two others. It returns nil if ctx ends.
func (v *Voter) awaitFounders(ctx context.Context) []catalog.Seat {
	isForming := func() bool { return v.Replica.Catalog.Summary().VoterSet.Forming }
	for v.Replica.Reorganised.Until(ctx, isForming) == nil {
		if seats := v.seekFounders(ctx); seats != nil {
			return seats
		}
		if !sleep.For(ctx, seekFoundersEvery) {
			break
		}
	}
	return nil
}

func (v *Voter) seekFounders(ctx context.Context) []catalog.Seat {
	self := v.Net.Self()
	summary := v.Replica.Catalog.Summary()
	others := slices.DeleteFunc(Eligible(v.Replica.Catalog.Roster()), func(m roster.Member) bool { return m.Box == self.Box })
	if !v.LeadsIn(summary.Mark.Term) || !CanForm(append(slices.Clone(others), self)) {
		return nil
	}
	others = roster.Pick(others, rand.Uint64(), foundersAsked)
	choose := func(statuses map[roster.Box]voterStatus) []roster.Member {
		following := slices.DeleteFunc(slices.Clone(others), func(m roster.Member) bool {
			s := statuses[m.Box]
			return s.Position < summary.VoterSet.Changed || summary.Mark.Disowns(s.End.Term)
		})
		return spreadOverSites(self, following)
	}
	var boxes []roster.Box
	for _, m := range others {
		boxes = append(boxes, m.Box)
	}
	statuses := v.askStatusesUntil(ctx, boxes, func(s map[roster.Box]voterStatus) bool { return CanForm(choose(s)) })
	founders := choose(statuses)
	if !CanForm(founders) {
		return nil
	}
	statuses[self.Box] = v.voterStatus()
	var seats []catalog.Seat
	for _, m := range founders {
		seats = append(seats, catalog.Seat{ID: statuses[m.Box].NextID, Box: m.Box})
	}
	return seats
}

// spreadOverSites picks up to MinVoters boxes, beginning with first, in as many sites as it can.
func spreadOverSites(first roster.Member, others []roster.Member) []roster.Member {
	spread := []roster.Member{first}
	var mates []roster.Member
	for _, m := range others {
		if slices.ContainsFunc(spread, func(picked roster.Member) bool { return picked.Site == m.Site }) {
			mates = append(mates, m)
		} else {
			spread = append(spread, m)
		}
	}
	spread = append(spread, mates...)
	return spread[:min(len(spread), MinVoters)]
}

// form commits the first seats. This box has stopped Raft, and nobody else had a seat, so the replica's is the only history.
func (v *Voter) form(seats []catalog.Seat) error {
	summary := v.Replica.Catalog.Summary()
	for _, seat := range seats {
		if _, enrolled := v.Replica.Catalog.Roster().Lookup(seat.Box); !enrolled || !summary.VoterSet.Forming {
			return nil // it takes its old seat again, and looks for others
		}
	}
	term := summary.Mark.Term + 1
	if summary.Origin == 0 {
		term = chain.FirstTerm(chain.Mark{})
	}
	v.Log.Info("seating three voters", "seats", seats)
	command := wire.Encode(catalog.Command{Op: catalog.OpForm, Seats: seats})
	return v.Replica.Commit([]chain.Entry{{Position: summary.Mark.Position + 1, Term: term, Command: command}})
}

// standFirst has the box that chose the first seats ask for their votes as soon as they sit, which saves waiting out an election.
func (v *Voter) standFirst(ctx context.Context) {
	for began := time.Now(); time.Since(began) < electionTicks*tickEvery && sleep.For(ctx, reviewSeatsSoon); {
		voterSet := v.Replica.Catalog.Summary().VoterSet
		if !voterSet.Unled || voterSet.Leader != v.Net.Self().Box {
			return
		}
		if n := v.node.Load(); n != nil {
			n.do(ctx, func() {
				if status := n.raft.BasicStatus(); status.Lead == raft.None && status.RaftState != raft.StateCandidate {
					_ = n.raft.Campaign()
				}
			})
		}
	}
}
