package voting

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// After a batch of proposals, the next gathers for one part in batchesPerCommit of the last
	// commit's time, within these bounds. That caps the voters' messages and syncs at any load, and
	// leaves them fewer when they are late.
	batchesPerCommit = 3
	leastGatherTime  = 4 * time.Millisecond
	mostGatherTime   = 100 * time.Millisecond
	batchProposals   = 1024
)

// A leaderState is what a node keeps only while it leads, for one term.
type leaderState struct {
	term     uint64
	began    time.Time
	ticks    int            // since the election
	reseated object.Version // the voter set that the last change of seats was proposed to
	probes   []probe        // oldest first
	unplaced []*proposal    // appended, at indexes not yet known
	accepted []*proposal    // in the log's order
	dating   dating
	pace     commitPace
	// answerTimes has the longest that each seat has lately taken to answer a probe.
	answerTimes map[uint64]time.Duration
	// diskLag rises at each tick that finds it waiting for its disk while most voters are ahead, and falls at any other.
	diskLag int
	// handovers counts its attempts to hand over, the last of them at handedOver.
	handovers  int
	handedOver time.Time
}

// A probe asks a majority to confirm that this node still leads, which is where all freshness comes from.
type probe struct {
	asked time.Time
	index uint64 // what was committed by then; zero until confirmed
}

type proposal struct {
	command []byte
	term    uint64 // unless zero, the only one in which it may be appended
	index   uint64
	offered time.Time
	outcome chan Receipt // closed without a receipt if its fate is unknown
}

// A Receipt says that a command is committed at or before Position, and that the leader has synced a signed head there.
type Receipt struct {
	Position object.Version `cbor:"1,keyasint"`
	// Leader and Term are the giver's. They are not sent. Number 2 was the seats that had the entry.
	Leader roster.Box `cbor:"-"`
	Term   uint64     `cbor:"-"`
}

// Propose puts a command in the log, if this box leads. After an error it may still be committed.
func (v *Voter) Propose(ctx context.Context, c catalog.Command) (Receipt, error) {
	return v.ProposeAfter(ctx, Receipt{}, c)
}

// ProposeAfter is Propose, unless another box may have led since this one gave a receipt.
func (v *Voter) ProposeAfter(ctx context.Context, earlier Receipt, c catalog.Command) (Receipt, error) {
	notLeading := object.Refuse(object.NotNow, "%s does not lead the ledger", v.Net.Self().Box)
	n := v.node.Load()
	if n == nil {
		return Receipt{}, notLeading
	}
	p := &proposal{command: c.Entry(v.Replica.Catalog.Summary().Format), term: earlier.Term, outcome: make(chan Receipt, 1)}
	p.offered = time.Now()
	queue := n.proposals
	if c.Op == catalog.OpRemove || c.Op == catalog.OpRevoke {
		defer v.leavers.add(c.Member.Box, c.Op)()
		if !n.proposeOnceUnseated(ctx, c.Member.Box, p) {
			return Receipt{}, notLeading
		}
		queue = nil
	}
	for ; ; queue = nil {
		select {
		case queue <- p:
		case receipt, ok := <-p.outcome:
			if !ok {
				return receipt, notLeading
			}
			return receipt, nil
		case <-n.done:
			return Receipt{}, notLeading
		case <-ctx.Done():
			return Receipt{}, ctx.Err()
		}
	}
}

func (n *node) gatherTime() time.Duration {
	if n.leaderState == nil {
		return leastGatherTime
	}
	return min(max(n.leaderState.pace.took[0]/batchesPerCommit, leastGatherTime), mostGatherTime)
}

// propose appends one proposal and all that wait behind it.
func (n *node) propose(first *proposal) {
	batch := []*proposal{first}
	for range len(n.proposals) {
		batch = append(batch, <-n.proposals)
	}
	batch = slices.DeleteFunc(batch, func(p *proposal) bool {
		outdated := p.term != 0 && !n.leadsIn(p.term)
		if outdated {
			close(p.outcome)
		}
		return outdated
	})
	if len(batch) == 0 {
		return
	}
	entries := make([]raftpb.Entry, len(batch))
	for i, p := range batch {
		entries[i].Data = p.command
	}
	if n.leaderState == nil || n.raft.Step(raftpb.Message{Type: raftpb.MsgProp, From: n.disk.id, Entries: entries}) != nil {
		abandon(batch)
		return
	}
	n.leaderState.unplaced = batch
}

func abandon(proposals []*proposal) {
	for _, p := range proposals {
		close(p.outcome)
	}
}

// place learns where the last batch went. It was the last thing appended before these entries came out.
func (lead *leaderState) place(entries []raftpb.Entry) {
	if len(entries) < len(lead.unplaced) {
		return
	}
	for i, e := range entries[len(entries)-len(lead.unplaced):] {
		lead.unplaced[i].index = e.Index
	}
	lead.accepted = append(lead.accepted, lead.unplaced...)
	lead.unplaced = nil
}

// trackLeadership makes and drops the leaderState. It runs before anything of a later term
// is applied, so whatever is applied at a proposal's index is that proposal.
func (n *node) trackLeadership() {
	status := n.raft.BasicStatus()
	leading := status.RaftState == raft.StateLeader
	if lead := n.leaderState; lead != nil && (!leading || status.Term != lead.term) {
		abandon(lead.accepted)
		abandon(lead.unplaced)
		n.leaderState = nil
		n.leadTerm.Store(0)
	}
	if leading && n.leaderState == nil {
		n.leaderState = &leaderState{term: status.Term, began: time.Now(), answerTimes: map[uint64]time.Duration{}}
		n.leadTerm.Store(status.Term)
		n.voter.leads.Add(1)
		n.proposeOwn(catalog.Command{Op: catalog.OpLead, ID: catalog.NewRequestID(), Seat: catalog.Seat{ID: n.disk.id, Box: n.voter.Net.Self().Box}})
		n.leaderTick()
		select {
		case n.elected <- struct{}{}:
		default:
		}
	}
}

// leadsIn reports whether this node leads, and has since its election in a term.
func (n *node) leadsIn(term uint64) bool { return n.leaderState != nil && n.leaderState.term == term }

// LeadsIn is leadsIn for any goroutine.
func (v *Voter) LeadsIn(term uint64) bool {
	n := v.node.Load()
	return n != nil && term != 0 && n.leadTerm.Load() == term
}

// proposeOwn appends one of the leader's own commands. Raft refuses only when the log is stalled or this node is stepping down.
func (n *node) proposeOwn(c catalog.Command) { _ = n.raft.Propose(wire.Encode(c)) }

// leaderTick probes on election, halfway between Raft's heartbeats, and at every tick while the lease is unconfirmed.
// While Raft's clock is slow its heartbeats are few, so probes take their place too.
func (n *node) leaderTick() {
	ticks := n.leaderState.ticks
	betweenHeartbeats := ticks%heartbeatTicks == heartbeatTicks/2
	forHeartbeat := ticks%heartbeatTicks == 0 && n.clock.isSlow()
	if ticks == 0 || betweenHeartbeats || forHeartbeat || n.voter.Replica.Lease.AsOf().IsZero() {
		n.probe()
	}
}

// RenewLease has a majority confirm now that this box leads, if it does.
func (v *Voter) RenewLease(ctx context.Context) {
	if n := v.node.Load(); n != nil {
		n.do(ctx, func() {
			if n.leaderState != nil {
				n.probe()
			}
		})
	}
}

func (n *node) probe() {
	lead := n.leaderState
	now := time.Now()
	lead.probes = slices.DeleteFunc(lead.probes, func(p probe) bool { return now.Sub(p.asked) > replica.LeaseTime })
	lead.probes = append(lead.probes, probe{asked: now})
	n.raft.ReadIndex(lead.token(now))
}

func (lead *leaderState) token(asked time.Time) []byte {
	return binary.AppendVarint(binary.AppendUvarint(nil, lead.term), int64(asked.Sub(lead.began)))
}

// askedAt reads a token.
func (lead *leaderState) askedAt(token []byte) (asked time.Time, isOfThisTerm bool) {
	rest, isOfThisTerm := bytes.CutPrefix(token, binary.AppendUvarint(nil, lead.term))
	since, _ := binary.Varint(rest)
	return lead.began.Add(time.Duration(since)), isOfThisTerm
}

func (lead *leaderState) noteReads(states []raft.ReadState) {
	for _, s := range states {
		for i, p := range lead.probes {
			if slices.Equal(s.RequestCtx, lead.token(p.asked)) {
				lead.probes[i].index = s.Index
			}
		}
	}
}

// settle answers the probes and proposals whose entries have been applied.
func (n *node) settle() {
	lead := n.leaderState
	r := n.voter.Replica
	applied := n.raft.BasicStatus().Applied
	summary := r.Catalog.Summary()
	if lead.dating == dateProposed && summary.Dated && summary.Mark.Term == lead.term {
		lead.dating = dateSettled
	}
	isDated := lead.dating == dateSettled && !n.isOutOfDate(summary)
	lead.probes = slices.DeleteFunc(lead.probes, func(p probe) bool {
		confirmed := p.index != 0 && p.index <= applied && isDated
		if confirmed {
			r.Lease.Confirm(p.asked, p.asked)
		}
		return confirmed
	})
	if len(lead.accepted) > 0 && lead.accepted[0].index <= applied {
		lead.pace.note(lead.accepted[0].offered, time.Now())
	}
	for len(lead.accepted) > 0 && lead.accepted[0].index <= applied {
		p := lead.accepted[0]
		p.outcome <- Receipt{Position: object.Version(p.index), Term: lead.term}
		lead.accepted = lead.accepted[1:]
	}
}

// matched is how far each seat has fsynced the leader's log.
func (n *node) matched() map[uint64]uint64 {
	matched := map[uint64]uint64{}
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) { matched[id] = p.Match })
	return matched
}
