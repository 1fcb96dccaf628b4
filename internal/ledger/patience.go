package ledger

import (
	"context"
	"time"

	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// writeTime is what a write is given while the ledger shows signs of life.
	writeTime = 20 * time.Second
	// vacancyTime is how long voters that are in reach are given to elect a leader. It has room for restarts and for several split votes.
	vacancyTime = 12 * time.Second
	// With too few of them in reach, a write waits electionTime, or only leaderlessTime if the lease has run out already.
	electionTime   = 4 * time.Second
	leaderlessTime = time.Second
)

// A patience decides for how long one request waits for the leader.
type patience struct {
	freshness *Freshness
	began     time.Time
	least     time.Duration
	// position and asOf are the ledger's and the lease's, at lastProgress.
	position     object.Version
	asOf         time.Time
	lastProgress time.Time
}

func (f *Freshness) newPatience(least time.Duration) patience {
	return patience{freshness: f, began: time.Now(), least: least, position: f.view.Position(), asOf: f.replica.Lease.AsOf()}
}

// hasRunOut is asked every retryEvery.
func (p *patience) hasRunOut() bool {
	waited := time.Since(p.began)
	silence := p.silence()
	mayElect := silence > 2*replica.RenewEvery && p.freshness.hasVotersInReach()
	return waited >= p.least && shouldGiveUp(waited, silence, mayElect)
}

// silence is how long the ledger has shown no sign of life. A new entry is such a sign,
// however old it is when it comes. If writes gave up on a leader that is only behind, their clients would stage
// the bytes again and their aborts be proposed too, and it would never catch up.
func (p *patience) silence() time.Duration {
	lease := p.freshness.replica.Lease
	position := p.freshness.view.Position()
	asOf := lease.AsOf()
	if position != p.position || asOf.After(p.asOf) {
		p.position = position
		p.asOf = asOf
		p.lastProgress = time.Now()
	}
	return min(lease.Silence(), time.Since(p.lastProgress))
}

// shouldGiveUp decides when to give up on a write, given how long the leader has been silent, and whether there are voters to elect another.
func shouldGiveUp(waited, silence time.Duration, mayElect bool) bool {
	if mayElect {
		return silence >= vacancyTime
	}
	waitedOutElection := waited >= electionTime && silence >= electionTime-replica.RenewEvery
	return waitedOutElection || silence >= replica.LeaseTime
}

// hasVotersInReach reports whether most of the voters answer this box, and probes them for the next call.
// An ordinary box doesn't ask: no client waits for its writes, and there are thousands of such boxes.
func (f *Freshness) hasVotersInReach() bool {
	if !f.config.Self.Trusted {
		return false
	}
	voters := f.catalog.Summary().VoterSet.Voters()
	inReach := 0
	for _, box := range voters {
		if box == f.config.Self.Box {
			inReach++
			continue
		}
		f.config.Net.Probe(box)
		if !f.config.Net.Link(box).Suspect {
			inReach++
		}
	}
	return inReach > len(voters)/2
}

// withPatience gives a context that ends when a write would give up, and no sooner than electionTime.
func (f *Freshness) withPatience(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, vacancyTime)
	patience := f.newPatience(electionTime)
	go func() {
		defer cancel()
		for sleep.For(ctx, retryEvery) && !patience.hasRunOut() {
		}
	}()
	return ctx, cancel
}
