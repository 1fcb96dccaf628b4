package repair

import (
	"context"
	"maps"
	"slices"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
)

// Only co-holders watch a box, so nobody misses a version whose holders have all died. A trusted box therefore goes over the
// catalogue, and sees that each record has a name that answers. It needs only one word from a box for all of that box's versions.

const (
	// rollCallRest is added to the rest between passes for each record, so that a large catalogue takes no more of a core than a small one.
	rollCallRest = time.Millisecond
	// heardLately is how long a word from a box saves calling it.
	heardLately = time.Minute
	// maxAbsentees bounds the dead boxes that one box goes on asking after. In a greater disaster it shows only some of the versions.
	maxAbsentees = 64
)

// A rollCall is one pass.
type rollCall struct {
	rp *Repairer
	// answers has whether each box that has been called so far answered.
	answers map[roster.Box]bool
	// absent are the names of the records for which none did.
	absent map[roster.Box]bool
	// isCutOff is set once the silence has proved to be this box's own isolation.
	isCutOff bool
}

func (rp *Repairer) callRolls(ctx context.Context) {
	rest := lossInterval
	for rp.self.Trusted && sleep.For(ctx, rest) {
		rest = lossInterval
		roll := rollCall{rp: rp, answers: map[roster.Box]bool{}, absent: map[roster.Box]bool{}}
		_ = rp.eachRecord(ctx, func(rec object.Record) { // it fails only when ctx ends
			rest += rollCallRest
			roll.visit(ctx, rec)
		})
		rp.losses.keepAbsentees(roll.absent)
	}
}

// isInTouch reports whether a box is known to be there without a word to it. An open connection is not enough, since an idle one is not pinged.
func (rp *Repairer) isInTouch(box roster.Box) bool {
	link := rp.cfg.Net.Link(box)
	return box == rp.self.Box || !link.Suspect && time.Since(link.Heard) < heardLately
}

// visit has this box answer for a version, if none of its names will.
func (roll *rollCall) visit(ctx context.Context, rec object.Record) {
	rp := roll.rp
	if roll.isCutOff || !needsCopies(rec) {
		return
	}
	names := slices.DeleteFunc(slices.Clone(rec.Holders), rp.isGone)
	if roll.anyAnswers(ctx, names) {
		return
	}
	isNews := slices.ContainsFunc(names, func(box roster.Box) bool { return !rp.losses.isAbsentee(box) })
	if isNews && (len(roll.absent) >= maxAbsentees || !roll.staySilent(ctx, names)) {
		return
	}
	for _, box := range names {
		roll.absent[box] = true
	}
	rp.losses.addAbsentees(names)
	rp.losses.note(rec)
}

// anyAnswers calls a box only if none of them is known to be there, and one with no open connection at the audit's pace.
func (roll *rollCall) anyAnswers(ctx context.Context, names []roster.Box) bool {
	rp := roll.rp
	if slices.ContainsFunc(names, func(box roster.Box) bool { return roll.answers[box] || rp.isInTouch(box) }) {
		return true
	}
	for _, box := range names {
		if _, called := roll.answers[box]; called {
			continue
		}
		dials := rp.needsDial(box)
		_, err := call[inventoryReply](ctx, rp, box, peer.KindInventory, []object.Version{}, askTimeout)
		roll.answers[box] = err == nil || refused(err)
		if dials {
			sleep.For(ctx, coldAuditRest)
		}
		if roll.answers[box] {
			return true
		}
	}
	return false
}

// staySilent gives some boxes the time to restart, and calls them again.
func (roll *rollCall) staySilent(ctx context.Context, names []roster.Box) bool {
	var reports []custody.Report
	for _, box := range names {
		delete(roll.answers, box)
		reports = append(reports, custody.Report{Member: roster.Member{Box: box}, CopyState: custody.Silent})
	}
	if !sleep.For(ctx, custody.ShortestGrace) || roll.anyAnswers(ctx, names) {
		return false
	}
	roll.isCutOff = !roll.rp.cfg.Ledger.HasLeader() || roll.rp.cutOff(ctx, reports) // the side with the leader may have them
	return !roll.isCutOff
}

func (l *losses) isAbsentee(box roster.Box) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.absentees[box]
}

func (l *losses) addAbsentees(boxes []roster.Box) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, box := range boxes {
		l.absentees[box] = true
	}
}

// keepAbsentees forgets those that a whole pass has not found again.
func (l *losses) keepAbsentees(found map[roster.Box]bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.absentees, func(box roster.Box, _ bool) bool { return !found[box] })
}
