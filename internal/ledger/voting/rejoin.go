package voting

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// askTime is allowed for a status, over a connection that may be cold, beside the round trips.
	askTime = time.Second
	// witnesses is how many boxes are asked besides the voters, in case a
	// disk is so old that its voters were few, or have all been replaced.
	witnesses = 6
	// A cleared voter skips between termSkip and twice as many terms. Its last run may have voted in
	// a term that only the candidate knows of, and a leader of an old term must not count on it.
	termSkip = 256
)

// seekRejoinTerms asks the voters, and a few other boxes, how they stand.
func (v *Voter) seekRejoinTerms(ctx context.Context) (rejoinTerms, string) {
	summary := v.Replica.Catalog.Summary()
	own := v.voterStatus()
	voterSet := summary.VoterSet
	if v.disk != nil && uint64(summary.Mark.Position) < v.disk.base().Index {
		return rejoinTerms{}, "its catalogue, which was lost"
	}
	boxes := voterSet.Voters()
	for _, known := range [][]roster.Member{v.Seeds, v.Replica.Catalog.Roster().Members()} {
		for _, m := range roster.Pick(trusted(known), rand.Uint64(), witnesses/2) {
			boxes = append(boxes, m.Box)
		}
	}
	var showed []roster.Box
	var asking sync.WaitGroup
	ordinary := v.ordinaryWitnesses()
	asking.Go(func() { showed = v.ForkDetector.Ask(ctx, ordinary) })
	answers := v.askStatuses(ctx, boxes)
	asking.Wait()
	answers[v.Net.Self().Box] = own
	if len(voterSet.Voters()) == 1 && !v.isVouchedFor(answers) {
		if waitingFor := v.doubtOnlyVoter(answers, showed); waitingFor != "" {
			return rejoinTerms{}, waitingFor
		}
	}
	for {
		c, waitingFor := v.weigh(summary, answers)
		needsBoth := len(voterSet.Voters()) == 2 // so the other's own vote bars a worse log
		if waitingFor != "" || !own.End.behind(c.best) || needsBoth {
			return c, waitingFor
		}
		c.base = baseOf(summary)
		var err error
		c.borrowed, err = v.borrow(ctx, c.lender, endOf(summary.Mark), c.best)
		if err == nil {
			return c, ""
		}
		v.Log.Debug("a voter's log can't be had, so it counts as silent", "err", err)
		delete(answers, c.lender)
	}
}

// weigh is compare, with what only this box knows.
func (v *Voter) weigh(summary catalog.Summary, answers map[roster.Box]voterStatus) (rejoinTerms, string) {
	own := answers[v.Net.Self().Box]
	c, waitingFor := compare(summary.VoterSet, summary.Mark, answers)
	c.mayStartBlank = c.mayStartBlank || v.Replica.IsProvisional()
	if waitingFor == awaitingMoreVoters && v.isVouchedFor(answers) {
		waitingFor = ""
	}
	if waitingFor == "" && own.Short && !mayVoteThoughShort(len(summary.VoterSet.Voters()), own, c, v.Replica.Reached()) {
		waitingFor = "entries that it had before its disk was replaced, and that no voter has shown"
	}
	evidence := v.ForkDetector.Evidence()
	if evidence.Rival != "" {
		return c, awaitingRival(evidence.Rival)
	}
	return c, cmp.Or(waitingFor, awaitedHead(evidence, c.best))
}

// doubtOnlyVoter says what the only voter is waiting for. Its disk may be from before others were seated, and no voter can tell it so.
// That does no harm while the ledger has no identity. One that had a single voter before Format4 goes by a box in another site.
func (v *Voter) doubtOnlyVoter(answers map[roster.Box]voterStatus, showed []roster.Box) string {
	if v.Replica.IsProvisional() {
		return ""
	}
	if v.Replica.Catalog.Summary().VoterSet.Forming {
		return "an operator to vouch for its disk, since it is the only voter (see: tidewater vouch --help)"
	}
	waitingFor := ""
	for _, m := range v.Replica.Catalog.Roster().Members() {
		switch {
		case m.Site == v.Net.Self().Site:
		case answers[m.Box].Position > 0 || slices.Contains(showed, m.Box):
			return ""
		case !m.Draining:
			waitingFor = "a box in another site to answer"
		}
	}
	return waitingFor
}

// askStatuses returns the statuses of those boxes that answer in time.
func (v *Voter) askStatuses(ctx context.Context, boxes []roster.Box) map[roster.Box]voterStatus {
	return v.askStatusesUntil(ctx, boxes, func(map[roster.Box]voterStatus) bool { return false })
}

// askStatusesUntil is askStatuses, but waits for no more once it has enough.
func (v *Voter) askStatusesUntil(ctx context.Context, boxes []roster.Box, enough func(map[roster.Box]voterStatus) bool) map[roster.Box]voterStatus {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := map[roster.Box]voterStatus{}
	var mu sync.Mutex
	var wg sync.WaitGroup
	for _, box := range boxes {
		wg.Go(func() {
			member, _ := v.Replica.Catalog.Roster().Lookup(box)
			ctx, stop := context.WithTimeout(ctx, peer.Allow(v.Net, member, askTime))
			defer stop()
			s, err := wire.Ask[voterStatus](ctx, v.Net, box, peer.KindLedgerStanding, peer.Urgent, struct{}{})
			if err != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			answers[box] = s
			if enough(answers) {
				cancel()
			}
		})
	}
	wg.Wait()
	return answers
}

func (n *node) committed() logEnd { return endOf(n.voter.Replica.Catalog.Summary().Mark) }

// resume readies an old seat for voting: with the best log, and in a term that no earlier run can have used.
func (v *Voter) resume(disk *seatDisk, c rejoinTerms) error {
	if len(c.borrowed) > 0 {
		if err := disk.absorb(disk.leadingOn(c.base, seatFrame{Entries: c.borrowed})); err != nil {
			return err
		}
	}
	state := disk.state()
	state.Term = c.term + termSkip + rand.Uint64N(termSkip)
	state.Vote = 0
	state.Commit = max(state.Commit, provenCommitted(c.borrowed))
	return v.rebase(disk, state)
}

// errUnseated is no fault. A box that comes back may hear that its seat was given away at any moment before it sits.
var errUnseated = errors.New("the seat has been given to another box")

// rebase durably gives a seat that is not running a state, and everything that the replica knows to be committed.
func (v *Voter) rebase(disk *seatDisk, state raftpb.HardState) error {
	summary := v.Replica.Catalog.Summary()
	if _, seated := summary.VoterSet.Seat(disk.id); !seated {
		return errUnseated
	}
	base := baseOf(summary)
	if err := disk.absorb(disk.leadingOn(base, seatFrame{State: state})); err != nil {
		return err
	}
	return errors.Join(disk.compact(base), disk.rewrite())
}
