package ledger_test

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/api/caller"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/ledger/catalog"
)

func TestAVouchLapsesWhenItsBoxHearsOfARevocationThatItHadMissed(t *testing.T) {
	simulate(t, fiveInOneBoot, func(n *network) {
		leader := n.status().Leader
		others := without(n.all, leader)
		third := others[2]
		keyring := access.New(n.at(leader), []byte("secret"))
		keys, err := keyring.Create(n.Context(), access.Grant{Role: access.Admin})
		n.must(err)
		n.kill(third)
		n.must(keyring.Revoke(n.Context(), keys.AccessKey))
		n.kill(others[:2]...)
		time.Sleep(5 * time.Second)
		n.clearNotes(third)
		n.Isolate(third)
		n.start(third)
		time.Sleep(10 * time.Second)
		n.require(n.at(third).Vouch(n.Context()))
		n.Heal()
		n.expectNoPublish(leader)
		if !access.New(n.at(third), nil).Revoked(keys.AccessKey) {
			n.Error("the box would take that token again")
		}
		n.require(n.at(third).Vouch(n.Context()))
		n.settle(3)
		n.publish(leader, "maps/a")
	})
}

func TestAVouchIsInTheAuditTrailOnceThereIsALeader(t *testing.T) {
	simulate(t, fiveInOneBoot, func(n *network) {
		leader := n.status().Leader
		others := without(n.all, leader)
		third := others[2]
		n.kill(others[:3]...)
		time.Sleep(5 * time.Second)
		n.clearNotes(third)
		n.start(third)
		time.Sleep(10 * time.Second)
		n.require(n.at(third).Vouch(caller.With(n.Context(), caller.Caller{Tokens: []string{"TWROOT"}})))
		n.settle(3)
		time.Sleep(time.Minute)
		orders := n.at(leader).Orders(0)
		if len(orders) != 1 || orders[0].Token != "TWROOT" || orders[0].Request.Key != catalog.VouchPrefix+string(third) {
			n.Errorf("the trail has %+v", orders)
		}
	})
}
