package repair

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/roster"
)

// Two holders that choose different boxes for one copy can't tell each other from a thief with an accomplice. So each of
// the two boxes hands its copy on by lot. Both come to the same box, which then has the word of two lineages.

// maxDisputes is how many disputed copies are moved at once, and how many more may wait for that.
const maxDisputes = 32

// betterByLot lists the boxes in reach that this one should hand a disputed copy to. The list is never cut short:
// if the first on it were all full, the two sides would not meet. Its length does not grow with the network.
func (rp *Repairer) betterByLot(s custody.Situation, staying []roster.Member) []roster.Member {
	return slices.DeleteFunc(s.Lot(rp.cfg.Ledger.Roster(), staying), func(m roster.Member) bool { return rp.cfg.Net.Link(m.Box).Suspect })
}

// pressDispute moves this box's disputed copy, if it may have somewhere better to go. Otherwise its rival must move, and may not know:
// one that was named while it ran a build from before lineages has none. So this box asks to be the rover.
// That is seldom granted, but its entry brings every box the leader's lineages.
func (rp *Repairer) pressDispute(h *holding, s custody.Situation, plan custody.Plan) outcome {
	if len(s.Lot(rp.cfg.Ledger.Roster(), plan.Staying)) > 0 {
		rp.yield(h)
		return failed
	}
	rp.AskToRove(h.version) // it is asked for again while the dispute lasts
	return stuck
}

// yield has a disputed copy moved, unless too many are waiting. Either way the version will be reconciled again.
func (rp *Repairer) yield(h *holding) {
	select {
	case rp.disputed <- h:
	default:
	}
}

// settleDisputes makes those moves. They take SpreadTime, for which no repair should wait.
func (rp *Repairer) settleDisputes(ctx context.Context) {
	var moves errgroup.Group
	moves.SetLimit(maxDisputes)
	for {
		select {
		case h := <-rp.disputed:
			moves.Go(func() error {
				m, err := rp.beginMove(ctx, h.record(), migrationFillPercent, rp.betterByLot)
				if err != nil {
					return err
				}
				return m.finish(ctx)
			})
		case <-ctx.Done():
			_ = moves.Wait() // a move that failed has left its version to be reconciled
			return
		}
	}
}
