package voting

import (
	"context"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// When commits have long been slow, the leader has each other voter rehearse: that voter times how
// soon a majority answer it, and adds their disks' time. The lead goes to one that is much faster,
// and then stays there for a while, since a rehearsal lacks the leader's load.

const (
	// Commits are slow once they have taken over slowCommit for slowFor more than they have not.
	slowCommit = 2 * time.Second
	slowFor    = 30 * time.Second
	// commitMemory is how long the last commit's time stands for the present, if none follows it.
	commitMemory = 10 * time.Second
	// An heir must keep within fastCommit in each of rehearsalRounds. Those are a tick apart, so as
	// to span a starved box's pauses.
	fastCommit      = slowCommit / 4
	rehearsalRounds = 8
	rehearsalTime   = 10 * time.Second
	// slowMoveTime is how long the leader then tries to hand over.
	slowMoveTime = 10 * time.Second
	// slowMoveEvery is the least time between two moves for slow commits or for uploads, in the whole
	// network.
	slowMoveEvery = 10 * time.Minute
)

// A commitPace is a leader's measure of its own commits.
type commitPace struct {
	// took is the time of the last commit, which ended at ended.
	took  time.Duration
	ended time.Time
	// slowness is the time for which commits have been slow, less that for which they have not.
	slowness time.Duration
	sampled  time.Time
	// faster are the voters that did well in the rehearsals that ended at rehearsed.
	faster    []roster.Box
	rehearsed time.Time
}

// sample takes how long the oldest open proposal has waited, and reports whether commits have been
// slow for long enough to seek an heir. That is due again after another rehearsalTime of them, since
// one slow sync spoils a rehearsal.
func (p *commitPace) sample(now time.Time, waited time.Duration) (isDue bool) {
	step := min(now.Sub(p.sampled), slowCommit) // one pause says little about those to come
	p.sampled = now
	wasSlow := p.took > slowCommit && now.Sub(p.ended) < commitMemory
	if waited <= slowCommit && !wasSlow {
		step = -step
	}
	p.slowness = max(p.slowness+step, 0)
	if p.slowness < slowFor {
		return false
	}
	p.slowness = slowFor - rehearsalTime
	return true
}

// noteCommitTime runs at each of a leader's ticks, and wakes seekFasterLeader when that is due.
func (n *node) noteCommitTime() {
	lead := n.leaderState
	var waited time.Duration
	if len(lead.accepted) > 0 {
		waited = time.Since(lead.accepted[0].offered)
	}
	if lead.pace.sample(time.Now(), waited) && n.voter.slowMoveBar() == 0 {
		select {
		case n.slowTerms <- lead.term:
		default:
		}
	}
}

// slowMoveBar is how long it will be until the lead may move for slow commits again.
func (v *Voter) slowMoveBar() time.Duration {
	if until := v.slowMoveBarred.Load(); until != nil {
		return max(time.Until(*until), 0)
	}
	return 0
}

// carriesSlowMoveBar reports whether a message has its sender's slowMoveBar, in RejectHint, which
// Raft doesn't use there. So every voter knows it, and one that restarts learns it again.
func carriesSlowMoveBar(m raftpb.Message) bool {
	return m.Type == raftpb.MsgHeartbeat || m.Type == raftpb.MsgTimeoutNow
}

func (v *Voter) hearSlowMoveBar(m raftpb.Message) {
	bar := min(time.Duration(m.RejectHint), slowMoveEvery)
	if carriesSlowMoveBar(m) && bar > v.slowMoveBar() {
		v.slowMoveBarred.Store(new(time.Now().Add(bar)))
	}
}

// seekFasterLeader holds rehearsals each time that this node's commits have long been slow.
func (n *node) seekFasterLeader(ctx context.Context) {
	for {
		var term uint64
		select {
		case term = <-n.slowTerms:
		case <-ctx.Done():
			return
		}
		faster := n.voter.holdRehearsals(ctx)
		if len(faster) == 0 {
			n.voter.Log.Warn("the ledger's commits are slow, and no other voter would do much better")
			continue
		}
		n.do(ctx, func() {
			if n.leadsIn(term) {
				n.voter.slowMoveBarred.Store(new(time.Now().Add(slowMoveEvery)))
				n.leaderState.pace.faster = faster
				n.leaderState.pace.rehearsed = time.Now()
			}
		})
	}
}

// fasterHeirs lists the fit voters that have just rehearsed well. While there are any the leader
// takes no proposal, or they might never catch up with its log, as a hand-over requires.
func (n *node) fasterHeirs() []catalog.Seat {
	pace := n.leaderState.pace
	if time.Since(pace.rehearsed) > slowMoveTime {
		return nil
	}
	return slices.DeleteFunc(n.fitHeirs(), func(seat catalog.Seat) bool {
		return !slices.Contains(pace.faster, seat.Box)
	})
}

// holdRehearsals lists the other voters that do well in one.
func (v *Voter) holdRehearsals(ctx context.Context) (faster []roster.Box) {
	ctx, cancel := context.WithTimeout(ctx, rehearsalTime)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, box := range v.Replica.Catalog.Summary().VoterSet.Voters() {
		if box == v.Net.Self().Box {
			continue
		}
		asking.Go(func() {
			isFaster, _ := wire.Ask[bool](ctx, v.Net, box, peer.KindLedgerRehearse, peer.Urgent, struct{}{})
			if isFaster {
				mu.Lock()
				defer mu.Unlock()
				faster = append(faster, box)
			}
		})
	}
	asking.Wait()
	return faster
}

// rehearse answers KindLedgerRehearse with whether commits would be fast if this box led.
func (v *Voter) rehearse(ctx context.Context, from roster.Member, _ struct{}) (bool, error) {
	if led, _ := v.Role(); !led || !from.Trusted {
		return false, object.Refuse(object.Forbidden, "only a voter rehearses, and only for a trusted box")
	}
	v.rehearseOnce(ctx) // which opens the connections
	for range rehearsalRounds {
		due := time.Now().Add(tickEvery)
		sleep.For(ctx, tickEvery)
		syncs, isMajority := v.rehearseOnce(ctx)
		if !isMajority || time.Since(due)+syncs > fastCommit {
			return false, nil
		}
	}
	return true, nil
}

// rehearseOnce returns once this voter and enough others to make a majority have answered, all with
// disks that are fast enough. It gives the slowest of those disks' times.
func (v *Voter) rehearseOnce(ctx context.Context) (syncs time.Duration, isMajority bool) {
	voters := v.Replica.Catalog.Summary().VoterSet.Voters()
	v.askStatusesUntil(ctx, voters, func(answers map[roster.Box]voterStatus) bool {
		if isMajority {
			return true
		}
		var prompt []roster.Box
		for box, s := range answers {
			if s.Led && s.Syncs < fastCommit {
				prompt = append(prompt, box)
				syncs = max(syncs, s.Syncs)
			}
		}
		isMajority = len(prompt) > len(voters)/2 && slices.Contains(prompt, v.Net.Self().Box)
		return isMajority
	})
	return syncs, isMajority
}
