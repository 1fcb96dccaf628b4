package voting

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Raft learns that a leader is gone from its silence, and draws lots for who stands, so votes can split. But a process that
// has ended breaks its connections. Its followers then stand at once, and in the order of their seats, a tick apart.
// Each only asks whether it would be elected, so a voter that is wrong about the leader deposes nobody.

// yieldTime is how long a seat leaves a rival that it would vote for to ask for the vote.
const yieldTime = 2 * tickEvery

// A vacancy is what a seat knows of the loss of its leader.
type vacancy struct {
	// of is the last leader that it knew, in ofTerm.
	of     uint64
	ofTerm uint64
	// ticks counts those since it noticed.
	ticks int
	// yielded is when it last told a rival that it would vote for it.
	yielded time.Time
	// In givenWayTerm it gave way to a rival, until givenWayUntil.
	givenWayTerm  uint64
	givenWayUntil time.Time
	// since is when it lost its leader. It is zero while it has one.
	since time.Time
}

// noticeVacancy reports whether the seat that this one counts on has gone: its leader, or the candidate that it has since voted for.
func (n *node) noticeVacancy() bool {
	status := n.raft.BasicStatus()
	if status.Lead != raft.None {
		n.vacancy.of = status.Lead
		n.vacancy.ofTerm = status.Term
	}
	awaited := n.vacancy.of
	if status.Term != n.vacancy.ofTerm {
		awaited = status.Vote
	}
	if !n.hasEnded(awaited) {
		return false
	}
	_ = n.raft.ForgetLeader() // which only a follower heeds
	return true
}

// hasEnded reports whether the connection to a seat's box has broken, and can't be made again.
func (n *node) hasEnded(seat uint64) bool {
	box := n.boxOf(seat)
	if seat == n.disk.id || box == "" {
		return false
	}
	link := n.links.latest[box]
	return link.Suspect && !link.Warm
}

// standInTurn runs at each tick. Every seat has one turn, and after that Raft's own timers take over.
func (n *node) standInTurn() {
	if !n.noticeVacancy() {
		n.vacancy.ticks = 0
		return
	}
	if time.Since(n.vacancy.yielded) < yieldTime {
		return
	}
	if n.vacancy.ticks == n.seatsAhead() {
		_ = n.raft.Campaign()
	}
	n.vacancy.ticks++
}

// noteYield follows this seat's word to a rival that it would vote for it. If answers take seconds, every seat asks
// before it hears that another has, and the vote splits. So it gives way to a rival whose seat comes first, once in a term.
func (n *node) noteYield(rival uint64) {
	n.vacancy.yielded = time.Now()
	if term := n.raft.BasicStatus().Term; rival < n.disk.id && term != n.vacancy.givenWayTerm {
		n.vacancy.givenWayTerm = term
		n.vacancy.givenWayUntil = time.Now().Add(2 * max(n.voter.Lateness(), n.links.latest[n.boxOf(rival)].Service))
	}
}

// givesWay reports whether to disregard a message that would have this seat stand.
func (n *node) givesWay(m raftpb.Message) bool {
	return m.Type == raftpb.MsgPreVoteResp && !m.Reject && time.Now().Before(n.vacancy.givenWayUntil)
}

// seatsAhead counts the living voters whose turn comes before this one's.
func (n *node) seatsAhead() int {
	ahead := 0
	for _, seat := range n.voter.Replica.Catalog.Summary().VoterSet.Seats {
		if seat.ID < n.disk.id && !seat.Learner && !n.hasEnded(seat.ID) {
			ahead++
		}
	}
	return ahead
}

// logElection tells the operator of each change of leader, and how long there was none. Call it before n.leader changes.
func (n *node) logElection(state raft.SoftState) {
	log := n.voter.Log.With("term", n.raft.BasicStatus().Term)
	was := n.leader.Load()
	switch {
	case state.Lead == raft.None && was != raft.None:
		n.vacancy.since = time.Now()
		log.Info("the ledger has no leader", "was", n.boxOf(was))
	case state.Lead != was:
		var without time.Duration
		if !n.vacancy.since.IsZero() {
			without = time.Since(n.vacancy.since).Round(time.Millisecond)
		}
		n.vacancy.since = time.Time{}
		log.Info("the ledger has a leader", "leader", n.boxOf(state.Lead), "after", without)
	}
	if state.RaftState == raft.StateCandidate {
		log.Info("standing for election")
	}
}
