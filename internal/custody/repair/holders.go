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
func (k *Repairer) pollHolders(ctx context.Context, h *holding) custody.Situation {
	k.mu.Lock()
	next, doubtful := slices.Clone(h.others), h.guessed
	if t := k.work[h.version]; t != nil {
		next, t.reportedHolders = append(next, t.reportedHolders...), nil
	}
	k.mu.Unlock()
	answers := map[roster.Box]custody.Report{}
	follow := func(boxes []roster.Box) {
		for range pollRounds {
			boxes = k.askAll(ctx, h, boxes, false, answers)
		}
	}
	follow(next)
	s := k.situation(h, answers)
	if vouching := custody.Decide(s).Vouching; !custody.Whole(vouching) && (doubtful || len(vouching) < custody.FloorBoxes-1) {
		hinted := slices.DeleteFunc(slices.Clone(h.hint), func(box roster.Box) bool { return k.cfg.Net.Link(box).Suspect })
		follow(append(hinted, k.Locate(ctx, h.record())...))
		s = k.situation(h, answers)
	}
	return s
}

// askAll asks at once the boxes that answers doesn't cover yet, adds what they say, and returns the others that they named.
func (k *Repairer) askAll(ctx context.Context, h *holding, boxes []roster.Box, verify bool, answers map[roster.Box]custody.Report) (named []roster.Box) {
	members := k.cfg.Ledger.Roster()
	request := k.copyReport(h)
	request.Verify = verify
	var asks sync.WaitGroup
	var mu sync.Mutex
	for _, box := range boxes {
		member, enrolled := members.Lookup(box)
		mu.Lock()
		_, asked := answers[box]
		fresh := enrolled && !asked && box != k.self.Box && len(answers) < maxHolders
		if fresh {
			answers[box] = custody.Report{Member: member, CopyState: custody.Silent}
		}
		mu.Unlock()
		if fresh {
			asks.Go(func() {
				reply := k.ask(ctx, h, box, request)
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
func (k *Repairer) ask(ctx context.Context, h *holding, box roster.Box, request copyReport) copyReport {
	k.mu.Lock()
	silent := k.coHolderLocked(box).silent()
	k.mu.Unlock()
	reply := copyReport{CopyState: custody.Silent}
	if !silent || !k.cfg.Net.Link(box).Suspect {
		said, err := call[copyReport](ctx, k, box, peer.KindAsk, request, askTimeout)
		if err == nil && said.CopyState < custody.Silent {
			k.heard(box)
			reply = said
		} else if ctx.Err() == nil && !refused(err) {
			k.missed(box)
		}
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.copies[h.version] == h {
		k.believeLocked(h, box, reply.CopyState)
	}
	return reply
}

// believeLocked takes a box's word about its own copy, and reports whether it was news.
func (k *Repairer) believeLocked(h *holding, box roster.Box, copyState custody.CopyState) bool {
	switch copyState {
	case custody.Rotten:
		if !k.unlinkLocked(h, box) {
			return false
		}
		k.enqueueLocked(h, settleDelay).emptied = box
		return true
	case custody.Lacks:
		return k.unlinkLocked(h, box)
	}
	return k.linkLocked(h, box)
}

// answer says where this box stands on a version, and learns from the question.
func (k *Repairer) answer(ctx context.Context, from roster.Box, asked copyReport) (copyReport, error) {
	rec, ok := k.await(ctx, asked.Version)
	if !ok {
		return copyReport{Version: asked.Version, CopyState: custody.Unsure}, nil
	}
	members := k.cfg.Ledger.Roster()
	_, enrolled := members.Lookup(from)
	k.mu.Lock()
	h := k.bindFromHintLocked(rec)
	if h != nil && enrolled {
		if k.believeLocked(h, from, asked.CopyState) {
			k.enqueueLocked(h, settleDelay)
		}
		k.noteReportedLocked(h, asked.Others, members)
	}
	k.mu.Unlock()
	if h == nil {
		return copyReport{Version: rec.Version, CopyState: custody.Lacks, Others: k.registry.list(rec.Version)}, nil
	}
	verified := false
	if asked.Verify {
		leave, err := enter(ctx, k.verifying)
		if err != nil {
			return copyReport{}, err
		}
		verified = k.cfg.Floor.Verify(rec) == nil
		leave()
	}
	reply := k.copyReport(h)
	reply.Verify = verified
	return reply, nil
}

// noteReportedLocked keeps second-hand reports of holders that this box doesn't know of, to be checked at first hand.
func (k *Repairer) noteReportedLocked(h *holding, boxes []roster.Box, members *roster.Roster) {
	for _, box := range boxes[:min(len(boxes), maxHolders)] {
		if _, enrolled := members.Lookup(box); !enrolled || box == k.self.Box || slices.Contains(h.others, box) {
			continue
		}
		if t := k.enqueueLocked(h, settleDelay); len(t.reportedHolders) < maxHolders && !slices.Contains(t.reportedHolders, box) {
			t.reportedHolders = append(t.reportedHolders, box)
		}
	}
}

// await finds the record of a version that another box has named, catching up with the ledger if need be.
func (k *Repairer) await(ctx context.Context, v object.Version) (object.Record, bool) {
	rec, found, released := k.lookup(v)
	if !found && !released {
		ctx, cancel := context.WithTimeout(ctx, catchUpPatience)
		defer cancel()
		if k.cfg.Ledger.Await(ctx, v) == nil {
			rec, found, _ = k.lookup(v)
		}
	}
	return rec, found
}

// copyReport is what this box has to say about a version that it holds, or lately held.
func (k *Repairer) copyReport(h *holding) copyReport {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.copies[h.version] != h {
		return copyReport{Version: h.version, CopyState: custody.Lacks}
	}
	return copyReport{Version: h.version, CopyState: k.copyStateLocked(h), Others: slices.Clone(h.others)}
}

// tell sends a report to the boxes that it names. If it is lost, their digests will disagree.
func (k *Repairer) tell(w copyReport) {
	m := message(peer.KindAsk, w)
	for _, box := range w.Others {
		k.cfg.Net.Send(box, m)
	}
}

// situation joins this box's beliefs with the answers that it has just had, which may be nil.
func (k *Repairer) situation(h *holding, answers map[roster.Box]custody.Report) custody.Situation {
	members := k.cfg.Ledger.Roster()
	k.mu.Lock()
	defer k.mu.Unlock()
	s := custody.Situation{Self: k.self.Box, Version: h.version, Hint: h.hint}
	s.Reports = append(s.Reports, custody.Report{Member: k.self, CopyState: k.copyStateLocked(h)})
	for _, box := range h.others {
		member, enrolled := members.Lookup(box)
		if !enrolled {
			continue
		}
		f, report := k.coHolders[box], custody.Report{Member: member, CopyState: custody.Holds}
		if answer, ok := answers[box]; ok && answer.CopyState != custody.Lacks && answer.CopyState != custody.Rotten {
			report = answer
		} else if f.silent() {
			report.CopyState = custody.Silent
		}
		if report.CopyState == custody.Silent {
			report.Silence, report.Flaps, s.InMinority = f.silence, f.flaps, k.inMinorityLocked(members)
		}
		s.Reports = append(s.Reports, report)
	}
	if t := k.work[h.version]; t != nil {
		s.Emptied = t.emptied
		if !t.dueSince.IsZero() {
			s.Short = time.Since(t.dueSince)
		}
	}
	return s
}
