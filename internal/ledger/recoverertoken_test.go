package ledger_test

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

func TestRevokingTheBoxThatRecoveredEndsItsJoinToken(t *testing.T) {
	simulate(t, shape{sites: 5, boxes: 1}, func(n *network) {
		box := n.all[1]
		admission := roster.Admission{Token: "the-quays", AnyName: true, MadeUnix: n.at(box).Now().Unix()}
		member, _ := n.at(box).Roster().Lookup(box)
		n.must(n.at(box).Admit(n.Context(), member, admission))
		time.Sleep(time.Second)
		n.kill(n.all...)
		n.recoverOn(box)
		n.start(n.all...)
		n.settle(5)
		other := n.at(n.all[0])
		n.must(other.Revoke(n.Context(), box))
		err := other.Admit(n.Context(), roster.Member{Box: "quay-2", Site: "quay"}, admission)
		if reason(err) != object.Unauthenticated {
			n.Errorf("a join by its token gave %v", err)
		}
	})
}
