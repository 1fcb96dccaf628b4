package ledger_test

import (
	"testing"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

func TestARecoveryOfALedgerFromBeforeFormat4WaitsForNoUpgrade(t *testing.T) {
	simulate(t, threeOfFiveTrusted, func(n *network) {
		box := n.all[0]
		n.kill(n.all...)
		n.wipe(box)
		n.foundBeforeFormat4(box)
		n.recoverOn(box)
		n.headOf(n.config(box).Dir, func(r *replica.Replica) error {
			if s := r.Catalog.Summary(); s.Format != catalog.NewestFormat || !s.VoterSet.Forming || !r.Catalog.ErasuresFrozen() {
				n.Errorf("the new epoch opens as %+v", s)
			}
			return nil
		})
	})
}

func TestRevokingABoxWhoseJoinARecoveryGaveUpEndsEarlierJoinTokensThoughItStayedAway(t *testing.T) {
	simulate(t, threeOfFiveTrusted, func(n *network) {
		box := n.all[0]
		admission := roster.Admission{Token: "the-quays", AnyName: true, MadeUnix: n.at(box).Now().Unix() - 1}
		n.kill(n.all...)
		n.recoverOn(box)
		n.start(n.all...)
		n.settle(3)
		n.must(n.at(box).Revoke(n.Context(), "quay-1"))
		err := n.at(box).Admit(n.Context(), roster.Member{Box: "quay-2", Site: "quay"}, admission)
		if reason(err) != object.Unauthenticated {
			n.Errorf("a join by an earlier token gave %v", err)
		}
	})
}
