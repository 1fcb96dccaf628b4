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
	"harborline.example/tidewater/internal/transport/peer"
)

// The lead is a role like any other: a box that is slow, or is stopping, gives it to one that is not. See journal/handing-over.md.

const (
	// A leader hands over no sooner than leastInOffice, by when the orders that the last one held have reached it.
	// Otherwise voters that all want to leave would pass the lead round for ever.
	leastInOffice = time.Second
	// handoverEvery spaces the attempts. Raft takes no proposal during one, and gives it up after an election's time.
	handoverEvery = 2 * electionTicks * tickEvery
	// handoverTime is how long a box that is stopping waits for another to lead.
	handoverTime = leastInOffice + handoverEvery
	// An heir has been heard within heirSilence, in which it should have answered twice.
	heirSilence = 3 * replica.RenewEvery / 2
	// A voter that was too slow to lead finds no fault with its heirs for forbearance. If they are slow too, the load goes with the lead.
	forbearance = 2 * time.Minute
	// A tick behind the others' disks counts for lagPerTick prompt ones. From slowDiskLag, which takes a second, a leader's disk is the slow one.
	lagPerTick  = 8
	slowDiskLag = 4 * lagPerTick
)

// A followerReport goes with each answer to a heartbeat, in two fields that Raft doesn't use there.
type followerReport struct {
	findsLeaderSlow bool
	// remoteness is the sum of its round trips to the other voters.
	remoteness time.Duration
}

func (n *node) addReport(answer *raftpb.Message) {
	var remoteness time.Duration
	for _, box := range n.voter.Replica.Catalog.Summary().VoterSet.Voters() {
		member, _ := n.voter.Replica.Catalog.Roster().Lookup(box)
		rtt, isMeasured := n.voter.Net.RTT(member.Site)
		if !isMeasured && box != n.voter.Net.Self().Box {
			rtt = peer.UnmeasuredRTT
		}
		remoteness += rtt
	}
	answer.Reject = n.links.latest[n.boxOf(answer.To)].Slow && !n.voter.wasLatelyUnfit()
	answer.RejectHint = uint64(remoteness)
}

func (v *Voter) wasLatelyUnfit() bool {
	found := v.foundUnfit.Load()
	return found != nil && time.Since(*found) < forbearance
}

func (n *node) noteReport(m raftpb.Message) {
	if m.Type == raftpb.MsgHeartbeatResp && n.leaderState != nil {
		n.leaderState.reports[m.From] = followerReport{findsLeaderSlow: m.Reject, remoteness: time.Duration(m.RejectHint)}
	}
}

// noteDiskLag runs at each of a leader's ticks. Every confirmation waits for its disk, so one that is slow alone must not lead.
func (n *node) noteDiskLag() {
	lead := n.leaderState
	if n.isOutpaced() && n.awaitsDisk() {
		lead.diskLag = min(lead.diskLag+lagPerTick, 2*slowDiskLag)
	} else {
		lead.diskLag = max(lead.diskLag-1, 0)
	}
}

func (n *node) awaitsDisk() bool {
	return n.saving.hasTaken(tickEvery) || n.applying.hasTaken(tickEvery)
}

// isUnfitToLead goes by this box's own word, or by that of most of the other voters. One of them alone may be the slow one.
func (n *node) isUnfitToLead() bool {
	others := 0
	complaints := 0
	for _, seat := range n.voter.Replica.Catalog.Summary().VoterSet.Seats {
		if seat.Learner || seat.ID == n.disk.id {
			continue
		}
		others++
		if n.leaderState.reports[seat.ID].findsLeaderSlow {
			complaints++
		}
	}
	hasSlowDisk := n.leaderState.diskLag >= slowDiskLag && !n.awaitsDisk() // one that has hung is for waitOutStall
	return 2*complaints > others || hasSlowDisk || n.links.latest[n.voter.Net.Self().Box].Slow
}

// fitHeirs lists the voters that could lead at once, and would do it well.
func (n *node) fitHeirs() []catalog.Seat {
	matched := n.matched()
	committed := n.raft.BasicStatus().Commit
	var heirs []catalog.Seat
	for _, seat := range n.voter.Replica.Catalog.Summary().VoterSet.Seats {
		isReady := !seat.Learner && time.Since(n.heard[seat.ID]) < heirSilence && matched[seat.ID]+nearlyCaughtUp >= committed
		member, _ := n.voter.Replica.Catalog.Roster().Lookup(seat.Box) // its site-mates don't find a metered box slow
		if seat.ID != n.disk.id && isReady && !member.Metered && !n.links.latest[seat.Box].Unfit() {
			heirs = append(heirs, seat)
		}
	}
	return heirs
}

// handOver gives the lead to the most central of some voters. If that fails it tries the next, since the first may have died a moment ago.
func (n *node) handOver(heirs []catalog.Seat, why string) {
	lead := n.leaderState
	if lead == nil || len(heirs) == 0 || time.Since(lead.began) < leastInOffice || time.Since(lead.handedOver) < handoverEvery {
		return
	}
	slices.SortStableFunc(heirs, func(a, b catalog.Seat) int {
		return cmp.Compare(lead.reports[a.ID].remoteness, lead.reports[b.ID].remoteness)
	})
	heir := heirs[lead.handovers%len(heirs)]
	lead.handovers++
	n.voter.Log.Info("handing over the lead", "to", heir.Box, "because", why)
	lead.handedOver = time.Now()
	n.raft.TransferLeader(heir.ID)
}

// AwaitHandover is for a box that stands aside because it is stopping. It returns once its going would cause no election:
// at once if it only follows, or if nobody could take its place.
func (v *Voter) AwaitHandover(ctx context.Context) {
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
