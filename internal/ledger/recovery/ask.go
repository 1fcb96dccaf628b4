package recovery

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/ledger/follow"
	"harborline.example/tidewater/internal/ledger/snapshot"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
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
)

// A head is a box's answer. Its mark is signed, or only a position on a trusted box's word, or zero.
type head struct {
	box     roster.Box
	mark    chain.Mark
	trusted bool
	// The rest are as in a follow.Offer.
	answered, otherLedger, led bool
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

// askHeads returns the heads of those of some boxes that answer, and keep this ledger.
func (s *Search) askHeads(ctx context.Context, net peer.Network, boxes []roster.Box) (found []head) {
	heads := make([]head, len(boxes))
	var asking errgroup.Group
	asking.SetLimit(maxAsking)
	for i, box := range boxes {
		asking.Go(func() error {
			heads[i] = s.askHead(ctx, net, box)
			return nil
		})
	}
	_ = asking.Wait() // none fails
	for _, h := range heads {
		if !h.answered {
			s.report.Silent = append(s.report.Silent, h.box)
			continue
		}
		s.report.Answered++
		if h.led {
			s.report.Led = append(s.report.Led, h.box)
		}
		if h.otherLedger {
			s.report.Parted = append(s.report.Parted, Head{Box: h.box})
			continue
		}
		s.noteEpoch(h.mark.Position)
		found = append(found, h)
	}
	return found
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
func (s *Search) takeFrom(ctx context.Context, net peer.Network, h head) {
	ctx, cancel := context.WithTimeout(ctx, sourceTime)
	defer cancel()
	parted, err := s.takeEntries(ctx, net, h)
	maySupersede := !s.isChosen && object.Epoch(h.mark.Position) > object.Epoch(s.Catalog().Position())
	if errors.Is(err, chain.ErrForgotten) || parted && maySupersede {
		parted, err = s.takeSnapshot(ctx, net, h)
	}
	listed := Head{Box: h.box, Position: h.mark.Position}
	if parted {
		s.report.Parted = append(s.report.Parted, listed)
	} else if err != nil {
		s.report.Unobtained = append(s.report.Unobtained, listed)
	}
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
