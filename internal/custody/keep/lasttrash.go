package keep

import (
	"cmp"
	"context"
	"slices"
	"time"

	"harborline.example/tidewater/internal/custody/trash"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// lastTrashTime is enough to ask after some millions of files, over the longest link.
const lastTrashTime = 5 * time.Minute

// LastTrash implements repair.TrustedHolders.
func (k *TrustedHolder) LastTrash(ctx context.Context, box roster.Box) (int, error) {
	m, _ := k.cfg.Ledger.Roster().Lookup(box)
	if !m.Trusted {
		return 0, nil
	}
	if box == k.self.Box {
		return k.countLastTrash(ctx)
	}
	_, err := call[surveyReply](ctx, k.cfg.Net, box, peer.KindKeptSurvey, survey{}, askTimeout)
	if err != nil {
		return 0, cmp.Or(ctx.Err(), k.checkCanHaveNoTrash(box))
	}
	question := survey{CountLastTrash: true}
	reply, err := call[surveyReply](ctx, k.cfg.Net, box, peer.KindKeptSurvey, question, lastTrashTime)
	if err != nil {
		const advice = "try again, or give them up with --force"
		return 0, object.Refuse(object.NotNow, "%s has not said which trash files only it has (%v); %s", box, err, advice)
	}
	return reply.LastTrash, nil
}

// checkCanHaveNoTrash is for a silent box. No other knows which files it has, and any may be the last, since each box drops its own for room.
func (k *TrustedHolder) checkCanHaveNoTrash(box roster.Box) error {
	hasOwnTrash := k.shelf != nil && k.shelf.trash.Count() > 0
	if k.cfg.Ledger.LastErasureByRule() == 0 && !hasOwnTrash {
		return nil
	}
	return object.Refuse(object.ConditionFailed, "%s was not revoked. It has no live version's last copy, but it is silent, and may have "+
		"the only copies of files that a rule erased; start it, or if it is gone for good, give those up with --force", box)
}

// countLastTrash counts the files that a rule erased and that no other trusted holder in reach
// has, and has them offered to the others.
func (k *TrustedHolder) countLastTrash(ctx context.Context) (last int, _ error) {
	isAnother := func(m roster.Member) bool { return m.Box != k.self.Box }
	err := k.eachTrashPage(ctx, func(page []trash.File) {
		for i, found := range k.surveyTrash(ctx, page) {
			if slices.ContainsFunc(slices.Concat(found.trash, found.cleared, found.floor, found.kept), isAnother) {
				continue
			}
			own, err := k.shelf.trash.Find(page[i].Upload)
			if err != nil || own.Best() >= trash.Cleared {
				last++
			}
		}
	})
	if last > 0 {
		k.needsReholding.Store(true)
	}
	return last, err
}
