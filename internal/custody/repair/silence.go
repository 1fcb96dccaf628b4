package repair

import (
	"context"
	"fmt"
	"maps"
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

// The ledger records a box as silent only on a steward's own probes. A report just tells the
// stewards where to look.

const (
	// lookIntoFor is how long a steward goes on probing a box. That is renewed while the box stays silent.
	lookIntoFor = 2 * planInterval
	// secondOpinions is how many other trusted boxes it has try, so that one broken link copies nothing.
	secondOpinions = 2
	// settlingTime outlasts the clearing of suspects after a cut.
	settlingTime = 3 * suspectTimeout
	// heardLately is how long a word from a box saves calling it in the roll call.
	heardLately = 20 * time.Second
	// dialsBesideMissing is how many boxes one roll call dials because one other holder of a copyset is missing.
	dialsBesideMissing = 4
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

// isAboutToJudge is true from the last probes of a box's shortest grace until it has been recorded.
func (rp *Repairer) isAboutToJudge(box roster.Box) bool {
	if !rp.isSteward() {
		return false
	}
	r := rp.ranks()(box)
	rp.mu.Lock()
	defer rp.mu.Unlock()
	co := rp.coHolderLocked(box)
	return r.judges(co) && co.silence >= custody.ShortestGrace+r.wait()-maxSilenceStep && !rp.recordedSilent[box]
}

// askSecondOpinions has a box's first stewards probe it, or any trusted boxes if those are too few.
// So no steward records a silence that another would at once take back.
func (rp *Repairer) askSecondOpinions(ctx context.Context, box roster.Box) (health, error) {
	isOfNoUse := func(m roster.Member) bool { return m.Box == box || m.Box == rp.self.Box || rp.isOutOfReach(m.Box) }
	members := rp.cfg.Ledger.Roster()
	stewards := rankStewards(box, rp.cfg.Ledger.Stewards())
	others := slices.DeleteFunc(custody.Members(stewards, members), isOfNoUse)
	if len(others) < secondOpinions {
		rest := slices.DeleteFunc(custody.TrustedHolders(members), func(m roster.Member) bool { return isOfNoUse(m) || slices.Contains(stewards, m.Box) })
		others = append(others, roster.Pick(rest, roster.Score(box, 0), secondOpinions)...)
	}
	answers := make(chan health, secondOpinions)
	var asks sync.WaitGroup
	for _, m := range others[:min(len(others), secondOpinions)] {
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

// judgeSilence finds the wards whose grace has run out, and those that have returned. It gives all
// the boxes that are then silent, wards or not.
func (rp *Repairer) judgeSilence(sets []object.Copyset) (change object.CustodyChange, silent map[roster.Box]bool) {
	rankFor := rp.ranks()
	recorded := rp.cfg.Ledger.SilentBoxes()
	rp.noteRecorded(recorded)
	quiet, doubted := rp.quietWards(rankFor)
	silent = map[roster.Box]bool{}
	for _, box := range recorded {
		if rankFor(box).isStanding() && quiet[box] == nil {
			change.Returned = append(change.Returned, box)
		} else {
			silent[box] = true
		}
	}
	for box := range quiet {
		rp.lookInto(box)
	}
	for _, set := range sets {
		left := 0
		for _, box := range set.Holders {
			if quiet[box] == nil && !doubted[box] {
				left++
			}
		}
		for _, box := range set.Holders {
			if !silent[box] && rp.hasMissedOnDuty(quiet[box]) && quiet[box].graceLeft(left, false)+rankFor(box).wait() <= 0 {
				silent[box] = true
				change.Silent = append(change.Silent, box)
			}
		}
	}
	return change, silent
}

// hasMissedOnDuty reports whether a ward has failed a probe that began after the ledger's last word on it, and once this box
// had settled in as a steward. One that is back from a cut has long found everybody silent.
func (rp *Repairer) hasMissedOnDuty(co *coHolder) bool {
	since := rp.onDutySince.Load()
	return since != nil && co.silent() && co.missedAsJudge.After(co.rerecorded) && co.missedAsJudge.Sub(*since) >= settlingTime
}

// noteRecorded takes in the ledger's list of silent boxes.
func (rp *Repairer) noteRecorded(recorded []roster.Box) {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	before := rp.recordedSilent
	rp.recordedSilent = map[roster.Box]bool{}
	for _, box := range recorded {
		rp.recordedSilent[box] = true
	}
	for _, box := range slices.AppendSeq(slices.Clone(recorded), maps.Keys(before)) {
		co := rp.coHolderLocked(box)
		if before[box] != rp.recordedSilent[box] {
			co.rerecorded = time.Now()
		}
	}
}

// quietWards gives a copy of what is known of each box that this one judges, if it is failing its probes, or is recorded
// as silent and has yet to pass one since. doubted has the other boxes that are said or seen to
// be silent. Those only choose between the longer grace and the shorter.
func (rp *Repairer) quietWards(rankFor func(roster.Box) rank) (quiet map[roster.Box]*coHolder, doubted map[roster.Box]bool) {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	quiet = map[roster.Box]*coHolder{}
	doubted = map[roster.Box]bool{}
	for box, co := range rp.coHolders {
		isBack := co.heard.After(co.rerecorded) && time.Since(co.heard) <= custody.ShortestGrace
		isQuiet := co.silent() || rp.recordedSilent[box] && !isBack
		switch {
		case !isQuiet && !co.isReported() || rp.isGone(box):
		case !rankFor(box).judges(co):
			doubted[box] = true
			if co.silent() && !rp.recordedSilent[box] { // or the planner would soon choose it again
				co.calledUntil = time.Now().Add(lookIntoFor)
			}
		case isQuiet:
			quiet[box] = new(*co)
		}
	}
	return quiet, doubted
}

// callRoll looks into the wards that hold copysets from none of whose holders anything has been
// heard, since nobody would report their deaths.
func (rp *Repairer) callRoll(sets []object.Copyset, silent map[roster.Box]bool) {
	rankFor := rp.ranks()
	standingOf := func(box roster.Box) standing {
		link := rp.cfg.Net.Link(box)
		return standing{
			isInTouch: box == rp.self.Box || !silent[box] && !link.Suspect && time.Since(link.Heard) < heardLately,
			isMissing: silent[box] || rp.isOutOfReach(box),
			isWard:    rankFor(box).isStanding(),
			needsDial: rp.needsDial(box),
		}
	}
	for _, box := range chooseForRollCall(sets, standingOf) {
		rp.lookInto(box)
	}
}

// A standing is what a steward knows of a box as it calls the roll.
type standing struct{ isInTouch, isMissing, isWard, needsDial bool }

// chooseForRollCall opens few connections, but for the last holder of a copyset. An outage takes
// one holder from very many, and the other two are nearly always there to report it.
func chooseForRollCall(sets []object.Copyset, standingOf func(roster.Box) standing) (chosen []roster.Box) {
	var cold, besideMissing []roster.Box
	for _, set := range sets {
		if set.Versions == 0 || slices.ContainsFunc(set.Holders, func(box roster.Box) bool { return standingOf(box).isInTouch }) {
			continue
		}
		missing := 0
		for _, box := range set.Holders {
			if standingOf(box).isMissing {
				missing++
			}
		}
		for _, box := range set.Holders {
			switch s := standingOf(box); {
			case !s.isWard:
			case missing == 0:
				cold = append(cold, box)
			case s.needsDial && missing < len(set.Holders)-1:
				besideMissing = append(besideMissing, box)
			default:
				chosen = append(chosen, box)
			}
		}
	}
	chosen = append(chosen, drawDistinct(besideMissing, dialsBesideMissing)...)
	hasDialled := false
	for _, box := range drawDistinct(cold, probesPerTick) {
		dials := standingOf(box).needsDial
		if !dials || !hasDialled {
			chosen = append(chosen, box)
		}
		hasDialled = hasDialled || dials
	}
	return chosen
}

// drawDistinct picks up to so many of some boxes at random. It reorders them.
func drawDistinct(boxes []roster.Box, most int) []roster.Box {
	slices.Sort(boxes)
	boxes = slices.Compact(boxes)
	rand.Shuffle(len(boxes), reflect.Swapper(boxes))
	return boxes[:min(len(boxes), most)]
}
