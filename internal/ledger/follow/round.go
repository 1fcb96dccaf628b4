package follow

import (
	"context"
	"crypto/rand"
	"sync"
	"time"

	"harborline.example/tidewater/internal/ledger/proof"
	"harborline.example/tidewater/internal/roster"
)

const (
	// maxRoundChallenges bounds a round, whose challenges all go back to each asker. It is more than a box has children.
	maxRoundChallenges = 128
	// maxChallengesEach keeps one box from filling a round. An honest one has two in it only if the first was delayed.
	maxChallengesEach = 4
	// maxPathChallenges bounds a proof that is passed on, at 35 KB. It is eight full rounds, and the tree is five deep.
	maxPathChallenges = 8 * maxRoundChallenges
)

// A round is the challenges that go up the tree as one: a box's own, and those of the boxes that asked it meanwhile.
type round struct {
	challenges []proof.Challenge
	askers     map[roster.Box]int
	// renew is set if anyone needs a confirmation that is newer than the round, and not only proof
	// of the last.
	renew bool
	// opened is when the first asker joined.
	opened time.Time
	// folded is what is sent, and drawn is when it was made.
	folded proof.Challenge
	drawn  time.Time

	answerOnce sync.Once
	answered   chan struct{}
	answer     proof.Proof
}

func newRound() *round {
	return &round{opened: time.Now(), askers: map[roster.Box]int{}, answered: make(chan struct{})}
}

// add reports whether there was room for a challenge.
func (r *round) add(asker roster.Box, challenge proof.Challenge) bool {
	if len(r.challenges) == maxRoundChallenges || r.askers[asker] == maxChallengesEach {
		return false
	}
	r.askers[asker]++
	r.challenges = append(r.challenges, challenge)
	return true
}

// close adds this box's own challenge, and folds them all.
func (r *round) close() {
	var own proof.Challenge
	r.drawn = time.Now()
	rand.Read(own[:])
	r.challenges = append(r.challenges, own)
	r.folded = proof.Fold(r.challenges)
}

// isServedBy reports whether a genuine answer is of use to the askers. A stolen parent can pass a
// round on as one that needs no renewal, or pad it with challenges of its own.
func (r *round) isServedBy(p proof.Proof) bool {
	renewed := !r.renew || p.Statement.Complete >= p.Statement.Challenged
	pathChallenges := 0
	for _, batch := range p.Path {
		pathChallenges += len(batch)
	}
	return renewed && pathChallenges <= maxPathChallenges
}

// finish gives the askers the first answer that comes, and reports whether this is it.
func (r *round) finish(p proof.Proof) (isFirst bool) {
	r.answerOnce.Do(func() {
		r.answer = p.Through(r.challenges)
		close(r.answered)
		isFirst = true
	})
	return isFirst
}

func (r *round) isAnswered() bool {
	select {
	case <-r.answered:
		return true
	default:
		return false
	}
}

// await returns the answer, or none if ctx ends first.
func (r *round) await(ctx context.Context) proof.Proof {
	select {
	case <-r.answered:
		return r.answer
	case <-ctx.Done():
		return proof.Proof{}
	}
}
