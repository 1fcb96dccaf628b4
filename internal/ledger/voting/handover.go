package voting

import (
	"cmp"
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/sys/sleep"
)

// A leader hands over only when that cures something: it is stopping or is to lose its seat, its
// disk alone is slow, or its commits are (see slowcommits.go). What other boxes think of it counts
// for nothing, since the load that makes it late would go with the lead. See
// journal/handing-over.md.

const (
	// A leader hands over no sooner than leastInOffice, by when the orders that the last one held
	// have reached it. Otherwise voters that all want to leave would pass the lead round for ever.
	leastInOffice = time.Second
	// handoverEvery spaces the attempts. Raft takes no proposal during one, and gives it up after
	// an election's time.
	handoverEvery = 2 * electionTicks * tickEvery
	// handoverTime is how long a box that is stopping waits for another to lead.
	handoverTime = leastInOffice + handoverEvery
	// An heir has been heard within heirSilence, in which it should have answered twice.
	heirSilence = 3 * replica.RenewEvery / 2
	// A tick behind the others' disks counts for lagPerTick prompt ones. From slowDiskLag, which
	// takes a second, a leader's disk is the slow one.
	lagPerTick  = 8
	slowDiskLag = 4 * lagPerTick
	// waitsPerSync is how often one write to the disk may wait for the processor as well.
	waitsPerSync = 8
	// A follower's answer time loses one part in answerRecovery at each answer, which is half in
	// about 10 s. A box that runs in snatches is often prompt by chance.
	answerRecovery = 16
)

// noteAnswer times a follower's answer to a probe, whose token says when it was asked.
func (n *node) noteAnswer(m raftpb.Message) {
	lead := n.leaderState
	if lead == nil || m.Type != raftpb.MsgHeartbeatResp {
		return
	}
	asked, isOfThisTerm := lead.askedAt(m.Context)
	if isOfThisTerm {
		was := lead.answerTimes[m.From]
		lead.answerTimes[m.From] = max(was-was/answerRecovery, time.Since(asked))
	}
}

// noteDiskLag runs at each of a leader's ticks. Every confirmation waits for the leader's disk, so
// one that is slow alone must not lead.
func (n *node) noteDiskLag() {
	lead := n.leaderState
	if n.isOutpaced() && n.awaitsDisk() {
		lead.diskLag = min(lead.diskLag+lagPerTick, 2*slowDiskLag)
	} else {
		lead.diskLag = max(lead.diskLag-1, 0)
	}
}

// awaitsDisk reports whether a write has taken a tick more than this box's lateness explains.
func (n *node) awaitsDisk() bool {
	usual := tickEvery + waitsPerSync*n.voter.Lateness()
	return n.saving.hasTaken(usual) || n.applying.hasTaken(usual)
}

// reviewLead runs at each of a leader's ticks, and hands over if there is cause.
func (n *node) reviewLead() {
	n.noteDiskLag()
	n.noteCommitTime()
	switch {
	case n.voter.isStopping.Load():
		n.handOver(n.fitHeirs(), "this box is stopping")
	case n.leaderState.diskLag >= slowDiskLag && !n.awaitsDisk(): // a hung one is for waitOutStall
		hasSlowDiskToo := func(seat catalog.Seat) bool { return n.committing.others[seat.ID] == 0 }
		n.handOver(slices.DeleteFunc(n.fitHeirs(), hasSlowDiskToo), "this box's disk is slow")
	default:
		n.handOver(n.fasterHeirs(), "its commits are slow, and that box's would not be")
	}
}

// fitHeirs lists the voters that could lead at once.
func (n *node) fitHeirs() []catalog.Seat {
	matched := n.matched()
	committed := n.raft.BasicStatus().Commit
	var heirs []catalog.Seat
	for _, seat := range n.voter.Replica.Catalog.Summary().VoterSet.Seats {
		isHeard := time.Since(n.heard[seat.ID]) < heirSilence
		isReady := !seat.Learner && isHeard && matched[seat.ID]+nearlyCaughtUp >= committed
		member, _ := n.voter.Replica.Catalog.Roster().Lookup(seat.Box)
		if seat.ID != n.disk.id && isReady && !member.Metered && !n.links.latest[seat.Box].Unfit() {
			heirs = append(heirs, seat)
		}
	}
	return heirs
}

// handOver gives the lead to whichever of some voters has been answering soonest. If that fails it
// tries the next, since the first may have died a moment ago.
func (n *node) handOver(heirs []catalog.Seat, why string) {
	lead := n.leaderState
	if lead == nil || len(heirs) == 0 {
		return
	}
	if time.Since(lead.began) < leastInOffice || time.Since(lead.handedOver) < handoverEvery {
		return
	}
	answerTime := func(seat catalog.Seat) time.Duration {
		return cmp.Or(lead.answerTimes[seat.ID], time.Hour)
	}
	slices.SortStableFunc(heirs, func(a, b catalog.Seat) int {
		return cmp.Compare(answerTime(a), answerTime(b))
	})
	heir := heirs[lead.handovers%len(heirs)]
	lead.handovers++
	n.voter.Log.Info("handing over the lead", "to", heir.Box, "because", why)
	lead.handedOver = time.Now()
	n.raft.TransferLeader(heir.ID)
}

// AwaitHandover tells a voter that its box is stopping. It returns once the box's going would cause
// no election: at once if it only follows, or if nobody could take its place.
func (v *Voter) AwaitHandover(ctx context.Context) {
	v.isStopping.Store(true)
	ctx, cancel := context.WithTimeout(ctx, handoverTime)
	defer cancel()
	n := v.node.Load()
	for n != nil && v.Replica.Catalog.Summary().VoterSet.Leader == v.Net.Self().Box {
		hasHope := false
		n.do(ctx, func() {
			n.refreshLinks()
			justLed := n.vacancy.since.IsZero() || time.Since(n.vacancy.since) < handoverEvery
			hasHope = n.leaderState == nil && justLed || n.leaderState != nil && len(n.fitHeirs()) > 0
		})
		if !hasHope || !sleep.For(ctx, reviewSeatsSoon) {
			return
		}
	}
}
