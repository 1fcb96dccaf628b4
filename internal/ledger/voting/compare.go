package voting

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// A logEnd is a log's last entry.
type logEnd struct {
	_           struct{} `cbor:",toarray"`
	Term, Index uint64
}

func endOf(m chain.Mark) logEnd { return logEnd{Term: m.Term, Index: uint64(m.Position)} }

// behind is Raft's order of logs, except that any log of a later epoch comes after all of an earlier one.
func (a logEnd) behind(b logEnd) bool {
	epoch := func(e logEnd) uint64 { return object.Epoch(object.Version(e.Index)) }
	return cmp.Or(cmp.Compare(epoch(a), epoch(b)), cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index)) < 0
}

// A voterStatus is what a trusted box says about its part in voting.
type voterStatus struct {
	// Seat is the seat on its disk, if any.
	Seat uint64 `cbor:"1,keyasint,omitempty"`
	// NextID is the ID under which it would take a new seat. No earlier run of the box has used it.
	NextID uint64 `cbor:"3,keyasint"`
	// Led means that it leads, or hears from a leader.
	Led  bool   `cbor:"4,keyasint,omitempty"`
	Term uint64 `cbor:"5,keyasint,omitempty"`
	// End is the end of its seat's log or of its replica, whichever is further on.
	End logEnd `cbor:"6,keyasint"`
	// Position is its replica's.
	Position object.Version `cbor:"7,keyasint,omitempty"`
	Clocks   reading        `cbor:"9,keyasint"`
	// Old means that it has started with less than it once had, and has not sat since. Short means that it has less still.
	Old   bool `cbor:"10,keyasint,omitempty"`
	Short bool `cbor:"11,keyasint,omitempty"`
	// Sighted is nil until it has sat.
	Sighted *sighting `cbor:"12,keyasint,omitempty"`
	// Syncs is how long its disk takes to save an entry and then to apply it.
	Syncs time.Duration `cbor:"13,keyasint,omitempty"`
	// Fresh means that it has a lease, and so is following the ledger.
	Fresh bool `cbor:"14,keyasint,omitempty"`
	// Uploads counts those that it has taken since it started.
	Uploads int64 `cbor:"16,keyasint,omitempty"`
}

// rejoinTerms are the terms on which a voter that may have an old disk can vote again.
type rejoinTerms struct {
	// term is the highest that anyone reported.
	term uint64
	// best is the best log that any voter reported, and lender has it.
	best   logEnd
	lender roster.Box
	// borrowed is that log after base, if it is better than the voter's own.
	base     raftpb.SnapshotMetadata
	borrowed []raftpb.Entry
	// halfLost means that every voter answered, and exactly half have lost their seats' files or are short. The rest are too
	// few to elect a leader who could catch them up, and yet every majority that committed anything included one.
	halfLost bool
	// mayStartBlank means that a voter which has no seat's file need not wait for a leader to catch it up.
	mayStartBlank bool
}

const (
	awaitingSeat       = "a leader to catch it up"
	awaitingMoreVoters = "more of the voters to answer, or an operator to vouch for its disk (see: tidewater vouch --help)"
)

// compare decides whether a voter that has just started may vote in its old seat, given the
// statuses of the boxes that answered, its own included. If not, it says what it is waiting for.
//
// Any one of the disks may be old, and nobody can tell which. Among a majority plus one,
// the others are still a majority, so one of them has every entry that was ever committed.
func compare(voterSet catalog.VoterSet, own chain.Mark, answers map[roster.Box]voterStatus) (c rejoinTerms, waitingFor string) {
	c.best = endOf(own)
	for _, a := range answers {
		switch {
		case a.Led:
			return c, awaitingSeat
		case a.Position > own.Position:
			return c, "entries that other boxes have" // they may change who the voters are
		}
		if term := max(a.Term, a.End.Term); !own.Disowns(term) { // to go on from another ledger's would be to take its lineage
			c.term = max(c.term, term)
		}
	}
	var voters, intact, old, lost int
	for _, seat := range voterSet.Seats {
		if seat.Learner {
			continue // its log may be the longest, and yet it can't stand for election
		}
		voters++
		a, answered := answers[seat.Box]
		switch {
		case !answered:
			continue
		case a.Seat != seat.ID || a.Short:
			lost++
			continue
		case a.Old:
			old++
		default:
			intact++
		}
		if c.best.behind(a.End) {
			c.best = a.End
			c.lender = seat.Box
		}
	}
	// A disk that is known to be old or lost can only be the one bad disk. With all heard, there is no more to learn.
	majority := voters/2 + 1
	heardEnough := intact+min(old+lost, 1) >= majority+1
	heardAll := intact+old+lost == voters
	if !heardEnough && !heardAll {
		return c, awaitingMoreVoters
	}
	c.halfLost = heardAll && intact+old == lost
	neverSat := heardAll && voterSet.Unled && c.best == endOf(own) // they were stopped just as their seats were made
	c.mayStartBlank = c.halfLost || neverSat
	return c, ""
}

// mayVoteThoughShort decides whether a voter may vote while it lacks entries that it once had. A log that is long enough
// proves nothing, since it may be a deposed leader's, with other entries. So the voter waits for the entries themselves,
// unless the others can't commit without it, and every majority included one of them, or it is the only voter.
func mayVoteThoughShort(voters int, own voterStatus, c rejoinTerms, reached object.Version) bool {
	if voters == 1 {
		return own.End.Index >= uint64(reached)
	}
	return c.halfLost && c.best.Index >= uint64(reached)
}
