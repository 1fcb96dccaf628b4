package voting

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// When commits stay slow, the leader has each other voter rehearse: that voter times how soon a
// majority answer it, and adds their disks' time. The lead goes to one that is much faster. A rehearsal
// lacks the leader's load, so a voter that has lately been about as slow in office declines. Where
// the role itself is too much, it therefore goes round the voters once, and no more.

const (
	// Commits are slow once they have taken over slowCommit for slowFor more than they have not.
	// That is a far round trip and two syncs.
	slowCommit = 200 * time.Millisecond
	slowFor    = 5 * time.Second
	// longestSample is the most that one pause counts for, since it says little about those to come.
	longestSample = 2 * time.Second
	// The usual time is the median of the last commitsKept. It stands for commitMemory, if no commit follows.
	commitsKept  = 5
	commitMemory = 10 * time.Second
	// An heir must be fasterBy times as fast, and within fastCommit, in each of rehearsalRounds. Those
	// are a tick apart, so as to span a starved box's pauses.
	fasterBy        = 3
	fastCommit      = 500 * time.Millisecond
	rehearsalRounds = 8
	rehearsalTime   = 10 * time.Second
	// slowMoveTime is how long the leader then tries to hand over.
	slowMoveTime = 10 * time.Second
	// officeMemory is how long a voter that has given up the lead goes by the commits that it then had.
	officeMemory = 10 * time.Minute
	// An operator is told of commits that take over worryingCommit.
	worryingCommit = 2 * time.Second
)

// A commitPace is a leader's measure of its own commits.
type commitPace struct {
	// took has the times of the last commits, newest first. That one ended at ended.
	took  [commitsKept]time.Duration
	ended time.Time
	// slowness is the time for which commits have been slow, less that for which they have not.
	slowness time.Duration
	sampled  time.Time
	sought   time.Time // when an heir last was
	// faster are the voters that did well in the rehearsals that ended at rehearsed.
	faster    []roster.Box
	rehearsed time.Time
}

// A slowSpell is a leader's commits that have been slow.
type slowSpell struct {
	term uint64
	took time.Duration
	at   time.Time
}

func (p *commitPace) note(offered, now time.Time) {
	copy(p.took[1:], p.took[:])
	p.took[0] = now.Sub(offered)
	p.ended = now
}

func (p *commitPace) usual(now time.Time) time.Duration {
	if now.Sub(p.ended) >= commitMemory {
		return 0
	}
	sorted := p.took
	slices.Sort(sorted[:])
	return sorted[commitsKept/2]
}

// sample takes the time that a commit now takes, and reports whether to seek an heir. That is due
// again after another rehearsalTime, since one slow sync spoils a rehearsal.
func (p *commitPace) sample(now time.Time, took time.Duration) (isDue bool) {
	step := min(now.Sub(p.sampled), longestSample)
	p.sampled = now
	if took <= slowCommit {
		step = -step
	}
	p.slowness = min(max(p.slowness+step, 0), slowFor)
	if p.slowness < slowFor || now.Sub(p.sought) < rehearsalTime {
		return false
	}
	p.sought = now
	return true
}

// noteCommitTime runs at each of a leader's ticks, and wakes seekFasterLeader when that is due.
func (n *node) noteCommitTime() {
	lead := n.leaderState
	now := time.Now()
	took := lead.pace.usual(now)
	if len(lead.accepted) > 0 {
		took = max(took, now.Sub(lead.accepted[0].offered))
	}
	if lead.pace.sample(now, took) {
		select {
		case n.slowSpells <- slowSpell{term: lead.term, took: took, at: now}:
		default:
		}
	}
}

// seekFasterLeader holds rehearsals each time that this node's commits have stayed slow.
func (n *node) seekFasterLeader(ctx context.Context) {
	for {
		var spell slowSpell
		select {
		case spell = <-n.slowSpells:
		case <-ctx.Done():
			return
		}
		faster := n.voter.holdRehearsals(ctx, spell.took)
		if len(faster) == 0 && spell.took > worryingCommit {
			n.voter.Log.Warn("the ledger's commits are slow, and no other voter would do much better")
		}
		n.do(ctx, func() {
			if len(faster) > 0 && n.leadsIn(spell.term) {
				n.ledSlowly.Store(&spell)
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

// A rehearsal is the body of a KindLedgerRehearse.
type rehearsal struct {
	// Took is how long the leader's commits take. The build of format 6 gives none, and asks only from 2 s on.
	Took time.Duration `cbor:"1,keyasint,omitempty"`
}

// holdRehearsals lists the other voters that do well in one.
func (v *Voter) holdRehearsals(ctx context.Context, took time.Duration) (faster []roster.Box) {
	ctx, cancel := context.WithTimeout(ctx, rehearsalTime)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, box := range v.Replica.Catalog.Summary().VoterSet.Voters() {
		if box == v.Net.Self().Box {
			continue
		}
		asking.Go(func() {
			isFaster, _ := wire.Ask[bool](ctx, v.Net, box, peer.KindLedgerRehearse, peer.Urgent, rehearsal{Took: took})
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
func (v *Voter) rehearse(ctx context.Context, from roster.Member, r rehearsal) (bool, error) {
	if led, _ := v.Role(); !led || !from.Trusted {
		return false, object.Refuse(object.Forbidden, "only a voter rehearses, and only for a trusted box")
	}
	took := cmp.Or(r.Took, worryingCommit)
	if v.hasLedAsSlowly(took) {
		return false, nil
	}
	v.rehearseOnce(ctx) // which opens the connections
	for range rehearsalRounds {
		due := time.Now().Add(tickEvery)
		sleep.For(ctx, tickEvery)
		syncs, isMajority := v.rehearseOnce(ctx)
		if !isMajority || time.Since(due)+syncs > min(took/fasterBy, fastCommit) {
			return false, nil
		}
	}
	return true, nil
}

// hasLedAsSlowly reports whether this box has lately given up the lead over commits of at least half that time.
func (v *Voter) hasLedAsSlowly(took time.Duration) bool {
	n := v.node.Load()
	if n == nil {
		return false
	}
	spell := n.ledSlowly.Load()
	return spell != nil && time.Since(spell.at) < officeMemory && 2*spell.took >= took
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
