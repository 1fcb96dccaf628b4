package voting

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// askTime is allowed for a status, over a connection that may be cold.
	askTime = time.Second
	// witnesses is how many boxes are asked besides the voters, in case a
	// disk is so old that its voters were few, or have all been replaced.
	witnesses = 6
	// A cleared voter skips between termSkip and twice as many terms. Its last run may have voted in
	// a term that only the candidate knows of, and a leader of an old term must not count on it.
	// The skip is also how the log comes to show a catalog.ColdStart.
	termSkip = chain.TermSkip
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
	asking.Go(func() { showed = v.Court.Ask(ctx, ordinary) })
	answers := v.askStatuses(ctx, boxes)
	asking.Wait()
	answers[v.Net.Self().Box] = own
	if len(voterSet.Voters()) == 1 {
		if !v.Recovered { // its seeds may be as old as its disk, so these boxes may be all that could tell it
			silent := slices.DeleteFunc(ordinary, func(box roster.Box) bool { return slices.Contains(showed, box) })
			showed = append(showed, v.pollWitnesses(ctx, silent)...)
		}
		if waitingFor := v.checkSoleVoter(boxes, answers, showed); waitingFor != "" {
			return rejoinTerms{}, waitingFor
		}
	}
	c, waitingFor := compare(voterSet, summary.Mark, answers)
	c.leastMinLog = leastMinLog(voterSet, summary.Mark, answers, c.minLog)
	if waitingFor == "" && own.Short && !mayVoteThoughShort(len(voterSet.Voters()), own, c, v.Replica.Reached()) {
		waitingFor = "entries that it had before its disk was replaced, and that no voter has shown"
	}
	evidence := v.Court.Evidence()
	if evidence.Rival != "" {
		return c, awaitingRival(evidence.Rival)
	}
	return c, cmp.Or(waitingFor, awaitedHead(evidence, c.minLog))
}

// checkSoleVoter says what a box is waiting for before it believes that there is only one voter. That voter is its own
// majority, and yet its disk may be from before the others joined. The seeds are not on that disk, so the trusted ones
// must answer, and none may know of a later commit, not even one that only its seat's log remembers. A forced recovery is the
// operator's word that those are gone.
//
// But the seeds may have been put back too, and a copy of a recovered disk would give that word long afterwards. So silence
// is no consent: at every start but the one that follows a recovery, some other box must show how far it has got.
func (v *Voter) checkSoleVoter(asked []roster.Box, answers map[roster.Box]voterStatus, showed []roster.Box) string {
	own := answers[v.Net.Self().Box]
	members := v.Replica.Catalog.Roster()
	afterRecovery := object.Epoch(own.Position) > 0
	for _, box := range asked {
		member, _ := members.Lookup(box)
		switch a, answered := answers[box]; {
		case !answered && !afterRecovery && !member.Draining && !v.Replica.Catalog.Removed(box):
			return "the other trusted boxes to answer"
		case a.Commit > max(own.Commit, uint64(own.Position)):
			return "entries that other boxes have"
		case a.Position > 0:
			showed = append(showed, box)
		}
	}
	if v.Recovered {
		return ""
	}
	return awaitedWitness(v.Net.Self(), members, showed, afterRecovery)
}

// awaitedWitness says whose head the only voter has yet to be shown. A site-mate may be behind the same cut, so
// it will do only if there is no other site. A box that was drained may be off for good, so it is not waited for,
// except after a recovery, when no seed is.
func awaitedWitness(self roster.Member, members *roster.Roster, showed []roster.Box, afterRecovery bool) string {
	var hasMate, hasFar, mateShowed bool
	for _, m := range members.Members() {
		hasShown := slices.Contains(showed, m.Box)
		switch {
		case m.Box == self.Box:
		case m.Site != self.Site && hasShown:
			return ""
		case m.Draining && !afterRecovery && !hasShown:
		case m.Site != self.Site:
			hasFar = true
		default:
			hasMate = true
			mateShowed = mateShowed || hasShown
		}
	}
	switch {
	case hasFar:
		return "a box in another site to answer"
	case hasMate && !mateShowed:
		return "another box to answer"
	}
	return ""
}

// askStatuses returns the statuses of those boxes that answer in time.
func (v *Voter) askStatuses(ctx context.Context, boxes []roster.Box) map[roster.Box]voterStatus {
	return v.askStatusesUntil(ctx, boxes, func(map[roster.Box]voterStatus) bool { return false })
}

// askStatusesUntil is askStatuses, but waits for no more once it has enough.
func (v *Voter) askStatusesUntil(ctx context.Context, boxes []roster.Box, enough func(map[roster.Box]voterStatus) bool) map[roster.Box]voterStatus {
	ctx, cancel := context.WithTimeout(ctx, askTime)
	defer cancel()
	answers := map[roster.Box]voterStatus{}
	var mu sync.Mutex
	var wg sync.WaitGroup
	for _, box := range boxes {
		wg.Go(func() {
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

// reviewMinLog compares logs again while a seat has no leader. The end of the log that
// set minLog may never have been committed, and its only holder may have died. Any comparison since the start will do.
// One that lives gets two reviews' time to be elected, since to do without its log uses up the margin for a second bad disk.
// Once the seat has caught up with minLog, its disk is as good as any.
func (n *node) reviewMinLog(ctx context.Context) {
	wasLeaderless := false
	for n.committed().behind(*n.minLog.Load()) { // after which minLog bars nobody who could win
		if !sleep.For(ctx, stuckAfter) {
			return
		}
		if n.leader.Load() != raft.None {
			wasLeaderless = false
			continue
		}
		c, waitingFor := n.voter.seekRejoinTerms(ctx)
		if wasLeaderless {
			c.minLog = c.leastMinLog
		}
		if waitingFor == "" && c.minLog.behind(*n.minLog.Load()) {
			n.minLog.Store(&c.minLog)
		}
		wasLeaderless = true
	}
	n.voter.forgetOldDisk()
}

func (n *node) committed() logEnd { return endOf(n.voter.Replica.Catalog.Summary().Mark) }

// resume readies an old seat for voting, in a term that no earlier run can have used.
func (v *Voter) resume(disk *seatDisk, c rejoinTerms) error {
	return v.rebase(disk, skipFrom(c.term, disk.state()))
}

// skipFrom returns a state whose term is far beyond one that is known to have been used.
func skipFrom(term uint64, state raftpb.HardState) raftpb.HardState {
	state.Term = term + termSkip + rand.Uint64N(termSkip)
	state.Vote = 0
	return state
}

// rebase durably gives a seat that is not running a state, and everything that the replica knows to be committed.
func (v *Voter) rebase(disk *seatDisk, state raftpb.HardState) error {
	summary := v.Replica.Catalog.Summary()
	if _, seated := summary.VoterSet.Seat(disk.id); !seated {
		return fmt.Errorf("rebase seat %d: it was lost meanwhile", disk.id)
	}
	if err := v.Replica.Save(summary.Mark.Position); err != nil {
		return err
	}
	base := baseOf(summary)
	if v.isCold && state.Term < base.Term+termSkip {
		// Following has brought terms that it did not know of when it skipped.
		state = skipFrom(max(state.Term, base.Term), state)
	}
	f := seatFrame{State: state}
	if !disk.holds(base.Index, base.Term) {
		f.Base = &base
	}
	if err := disk.absorb(f); err != nil {
		return err
	}
	return errors.Join(disk.compact(base), disk.rewrite())
}
