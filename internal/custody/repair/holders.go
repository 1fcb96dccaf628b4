package repair

import (
	"context"
	"slices"
	"sync"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// pollRounds is how many times a poll follows "I believe that X holds it too".
	pollRounds = 3
	// maxVerifying bounds the hashing that other boxes can ask for at once.
	maxVerifying = 4
	// catchUpPatience is how long a box tries to hear of a version that it is asked about.
	catchUpPatience = time.Second
)

// pollHolders asks everyone who may hold a version, corrects this box's beliefs, and returns what it found.
// Hints and registrars are asked only if the floor looks short, and this box has reason to doubt itself.
func (rp *Repairer) pollHolders(ctx context.Context, h *holding) custody.Situation {
	rp.mu.Lock()
	next, doubtful := slices.Clone(h.others), h.guessed
	if t := rp.work[h.version]; t != nil {
		next, t.reportedHolders = append(next, t.reportedHolders...), nil
	}
	rp.mu.Unlock()
	answers := map[roster.Box]custody.Report{}
	follow := func(boxes []roster.Box) {
		for range pollRounds {
			boxes = rp.askAll(ctx, h, boxes, false, answers)
		}
	}
	follow(next)
	s := rp.situation(h, answers)
	if vouching := custody.Decide(s).Vouching; !custody.Whole(vouching) && (doubtful || len(vouching) < custody.FloorBoxes-1) {
		hinted := slices.DeleteFunc(slices.Clone(h.hint), func(box roster.Box) bool { return rp.cfg.Net.Link(box).Suspect })
		follow(append(hinted, rp.Locate(ctx, h.record())...))
		s = rp.situation(h, answers)
	}
	return s
}

// askAll asks at once the boxes that answers doesn't cover yet, adds what they say, and returns the others that they named.
func (rp *Repairer) askAll(ctx context.Context, h *holding, boxes []roster.Box, verify bool, answers map[roster.Box]custody.Report) (named []roster.Box) {
	members := rp.cfg.Ledger.Roster()
	request := rp.copyReport(h)
	request.Verify = verify
	var asks sync.WaitGroup
	var mu sync.Mutex
	for _, box := range boxes {
		member, enrolled := members.Lookup(box)
		mu.Lock()
		_, asked := answers[box]
		fresh := enrolled && !asked && box != rp.self.Box && len(answers) < maxHolders
		if fresh {
			answers[box] = custody.Report{Member: member, CopyState: custody.Silent}
		}
		mu.Unlock()
		if fresh {
			asks.Go(func() {
				reply := rp.ask(ctx, h, box, request)
				mu.Lock()
				defer mu.Unlock()
				answers[box] = custody.Report{Member: member, CopyState: reply.CopyState, Verified: reply.Verify}
				named = append(named, reply.Others[:min(len(reply.Others), maxHolders)]...)
			})
		}
	}
	asks.Wait()
	return named
}

// ask puts the question to one box, and believes the answer. A box that can't answer is
// given the benefit of the doubt: it is watched as a holder, and replaced if it stays silent.
func (rp *Repairer) ask(ctx context.Context, h *holding, box roster.Box, request copyReport) copyReport {
	rp.mu.Lock()
	silent := rp.coHolderLocked(box).silent()
	rp.mu.Unlock()
	reply := copyReport{CopyState: custody.Silent}
	if !silent || !rp.cfg.Net.Link(box).Suspect {
		said, err := call[copyReport](ctx, rp, box, peer.KindAsk, request, askTimeout)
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
		rp.believeLocked(h, box, reply.CopyState)
	}
	return reply
}

// believeLocked takes a box's word about its own copy, and reports whether it was news.
func (rp *Repairer) believeLocked(h *holding, box roster.Box, copyState custody.CopyState) bool {
	switch copyState {
	case custody.Rotten:
		if !rp.unlinkLocked(h, box) {
			return false
		}
		rp.enqueueLocked(h, settleDelay).emptied = box
		return true
	case custody.Lacks:
		return rp.unlinkLocked(h, box)
	}
	return rp.linkLocked(h, box)
}

// answer says where this box stands on a version, and learns from the question.
func (rp *Repairer) answer(ctx context.Context, from roster.Box, asked copyReport) (copyReport, error) {
	rec, ok := rp.await(ctx, asked.Version)
	if !ok {
		return copyReport{Version: asked.Version, CopyState: custody.Unsure}, nil
	}
	members := rp.cfg.Ledger.Roster()
	_, enrolled := members.Lookup(from)
	rp.mu.Lock()
	h := rp.bindFromHintLocked(rec)
	if h != nil && enrolled {
		if rp.believeLocked(h, from, asked.CopyState) {
			rp.enqueueLocked(h, settleDelay)
		}
		rp.noteReportedLocked(h, asked.Others, members)
	}
	rp.mu.Unlock()
	if h == nil {
		return copyReport{Version: rec.Version, CopyState: custody.Lacks, Others: rp.registry.list(rec.Version)}, nil
	}
	verified := false
	if asked.Verify {
		leave, err := enter(ctx, rp.verifying)
		if err != nil {
			return copyReport{}, err
		}
		verified = rp.cfg.Floor.Verify(rec) == nil
		leave()
	}
	reply := rp.copyReport(h)
	reply.Verify = verified
	return reply, nil
}

// noteReportedLocked keeps second-hand reports of holders that this box doesn't know of, to be checked at first hand.
func (rp *Repairer) noteReportedLocked(h *holding, boxes []roster.Box, members *roster.Roster) {
	for _, box := range boxes[:min(len(boxes), maxHolders)] {
		if _, enrolled := members.Lookup(box); !enrolled || box == rp.self.Box || slices.Contains(h.others, box) {
			continue
		}
		if t := rp.enqueueLocked(h, settleDelay); len(t.reportedHolders) < maxHolders && !slices.Contains(t.reportedHolders, box) {
			t.reportedHolders = append(t.reportedHolders, box)
		}
	}
}

// await finds the record of a version that another box has named, catching up with the ledger if need be.
func (rp *Repairer) await(ctx context.Context, v object.Version) (object.Record, bool) {
	rec, found, released := rp.lookup(v)
	if !found && !released {
		ctx, cancel := context.WithTimeout(ctx, catchUpPatience)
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
	return copyReport{Version: h.version, CopyState: rp.copyStateLocked(h), Others: slices.Clone(h.others)}
}

// tell sends a report to the boxes that it names. If it is lost, their digests will disagree.
func (rp *Repairer) tell(w copyReport) {
	m := message(peer.KindAsk, w)
	for _, box := range w.Others {
		rp.cfg.Net.Send(box, m)
	}
}

// situation joins this box's beliefs with the answers that it has just had, which may be nil.
func (rp *Repairer) situation(h *holding, answers map[roster.Box]custody.Report) custody.Situation {
	members := rp.cfg.Ledger.Roster()
	rp.mu.Lock()
	defer rp.mu.Unlock()
	s := custody.Situation{Self: rp.self.Box, Version: h.version, Hint: h.hint}
	s.Reports = append(s.Reports, custody.Report{Member: rp.self, CopyState: rp.copyStateLocked(h)})
	for _, box := range h.others {
		member, enrolled := members.Lookup(box)
		if !enrolled {
			continue
		}
		f, report := rp.coHolders[box], custody.Report{Member: member, CopyState: custody.Holds}
		if answer, ok := answers[box]; ok && answer.CopyState != custody.Lacks && answer.CopyState != custody.Rotten {
			report = answer
		} else if f.silent() {
			report.CopyState = custody.Silent
		}
		if report.CopyState == custody.Silent {
			report.Silence, report.Flaps, s.InMinority = f.silence, f.flaps, rp.inMinorityLocked(members)
		}
		s.Reports = append(s.Reports, report)
	}
	if t := rp.work[h.version]; t != nil {
		s.Emptied = t.emptied
		if !t.dueSince.IsZero() {
			s.Short = time.Since(t.dueSince)
		}
	}
	return s
}
