package recovery

import (
	"context"

	"harborline.example/tidewater/internal/ledger/witness"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// AddOwnHalt takes note of any earlier recovery that has halted the box whose ledger is in dir.
func (s *Search) AddOwnHalt(dir string) error {
	h, err := witness.ReadHalt(dir, s.report.Own)
	s.report.LatestEpoch = max(s.report.LatestEpoch, h.Opening)
	return err
}

// askStandings finds out which of the boxes that have answered can be halted, and of which earlier recoveries they know.
func (s *Search) askStandings(ctx context.Context, net peer.Network) {
	standings := askEach(s.haltable(), func(box roster.Box) witness.Standing {
		r := s.replies[box]
		r.standing = r.swapHalt(ctx, net, nil)
		return r.standing
	})
	for _, standing := range standings {
		s.report.othersReached = max(s.report.othersReached, standing.Reached)
		if s.cfg.Signer.Verify(standing.Halt.Statement(), standing.Halt.Seal) {
			s.report.LatestEpoch = max(s.report.LatestEpoch, standing.Halt.Opening)
		}
	}
}

// Halt stops every box that has answered from acknowledging anything more before an epoch, and then takes all that each has.
func (s *Search) Halt(ctx context.Context, net peer.Network, epoch uint64) (err error) {
	h := witness.Halt{By: net.Self().Box, Opening: epoch}
	h.Seal, err = s.cfg.Signer.Sign(h.Statement())
	if err != nil {
		return err
	}
	boxes := s.haltable()
	askEach(boxes, func(box roster.Box) witness.Standing { return s.replies[box].swapHalt(ctx, net, &h) })
	for _, box := range s.askAndTake(ctx, net, boxes) {
		s.replies[box].unhalted = true // it may have acknowledged more before it stopped
	}
	return ctx.Err()
}

// UndoHalt puts each box that it can reach back as it was, when the recovery is not to go ahead after all.
func (s *Search) UndoHalt(ctx context.Context, net peer.Network) {
	askEach(s.haltable(), func(box roster.Box) witness.Standing {
		r := s.replies[box]
		return r.swapHalt(ctx, net, &r.standing.Halt)
	})
}

// haltable lists the boxes that have answered, and keep this ledger.
func (s *Search) haltable() (boxes []roster.Box) {
	for box, r := range s.replies {
		if r.answered && !r.otherLedger {
			boxes = append(boxes, box)
		}
	}
	return boxes
}

func (r *reply) swapHalt(ctx context.Context, net peer.Network, h *witness.Halt) witness.Standing {
	ctx, cancel := context.WithTimeout(ctx, headTime)
	defer cancel()
	standing, err := witness.SwapHalt(ctx, net, r.box, h)
	r.unhalted = err != nil
	return standing
}
