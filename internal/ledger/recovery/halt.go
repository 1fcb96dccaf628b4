package recovery

import (
	"context"

	"harborline.example/tidewater/internal/ledger/witness"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// Halt stops every box that has answered from acknowledging anything more, and then takes all that each has.
func (s *Search) Halt(ctx context.Context, net peer.Network) error {
	var boxes []roster.Box
	for box, r := range s.replies {
		if r.answered && !r.otherLedger {
			boxes = append(boxes, box)
		}
	}
	epoch := object.Epoch(s.Catalog().Position())
	for _, box := range boxes {
		epoch = max(epoch, object.Epoch(s.replies[box].mark.Position))
	}
	type result struct {
		reached object.Version
		err     error
	}
	results := askEach(boxes, func(box roster.Box) (r result) {
		ctx, cancel := context.WithTimeout(ctx, headTime)
		defer cancel()
		r.reached, r.err = witness.Halt(ctx, net, box, epoch)
		return r
	})
	for i, box := range boxes {
		s.replies[box].unhalted = results[i].err != nil
		s.report.othersReached = max(s.report.othersReached, results[i].reached)
	}
	for _, box := range s.askAndTake(ctx, net, boxes) {
		s.replies[box].unhalted = true // it may have acknowledged more before it stopped
	}
	return ctx.Err()
}
