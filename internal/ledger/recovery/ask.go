package recovery

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/ledger/follow"
	"harborline.example/tidewater/internal/ledger/snapshot"
	"harborline.example/tidewater/internal/ledger/witness"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// headTime is allowed for a cold connection and two polls. A box that takes longer is silent.
	headTime = 8 * time.Second
	// runTime is allowed for an answer that is full of entries, over a thin link.
	runTime = 30 * time.Second
	// sourceTime is allowed for all that one box gives, so that a stolen one can't hold a recovery up for ever.
	sourceTime = 30 * time.Minute
	// maxAsking is how many boxes are asked at once. If all 4,000 are silent, that takes two minutes at most.
	maxAsking = 256
	// dialInTime is allowed for boxes behind NAT to dial this one. One that is cut off tries a trusted box every 500 ms.
	dialInTime = 8 * time.Second
	dialInPoll = 100 * time.Millisecond
	// maxQuestions is how often a box is asked that has a connection, and gives no answer.
	maxQuestions = 3
)

// A head is a box's answer. Its mark is signed, or only a position on a trusted box's word, or zero.
type head struct {
	box     roster.Box
	mark    chain.Mark
	trusted bool
	// The rest are as in a follow.Offer.
	answered, otherLedger, led bool
}

// A reply is a box's latest answer, and what came of it.
type reply struct {
	head
	standing                     witness.Standing
	questions                    int
	parted, unobtained, unhalted bool
}

// betterSourceFirst puts the latest epoch first. Within one, a trusted box's snapshot may be what an ordinary box's log goes on from.
func betterSourceFirst(a, b head) int {
	byEpoch := cmp.Compare(object.Epoch(b.mark.Position), object.Epoch(a.mark.Position))
	switch {
	case byEpoch != 0:
		return byEpoch
	case a.trusted && !b.trusted:
		return -1
	case b.trusted && !a.trusted:
		return +1
	}
	return cmp.Compare(b.mark.Position, a.mark.Position)
}

// Met tells the Search of a box that has shown its certificate. No history so far may name it.
func (s *Search) Met(box roster.Box) { s.met.Store(box, true) }

// Ask puts the question to every box that any history so far has named, or that dials this one, and takes what the furthest of them have.
func (s *Search) Ask(ctx context.Context, net peer.Network, takesDials bool) error {
	s.self = net.Self().Box
	for began := time.Now(); ctx.Err() == nil; {
		boxes := s.toAsk(net)
		if len(boxes) > 0 {
			s.askAndTake(ctx, net, boxes)
			continue
		}
		if s.salvage() {
			continue
		}
		if !takesDials || time.Since(began) > dialInTime || !s.expectsDials() {
			break
		}
		sleep.For(ctx, dialInPoll)
	}
	s.askStandings(ctx, net)
	if s.takeSalvaged(ctx, net) {
		return s.Ask(ctx, net, takesDials) // the longer history may name more boxes
	}
	return ctx.Err()
}

// takeSalvaged asks each box that once had more for what it has behind damage, and reports whether any gave something.
func (s *Search) takeSalvaged(ctx context.Context, net peer.Network) bool {
	before := s.Catalog().Position()
	for box, r := range s.replies {
		_ = s.extend(string(box), r.standing.Reached, func(after object.Version) (chain.Run, error) { // most have lost those entries for good
			ctx, cancel := context.WithTimeout(ctx, runTime)
			defer cancel()
			offer, err := follow.FetchSalvaged(ctx, net, box, s.best.Load().Origin(), after)
			return offer.Run, err
		})
	}
	return s.Catalog().Position() > before
}

// toAsk lists the boxes that have not been asked, and the silent ones that have a connection now.
func (s *Search) toAsk(net peer.Network) []roster.Box {
	wanted := map[roster.Box]bool{}
	for _, m := range slices.Concat(s.Catalog().Roster().Members(), s.cfg.Seeds) {
		if s.replies[m.Box] == nil {
			wanted[m.Box] = true
		}
	}
	for key := range s.met.Range {
		box := key.(roster.Box)
		r := s.replies[box]
		if (r == nil || !r.answered && r.questions < maxQuestions) && net.Link(box).Warm {
			wanted[box] = true
		}
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(wanted)), func(box roster.Box) bool { return box == net.Self().Box || s.Catalog().Revoked(box) })
}

// expectsDials reports whether a box may have yet to dial: one that is behind NAT, or that joined after the best history so far had ended.
func (s *Search) expectsDials() bool {
	report := s.Report()
	return report.mayHaveGoneOn || len(report.Hidden) > 0
}

// areMostVotersUnheard reports whether a majority of the best history's voters have shown no ledger.
func (s *Search) areMostVotersUnheard() bool {
	voters := s.Catalog().Summary().VoterSet.Voters()
	heard := 0
	for _, box := range voters {
		r := s.replies[box]
		if r != nil && r.mark.Position > 0 || box == s.self && s.report.Own > 0 {
			heard++
		}
	}
	return heard == 0 || len(voters)-heard > len(voters)/2
}

// askAndTake takes what some boxes have, and lists those that were silent.
func (s *Search) askAndTake(ctx context.Context, net peer.Network, boxes []roster.Box) (silent []roster.Box) {
	heads := askEach(boxes, func(box roster.Box) head { return s.askHead(ctx, net, box) })
	slices.SortStableFunc(heads, betterSourceFirst)
	for _, h := range heads {
		r := cmp.Or(s.replies[h.box], &reply{})
		s.replies[h.box] = r
		r.questions++
		if !h.answered {
			silent = append(silent, h.box)
			continue
		}
		r.head = h
		if !h.otherLedger {
			s.noteEpoch(h.mark.Position)
			s.takeFrom(ctx, net, r)
		}
	}
	return silent
}

func askEach[T any](boxes []roster.Box, ask func(roster.Box) T) []T {
	answers := make([]T, len(boxes))
	var asking errgroup.Group
	asking.SetLimit(maxAsking)
	for i, box := range boxes {
		asking.Go(func() error {
			answers[i] = ask(box)
			return nil
		})
	}
	_ = asking.Wait() // none fails
	return answers
}

// reportReplies sorts the boxes by how they stand to the history that a report is of.
func (s *Search) reportReplies(report *Report) {
	for _, box := range slices.Sorted(maps.Keys(s.replies)) {
		r := s.replies[box]
		if !r.answered {
			report.Silent = append(report.Silent, box)
			member, _ := s.Catalog().Roster().Lookup(box)
			if member.Hidden() {
				report.Hidden = append(report.Hidden, box)
			}
			continue
		}
		report.Answered++
		if r.mark.Position == 0 {
			report.emptied++
		}
		if r.led {
			report.Led = append(report.Led, box)
		}
		if r.led && r.trusted && r.unhalted {
			report.Unhalted = append(report.Unhalted, box)
		}
		listed := Head{Box: box, Position: r.mark.Position}
		if r.parted || r.otherLedger || s.Catalog().GivenUp(listed.Position) {
			report.Parted = append(report.Parted, listed)
		} else if r.unobtained && listed.Position > report.Position {
			report.Unobtained = append(report.Unobtained, listed)
		}
	}
}

func (s *Search) askHead(ctx context.Context, net peer.Network, box roster.Box) head {
	ctx, cancel := context.WithTimeout(ctx, headTime)
	defer cancel()
	offer, err := follow.FetchHead(ctx, net, box, s.best.Load().Origin())
	h := head{box: box, trusted: s.isTrusted(box), answered: err == nil, otherLedger: offer.OtherLedger, led: offer.Led}
	if s.cfg.Signer.Verify(chain.Committed(offer.Run.Head), offer.Run.Seal) {
		h.mark = offer.Run.Head
	} else if h.trusted { // it has had no entry since a snapshot
		h.mark.Position = offer.Position
	}
	return h
}

func (s *Search) isTrusted(box roster.Box) bool {
	if m, known := s.Catalog().EverEnrolled(box); known {
		return m.Trusted
	}
	for _, seed := range s.cfg.Seeds {
		if seed.Box == box {
			return seed.Trusted
		}
	}
	return false
}

// takeFrom takes what a box has beyond the best history: its entries or, if those don't join up, its snapshot.
func (s *Search) takeFrom(ctx context.Context, net peer.Network, r *reply) {
	h := r.head
	ctx, cancel := context.WithTimeout(ctx, sourceTime)
	defer cancel()
	parted, err := s.takeEntries(ctx, net, h)
	maySupersede := !s.isChosen && object.Epoch(h.mark.Position) > object.Epoch(s.Catalog().Position())
	if errors.Is(err, chain.ErrForgotten) || parted && maySupersede {
		parted, err = s.takeSnapshot(ctx, net, h)
	}
	r.parted = parted
	r.unobtained = err != nil
}

func (s *Search) takeEntries(ctx context.Context, net peer.Network, h head) (parted bool, _ error) {
	best := s.best.Load()
	if h.mark.Position <= best.Position() {
		isSigned := h.mark.Term != 0
		return best.Catalog.GivenUp(h.mark.Position) || isSigned && best.Contradicts(h.mark), nil
	}
	err := s.extend(string(h.box), h.mark.Position, func(after object.Version) (chain.Run, error) {
		ctx, cancel := context.WithTimeout(ctx, runTime)
		defer cancel()
		offer, err := follow.Fetch(ctx, net, h.box, best.Origin(), after)
		if offer.Forgotten {
			err = chain.ErrForgotten
		}
		return offer.Run, err
	})
	return errors.Is(err, chain.ErrDiverged), err
}

// takeSnapshot asks only a trusted box, since no other can make one.
func (s *Search) takeSnapshot(ctx context.Context, net peer.Network, h head) (parted bool, _ error) {
	if !h.trusted {
		return false, chain.ErrForgotten
	}
	c, err := s.openScratch(func(string) error { return nil })
	if err == nil {
		err = snapshot.Fetch(ctx, net, h.box, c.dir, c.Replica)
	}
	if err != nil {
		return false, err
	}
	if s.offer(c, string(h.box)) {
		return true, nil
	}
	return s.takeEntries(ctx, net, h) // the snapshot may have been made a while ago
}
