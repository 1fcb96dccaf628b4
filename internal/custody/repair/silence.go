package repair

import (
	"context"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// The ledger records a box as silent only on the leader's own probes. A report just tells it where to look.

const (
	// lookIntoFor is how long the leader goes on probing a box. That is renewed while the box stays silent.
	lookIntoFor = 2 * planInterval
	// secondOpinions is how many other trusted boxes it has try, so that one broken link copies nothing.
	secondOpinions = 2
	// heardLately is how long a word from a box saves calling it in the roll call.
	heardLately = 20 * time.Second
)

// lookInto has a box probed for a while, though it may share nothing with this one. It may even be this one, whose disk has hung.
func (rp *Repairer) lookInto(box roster.Box) {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	co := rp.coHolderLocked(box)
	if !co.silent() && time.Since(co.heard) > retryInterval {
		co.next = time.Now()
	}
	co.calledUntil = time.Now().Add(lookIntoFor)
}

// needsSecondOpinion is true from the last probes of a box's shortest grace until it has been recorded.
func (rp *Repairer) needsSecondOpinion(box roster.Box) bool {
	leads := rp.leads()
	rp.mu.Lock()
	defer rp.mu.Unlock()
	return leads && rp.coHolderLocked(box).silence >= custody.ShortestGrace-maxSilenceStep && !rp.recordedSilent[box]
}

func (rp *Repairer) askSecondOpinions(ctx context.Context, box roster.Box) (health, error) {
	others := slices.DeleteFunc(custody.TrustedHolders(rp.cfg.Ledger.Roster()), func(m roster.Member) bool {
		return m.Box == box || m.Box == rp.self.Box || rp.isOutOfReach(m.Box)
	})
	answers := make(chan health, secondOpinions)
	var asks sync.WaitGroup
	for _, m := range roster.Pick(others, roster.Score(box, 0), secondOpinions) {
		asks.Go(func() {
			said, err := call[health](ctx, rp, m.Box, peer.KindSecondProbe, box, suspectTimeout)
			if err == nil {
				answers <- said
			}
		})
	}
	asks.Wait()
	if len(answers) == 0 {
		return health{}, fmt.Errorf("probe %s by way of other trusted boxes: %w", box, peer.ErrUnreachable)
	}
	return <-answers, nil
}

func (rp *Repairer) giveSecondOpinion(ctx context.Context, from, box roster.Box) (health, error) {
	asker, _ := rp.cfg.Ledger.Roster().Lookup(from)
	if !asker.Trusted || rp.isOutOfReach(box) {
		return health{}, object.Refuse(object.NotNow, "%s is not trusted, or %s is out of reach from here too", from, box)
	}
	return rp.askHealth(ctx, box)
}

// judgeSilence finds the boxes whose grace has run out, and those that have returned. It gives all that are then silent.
func (rp *Repairer) judgeSilence(sets []object.Copyset) (change object.CustodyChange, silent map[roster.Box]bool) {
	recorded := rp.cfg.Ledger.SilentBoxes()
	quiet := rp.quietBoxes(recorded)
	silent = map[roster.Box]bool{}
	for _, box := range recorded {
		_, isQuiet := quiet[box]
		if isQuiet && !rp.isGone(box) {
			silent[box] = true
		} else {
			change.Returned = append(change.Returned, box)
		}
	}
	for box := range quiet {
		rp.lookInto(box)
	}
	for _, set := range sets {
		missing := slices.DeleteFunc(slices.Clone(set.Holders), func(box roster.Box) bool { return quiet[box] == nil })
		for _, box := range missing {
			if !silent[box] && !rp.isGone(box) && quiet[box].silent() && quiet[box].graceLeft(len(set.Holders)-len(missing), false) <= 0 {
				silent[box] = true
				change.Silent = append(change.Silent, box)
			}
		}
	}
	return change, silent
}

// quietBoxes gives a copy of what is known of each box that is failing its probes, or is recorded as silent and has yet to pass one.
func (rp *Repairer) quietBoxes(recorded []roster.Box) map[roster.Box]*coHolder {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	clear(rp.recordedSilent)
	for _, box := range recorded {
		rp.recordedSilent[box] = true
		rp.coHolderLocked(box)
	}
	quiet := map[roster.Box]*coHolder{}
	for box, co := range rp.coHolders {
		isQuiet := co.silent() || rp.recordedSilent[box] && time.Since(co.heard) > custody.ShortestGrace
		if isQuiet && !rp.isGone(box) {
			quiet[box] = new(*co)
		}
	}
	return quiet
}

// callRoll looks into the copysets from none of whose holders anything has been heard, since nobody would report their deaths.
// Unless one is known to be missing, it opens one connection at most.
func (rp *Repairer) callRoll(sets []object.Copyset, silent map[roster.Box]bool) {
	isInTouch := func(box roster.Box) bool {
		link := rp.cfg.Net.Link(box)
		return box == rp.self.Box || !silent[box] && !link.Suspect && time.Since(link.Heard) < heardLately
	}
	var cold []roster.Box
	for _, set := range sets {
		if set.Versions == 0 || slices.ContainsFunc(set.Holders, isInTouch) {
			continue
		}
		isAnyMissing := slices.ContainsFunc(set.Holders, rp.isOutOfReach)
		for _, box := range set.Holders {
			if isAnyMissing {
				rp.lookInto(box)
			} else {
				cold = append(cold, box)
			}
		}
	}
	slices.Sort(cold)
	cold = slices.Compact(cold)
	rand.Shuffle(len(cold), reflect.Swapper(cold))
	hasDialled := false
	for _, box := range cold[:min(len(cold), probesPerTick)] {
		dials := rp.needsDial(box)
		if !dials || !hasDialled {
			rp.lookInto(box)
		}
		hasDialled = hasDialled || dials
	}
}
