package repair

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// maxVerifying bounds the hashing that other boxes can ask for at once.
	maxVerifying = 4
	// catchUpTimeout is how long a box tries to hear of a version that it is asked about.
	catchUpTimeout = time.Second
)

// pollHolders asks everyone who may hold a version, corrects this box's beliefs, and returns what it found.
func (rp *Repairer) pollHolders(ctx context.Context, h *holding) custody.Situation {
	rec, _ := rp.refreshNames(h)
	listed := rp.cfg.Ledger.FloorHolders(rec)

	rp.mu.Lock()
	boxes := slices.Concat(h.names, rp.countedLocked(h))
	if h.standing(rp.self.Box) != custody.Named {
		boxes = append(boxes, listed...) // those that have announced a copy too
	}
	work := rp.work[h.version]
	if work != nil {
		boxes = append(boxes, work.reportedHolders...)
		work.reportedHolders = nil
		work.polled = time.Now()
	}
	rp.mu.Unlock()

	answers := map[roster.Box]custody.Report{}
	introduced := rp.askAll(ctx, h, boxes, false, answers)
	rp.askAll(ctx, h, introduced, false, answers)
	return rp.situation(h, answers)
}

// askAll asks at once the boxes that answers doesn't cover yet, adds what they say, and returns the others that named holders introduced.
func (rp *Repairer) askAll(ctx context.Context, h *holding, boxes []roster.Box, verify bool, answers map[roster.Box]custody.Report) (introduced []roster.Box) {
	members := rp.cfg.Ledger.Roster()
	request := rp.copyReport(h)
	request.Verify = verify
	var unasked []roster.Member
	for _, box := range boxes {
		member, enrolled := members.Lookup(box)
		_, asked := answers[box]
		isOtherMember := enrolled && box != rp.self.Box
		if isOtherMember && !asked && len(answers) < maxHolders {
			answers[box] = custody.Report{Member: member, CopyState: custody.Silent}
			unasked = append(unasked, member)
		}
	}
	replies := make([]copyReport, len(unasked))
	var asks sync.WaitGroup
	for i, member := range unasked {
		asks.Go(func() { replies[i] = rp.ask(ctx, h, member.Box, request) })
	}
	asks.Wait()

	rp.mu.Lock()
	defer rp.mu.Unlock()
	for i, member := range unasked {
		report := custody.Report{Member: member, CopyState: replies[i].CopyState, Verified: replies[i].Verify, Standing: h.standing(member.Box)}
		if replies[i].Unnamed {
			report.Standing = max(report.Standing, custody.Sponsored)
		}
		answers[member.Box] = report
		introduced = append(introduced, rp.takeIntroductionsLocked(h, member.Box, replies[i].Others)...)
	}
	return introduced
}

// ask puts the question to one box, and believes the answer.
func (rp *Repairer) ask(ctx context.Context, h *holding, box roster.Box, request copyReport) copyReport {
	rp.mu.Lock()
	silent := rp.coHolderLocked(box).silent()
	rp.mu.Unlock()
	reply := copyReport{CopyState: custody.Silent}
	if !silent || !rp.cfg.Net.Link(box).Suspect {
		began := time.Now()
		said, err := call[copyReport](ctx, rp, box, peer.KindAsk, request, askTimeout)
		if !request.Verify {
			rp.timeAnswer(box, began, 0)
		}
		if err == nil && said.CopyState < custody.Silent {
			rp.heard(box)
			reply = said
		} else if ctx.Err() == nil && !refused(err) {
			rp.missed(box)
		}
	}
	rp.mu.Lock()
	defer rp.mu.Unlock()
	if rp.copies[h.version] == h {
		rp.recordStateLocked(h, box, reply.CopyState)
	}
	return reply
}

// recordStateLocked takes a box's word about its own copy, and reports whether it was news. Whether that copy counts is another matter.
func (rp *Repairer) recordStateLocked(h *holding, box roster.Box, copyState custody.CopyState) bool {
	switch {
	case copyState == custody.Rotten:
		if !rp.unlinkLocked(h, box) {
			return false
		}
		rp.noteEmptiedLocked(h, box, settleDelay)
		return true
	case copyState == custody.Lacks:
		return rp.unlinkLocked(h, box)
	case copyState.Has():
		rp.noteSureLocked(h, rp.coHolderLocked(box))
		return rp.linkLocked(h, box)
	}
	// A named box that can't say is presumed to have its copy: it is watched, and replaced when its grace is up.
	isNews := h.standing(box) == custody.Named && rp.linkLocked(h, box)
	if copyState == custody.Unsure {
		rp.noteUnsureLocked(h, box)
	}
	return isNews
}

// noteEmptiedLocked has a version reconciled, since a box has lost its copy. Only a named box is owed that copy back,
// or any box could get itself chosen by claiming to have lost one.
func (rp *Repairer) noteEmptiedLocked(h *holding, box roster.Box, delay time.Duration) {
	work := rp.enqueueLocked(h, delay)
	if h.standing(box) == custody.Named {
		work.emptied = box
	}
}

// takeIntroductionsLocked hears from a named holder who else was given a copy, and returns those that are to be asked at first hand.
// Only a trusted one is believed about third boxes, or a stolen holder could have its accomplices counted and named.
func (rp *Repairer) takeIntroductionsLocked(h *holding, from roster.Box, others []roster.Box) (unknown []roster.Box) {
	if h.standing(from) != custody.Named {
		return nil
	}
	introducer, _ := rp.cfg.Ledger.Roster().Lookup(from)
	for _, box := range others[:min(len(others), maxHolders)] {
		if rp.isGone(box) {
			continue
		}
		believed := introducer.Trusted || box == rp.self.Box
		wasStray := believed && h.standing(box) == custody.Stray
		if believed && len(h.sponsored) < maxHolders { // this box's own recruits come on top, so that hearsay can't crowd them out
			h.sponsor(box)
		}
		if box != rp.self.Box && (wasStray || !slices.Contains(h.others, box)) {
			unknown = append(unknown, box)
		}
	}
	return unknown
}

// answer says where this box stands on a version, and learns from the question.
func (rp *Repairer) answer(ctx context.Context, from roster.Box, asked copyReport) (copyReport, error) {
	if !rp.agrees(ctx, asked.Version, asked.Subject) {
		return rp.answerRival(asked), nil
	}
	rec, ok := rp.await(ctx, asked.Version)
	if !ok {
		return copyReport{Version: asked.Version, CopyState: custody.Unsure}, nil
	}
	h := rp.learn(rec, from, asked)
	if h == nil {
		if asked.Unneeded && slices.Contains(rec.Holders, from) {
			rp.resignIfEmpty(rec)
		}
		// The names are for a holder whose own catalogue is behind.
		seniors := slices.DeleteFunc(slices.Clone(rec.Holders), rec.Lineages.IsJunior)
		return copyReport{Version: rec.Version, CopyState: custody.Lacks, Others: seniors}, nil
	}
	verified := false
	if asked.Verify {
		leave, err := acquireSlot(ctx, rp.verifying)
		if err != nil {
			return copyReport{}, fmt.Errorf("wait to verify version %d: %w", rec.Version, err)
		}
		verified = rp.cfg.Floor.Verify(rec) == nil
		leave()
	}
	reply := rp.copyReport(h)
	reply.Verify = verified
	reply.Unnamed = verified && !rp.keepsName(rec.Version)
	return reply, nil
}

// learn takes in another box's report, and returns this box's holding of the version, or nil.
func (rp *Repairer) learn(rec object.Record, from roster.Box, said copyReport) *holding {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	h := rp.bindLocked(rec)
	if h == nil || rp.isGone(from) {
		return h
	}
	if rp.recordStateLocked(h, from, said.CopyState) {
		rp.enqueueLocked(h, settleDelay)
	}
	for _, box := range rp.takeIntroductionsLocked(h, from, said.Others) {
		rp.enqueueLocked(h, settleDelay).report(box)
	}
	return h
}

// await finds the record of a version that another box has named, catching up with the ledger if need be.
func (rp *Repairer) await(ctx context.Context, v object.Version) (object.Record, bool) {
	rec, found, released := rp.lookup(v)
	if !found && !released {
		ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
		defer cancel()
		if rp.cfg.Ledger.Await(ctx, v) == nil {
			rec, found, _ = rp.lookup(v)
		}
	}
	return rec, found
}

// copyReport is what this box has to say about a version that it holds, or lately held.
func (rp *Repairer) copyReport(h *holding) copyReport {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	if rp.copies[h.version] != h {
		return copyReport{Version: h.version, CopyState: custody.Lacks}
	}
	others := slices.DeleteFunc(slices.Clone(h.others), func(box roster.Box) bool {
		// A trusted box is believed, and has juniors only by following claims.
		return h.standing(box) == custody.Stray || h.isOthersJunior(rp.self.Box, box) || rp.self.Trusted && h.lineages.IsJunior(box)
	})
	return copyReport{Version: h.version, CopyState: rp.copyStateLocked(h), Others: others}
}

// tell sends a report to those of some boxes that may be in reach. If it is lost, their digests will disagree.
func (rp *Repairer) tell(boxes []roster.Box, report copyReport) {
	m := rp.message(peer.KindAsk, report)
	for _, box := range boxes {
		if !rp.cfg.Net.Link(box).Suspect {
			rp.cfg.Net.Send(box, m)
		}
	}
}

// others lists every box that is believed to hold a version too, whether or not its copy counts.
func (rp *Repairer) others(h *holding) []roster.Box {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	return slices.Clone(h.others)
}

// situation joins this box's beliefs with the answers that it has just had, which may be nil.
func (rp *Repairer) situation(h *holding, answers map[roster.Box]custody.Report) custody.Situation {
	members := rp.cfg.Ledger.Roster()
	listed, _ := members.Lookup(rp.self.Box)
	self := rp.self
	self.Trusted = listed.Trusted // as the other holders see it, so that they choose alike
	rp.mu.Lock()
	defer rp.mu.Unlock()
	s := custody.Situation{
		Self:      rp.self.Box,
		Version:   h.version,
		Names:     h.names,
		NewNames:  h.newNames(),
		NamesFull: len(h.names) >= catalog.MaxHolders || len(h.lineages.Sharing(h.names, rp.self.Box)) >= catalog.MaxPerLineage,
		Lineages:  h.lineages,
		Reports:   []custody.Report{{Member: self, CopyState: rp.copyStateLocked(h), Standing: h.standing(rp.self.Box)}},
	}
	for _, box := range rp.countedLocked(h) {
		member, enrolled := members.Lookup(box)
		if !enrolled {
			continue
		}
		co := rp.coHolders[box]
		report := custody.Report{Member: member, CopyState: custody.Holds}
		answer, answered := answers[box]
		unsureFor, unsure := co.unsureFor(h.version)
		switch {
		case answered && answer.CopyState.MayHave():
			report = answer
		case co.silent():
			report.CopyState = custody.Silent
		case unsure:
			report.CopyState = custody.Unsure
		}
		report.Standing = h.standing(box)
		report.Seconded = slices.Contains(h.seconded, box)
		if report.CopyState.IsUnknown() {
			report.Silence = max(co.silence, unsureFor)
		}
		if co.silent() { // one that answers has no longer for having been away, as it must be to have its disk changed
			report.Flaps = co.flapsBefore(report.Silence)
		}
		if report.CopyState == custody.Silent {
			s.InMinority = rp.inMinorityLocked(members)
		}
		s.Reports = append(s.Reports, report)
	}
	lineage := h.recruiter
	if h.standing(rp.self.Box) == custody.Named {
		lineage = rp.self.Box
	}
	s.Reports, s.Spares = custody.OnePerBranch(s.Reports, h.names, h.lineages, lineage)
	work := rp.work[h.version]
	if work != nil {
		s.Emptied = work.emptied
		s.Recruited = slices.Clone(work.recruited)
		s.Short = work.short()
		s.Backlog = rp.backlog
	}
	return s
}
