package voting

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// A silent leader is replaced after 1.25 to 2.5 s: fifteen of the longest round trips, at least.
	// Voters hear from it twice for each lease renewal, since each probe is a heartbeat too, and falls between two of Raft's.
	tickEvery      = replica.RenewEvery / heartbeatTicks
	heartbeatTicks = 4
	electionTicks  = 5

	// These bound one of Raft's messages, and what the leader has on its way to one voter.
	messageBytes     = 128 << 10
	messagesInFlight = 128
	bytesInFlight    = 2 << 20
	uncommittedBytes = 16 << 20 // beyond this, proposals are refused

	// inboxMessages bounds the messages that wait for Raft, and those that wait for the disk.
	inboxMessages = 256

	// stuckAfter is how long a seat goes without a leader before it looks for a cause in itself: more than an election.
	stuckAfter = 3 * time.Second
)

// A node is a seat at work. Only the goroutine in run touches raft, and the fields below it.
type node struct {
	voter *Voter
	disk  *seatDisk
	made  time.Time

	leader     atomic.Uint64
	leadTerm   atomic.Uint64                           // zero unless it leads
	applied    atomic.Pointer[raftpb.SnapshotMetadata] // a point that both Raft and the replica have passed
	lastDate   atomic.Pointer[dateReading]             // the last that it proposed, as a leader
	saving     diskWork                                // the seat's file, on the disk's goroutine
	applying   diskWork                                // the replica, on the applier's
	heldStill  atomic.Bool                             // see waitOutStall
	ledSlowly  atomic.Pointer[slowSpell]               // the last for which it gave up the lead
	inbox      chan inboundMessage
	proposals  chan *proposal
	tasks      chan func()
	writes     chan raftpb.Message   // to the disk's goroutine, one batch at a time
	applies    chan []raftpb.Message // to the applier, all that has gathered
	elected    chan struct{}         // wakes dateTerms
	slowSpells chan slowSpell        // wakes seekFasterLeader
	done       chan struct{}

	raft        *raft.RawNode
	unsaved     []raftpb.Message // waiting for writes to have room
	committing  commitQueue
	boxes       map[uint64]roster.Box
	heard       map[uint64]time.Time
	ledAt       time.Time // when it last heard from a leader
	links       linkWatch
	clock       electionClock
	candidacy   candidacy
	vacancy     vacancy
	leaderState *leaderState // nil unless it leads
}

type inboundMessage struct {
	from    roster.Box // empty if it is from this box's own disk
	message raftpb.Message
}

func newNode(v *Voter, disk *seatDisk) (*node, error) {
	rn, err := raft.NewRawNode(&raft.Config{
		ID:                        disk.id,
		Storage:                   disk,
		Applied:                   disk.base().Index,
		Logger:                    raftLogger{v.Log},
		HeartbeatTick:             heartbeatTicks,
		ElectionTick:              electionTicks,
		PreVote:                   true,
		CheckQuorum:               true,
		MaxSizePerMsg:             messageBytes,
		MaxCommittedSizePerReady:  bytesInFlight,
		MaxInflightMsgs:           messagesInFlight,
		MaxInflightBytes:          bytesInFlight,
		MaxUncommittedEntriesSize: uncommittedBytes,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		// A slow fsync must not stop the heartbeats, and the leader's own should overlap the round trip.
		AsyncStorageWrites: true,
	})
	if err != nil {
		return nil, fmt.Errorf("start Raft in seat %d: %w", disk.id, err)
	}
	n := &node{
		made:       time.Now(),
		voter:      v,
		disk:       disk,
		raft:       rn,
		ledAt:      time.Now(),
		inbox:      make(chan inboundMessage, inboxMessages),
		proposals:  make(chan *proposal, batchProposals),
		tasks:      make(chan func()),
		writes:     make(chan raftpb.Message, inboxMessages),
		applies:    make(chan []raftpb.Message),
		elected:    make(chan struct{}, 1),
		slowSpells: make(chan slowSpell, 1),
		done:       make(chan struct{}),
		links:      newLinkWatch(),
		boxes:      map[uint64]roster.Box{},
		heard:      map[uint64]time.Time{},
	}
	return n, nil
}

// errOutdated means that following has brought a change of seats that Raft, with no leader, can't learn is
// committed. Until it does it may take itself for a learner, and not stand though it has the best log.
// Or it means that following has gone beyond the seat's log, or a leader has been shown a head that is. In each case Raft starts again, as a follower.
var errOutdated = errors.New("more has been committed than Raft knows of")

func (n *node) run(ctx context.Context) error {
	ctx, stop := context.WithCancelCause(ctx)
	var wg sync.WaitGroup
	defer wg.Wait()
	defer n.leader.Store(raft.None) // first, since the wait is as long as the disk's
	defer stop(nil)
	defer close(n.done)
	wg.Go(func() { stop(n.write(ctx)) })
	wg.Go(func() { stop(n.apply(ctx)) })
	wg.Go(func() { n.reconfigurer(ctx) })
	wg.Go(func() { n.dateTerms(ctx) })
	wg.Go(func() { n.keepTime(ctx) })
	wg.Go(func() { n.watchLinks(ctx) })
	wg.Go(func() { n.appointStewards(ctx) })
	wg.Go(func() { n.seekFasterLeader(ctx) })

	if voters := n.disk.base().ConfState.Voters; len(voters) == 1 && voters[0] == n.disk.id {
		_ = n.raft.Campaign() // it would anyway, after a timeout
	}
	period := tickEvery
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	proposals := n.proposals
	var gathered <-chan time.Time
	for !n.voter.unseated(n.disk) {
		n.drain()
		var writes chan raftpb.Message
		var write raftpb.Message
		if len(n.unsaved) > 0 {
			writes = n.writes
			write = n.unsaved[0]
		}
		var applies chan []raftpb.Message
		if len(n.committing.waiting) > 0 {
			applies = n.applies
		}
		offered := proposals
		if n.leaderState != nil && (n.leaderState.dating == dateUnread || len(n.fasterHeirs()) > 0) {
			offered = nil
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-ticker.C:
			if next := n.nextTick(); next != period {
				period = next
				ticker.Reset(period)
			}
			n.waitOutStall(ctx)
			if err := n.tick(); err != nil {
				return err
			}
		case in := <-n.inbox:
			n.step(in)
			for range len(n.inbox) {
				n.step(<-n.inbox)
			}
		case writes <- write:
			n.unsaved = n.unsaved[1:]
		case applies <- n.committing.waiting:
			n.committing.waiting = nil
		case task := <-n.tasks:
			task()
		case p := <-offered:
			n.propose(p)
			proposals = nil
			gathered = time.After(n.gatherTime())
		case <-gathered:
			proposals = n.proposals
			gathered = nil
		}
	}
	return nil
}

// nextTick is uneven for a candidate. Raft draws from only five timeouts, so two whose ticks are in step would split every fifth vote.
func (n *node) nextTick() time.Duration {
	if n.raft.BasicStatus().RaftState != raft.StateCandidate {
		return tickEvery
	}
	return tickEvery*3/4 + rand.N(tickEvery/2)
}

func (n *node) tick() error {
	n.voter.sightTime()
	if err := n.heedEvidence(); err != nil {
		return err
	}
	n.refreshLinks()
	if !n.awaitsOwnDisk() && !n.awaitsSlowVotes() {
		if n.clock.advance(n.voter.Lateness()) {
			n.raft.Tick()
		}
		n.standInTurn()
	}
	switch leader := n.leader.Load(); {
	case n.leaderState != nil:
		n.ledAt = time.Now()
		n.leaderState.ticks++
		n.leaderTick()
		n.reviewLead()
	case leader != raft.None:
		n.ledAt = n.heard[leader]
		if time.Since(n.ledAt) > 2*electionTicks*(tickEvery+n.clock.excess) {
			_ = n.raft.ForgetLeader() // a learner never campaigns, so it would go on believing in a dead leader
		}
	case time.Since(n.ledAt) > stuckAfter && n.isOutdated():
		return errOutdated
	}
	return nil
}

// isOutdated reports whether the replica has a change of seats that Raft has yet to apply, or entries that its log lacks.
func (n *node) isOutdated() bool {
	summary := n.voter.Replica.Catalog.Summary()
	return uint64(summary.VoterSet.Changed) > n.raft.BasicStatus().Applied || !n.disk.end().mayHold(summary.Mark)
}

// do runs a task on the node's goroutine, and reports false if it could not.
func (n *node) do(ctx context.Context, task func()) bool {
	finished := make(chan struct{})
	run := func() {
		task()
		close(finished)
	}
	select {
	case n.tasks <- run:
		<-finished
		return true
	case <-n.done:
		return false
	case <-ctx.Done():
		return false
	}
}

// receive takes a message from a trusted box. It never waits.
func (n *node) receive(from roster.Box, body []byte) {
	var m raftpb.Message
	if m.Unmarshal(body) != nil {
		return
	}
	isForThisSeat := m.To == n.disk.id && !raft.IsLocalMsg(m.Type)
	if !isForThisSeat || !n.allows(m) {
		return
	}
	if m.Type == raftpb.MsgSnap {
		// It carries no data. The catalogue arrives by following, and the leader will offer again.
		r := n.voter.Replica
		if m.Snapshot == nil || m.Snapshot.Metadata.Index > uint64(r.Position()) {
			return
		}
	}
	select {
	case n.inbox <- inboundMessage{from, m}:
	default: // Raft sends again
	}
}

// allows keeps requests for votes, coming or going, to logs that reach any head that a box has shown, and the replica's.
func (n *node) allows(m raftpb.Message) bool {
	if m.Type == raftpb.MsgVote || m.Type == raftpb.MsgPreVote {
		end := logEnd{Term: m.LogTerm, Index: m.Index}
		shown := n.voter.ForkDetector.Evidence().Beyond // first, since it lapses as the replica moves on
		return end.mayHold(shown) && end.mayHold(n.voter.Replica.Catalog.Summary().Mark)
	}
	return true
}

func (n *node) step(in inboundMessage) {
	if in.from != "" {
		n.boxes[in.message.From] = in.from
		n.heard[in.message.From] = time.Now()
	}
	if in.message.Type == raftpb.MsgPreVote && n.awaitsOwnDisk() {
		return // the answer would leave with the vote that is being saved, and depose whoever that elects
	}
	if n.givesWay(in.message) {
		return
	}
	if in.message.Type == raftpb.MsgPreVote {
		n.refreshLinks()
		n.noticeVacancy() // or Raft would ignore it, for having heard from the leader so lately
	}
	n.noteLateVote(in.message)
	n.noteAnswer(in.message)
	n.committing.hear(in.message)
	_ = n.raft.Step(in.message) // it refuses only what it has no use for, such as a removed seat's answers
}

// boxOf is empty if the seat is unknown.
func (n *node) boxOf(id uint64) roster.Box {
	if box, known := n.boxes[id]; known {
		return box
	}
	seat, _ := n.voter.Replica.Catalog.Summary().VoterSet.Seat(id)
	return seat.Box
}

func (n *node) send(m raftpb.Message) {
	box := n.boxOf(m.To)
	if m.Type == raftpb.MsgSnap {
		n.raft.ReportSnapshot(m.To, raft.SnapshotFailure) // so it is offered again after each heartbeat, until taken
	}
	if m.Type == raftpb.MsgPreVoteResp && !m.Reject {
		n.noteYield(m.To)
	}
	if m.Type == raftpb.MsgHeartbeatResp {
		m.Commit = n.promptPosition()
	}
	if body, err := m.Marshal(); err == nil && box != "" && n.allows(m) {
		n.voter.Net.Send(box, peer.Message{Kind: peer.KindRaft, Class: peer.Urgent, Ahead: true, Body: body})
	}
}

// drain carries out everything that Raft has decided.
func (n *node) drain() {
	for n.raft.HasReady() {
		ready := n.raft.Ready()
		if ready.SoftState != nil {
			n.logElection(*ready.SoftState)
			n.leader.Store(ready.Lead)
			n.candidacy.note(*ready.SoftState)
		}
		n.trackLeadership()
		n.committing.snapshot = max(n.committing.snapshot, ready.Snapshot.Metadata.Index)
		for _, m := range ready.Messages {
			switch m.To {
			case raft.LocalAppendThread:
				n.unsaved = append(n.unsaved, m)
			case raft.LocalApplyThread:
				n.committing.add(m)
			default:
				n.send(m)
			}
		}
		if n.leaderState != nil {
			n.leaderState.place(ready.Entries)
			n.leaderState.noteReads(ready.ReadStates)
		}
	}
	if n.leaderState != nil {
		n.settle()
	}
}
