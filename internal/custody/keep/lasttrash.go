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

const (
	// lastTrashTime is enough to ask after some millions of files, over the longest link.
	lastTrashTime = 5 * time.Minute
	// respreadTime is left to the trusted holders, after one has gone, to have their trash in two sites again.
	respreadTime = 2 * time.Minute
)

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
		return 0, cmp.Or(ctx.Err(), k.checkTrashIsElsewhere(ctx, box))
	}
	question := survey{CountLastTrash: true}
	reply, err := call[surveyReply](ctx, k.cfg.Net, box, peer.KindKeptSurvey, question, lastTrashTime)
	if err != nil {
		const advice = "try again, or give them up with --force"
		return 0, object.Refuse(object.NotNow, "%s has not said which trash files only it has (%v); %s", box, err, advice)
	}
	return reply.LastTrash, nil
}

// checkTrashIsElsewhere is for a silent box, whose files can't be counted. Each of them has a second on another
// trusted holder, so none goes with it if all those answer, and it has outlasted any that has gone.
func (k *TrustedHolder) checkTrashIsElsewhere(ctx context.Context, box roster.Box) error {
	if k.cfg.Ledger.LastErasureByRule() == 0 {
		return nil
	}
	const advice = "start it; if it is gone for good, give them up with --force"
	members := k.membership()
	for _, m := range members.trustedHolders {
		if m.Box == box {
			continue
		}
		if _, err := k.ask(ctx, m.Box, survey{}); err != nil {
			return object.Refuse(object.ConditionFailed, "%s was not revoked, because it and %s are both silent, "+
				"and may have the only copies of files that a rule erased; %s", box, m.Box, advice)
		}
	}
	heard := k.peers.get(box).keptUp
	if heard.IsZero() || heard.Sub(members.lostHolderAt) < respreadTime {
		return object.Refuse(object.ConditionFailed, "%s was not revoked, because it is silent, "+
			"and nothing shows that another box has the files in its trash; %s", box, advice)
	}
	return nil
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
