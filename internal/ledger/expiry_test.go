package ledger_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api/caller"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
)

// No door looks at these requests, as when their box was paused just after it had.
func TestTheLedgerRefusesATokenFromTheMomentOfItsExpiryAndAuditsOnlyWhatTookEffect(t *testing.T) {
	simulate(t, fiveBoxes, func(n *network) {
		const lifetime = 23 * time.Second // which ends between two ticks
		leader := n.status().Leader
		other := without(n.all, leader)[0]
		keys, err := access.New(n.at(leader), []byte("secret")).CreateFor(n.Context(), access.Grant{Role: access.Admin}, lifetime)
		n.must(err)
		unchecked := caller.With(n.Context(), caller.Caller{Tokens: []string{keys.AccessKey}})
		time.Sleep(time.Until(keys.Expires) - time.Second)
		n.must(n.at(other).Set(unchecked, "colour", []byte("red")))
		for _, change := range []func(){
			func() { time.Sleep(time.Until(keys.Expires) + 300*time.Millisecond) },
			func() {
				n.kill(leader)
				n.settle(4)
			},
		} {
			change()
			_, deleting := n.at(other).Delete(unchecked, page, object.Condition{})
			for _, err := range []error{deleting, n.at(other).Set(unchecked, "colour", nil), n.at(other).Revoke(unchecked, without(n.alive(), other)[0])} {
				if reason(err) != object.Unauthenticated {
					n.Errorf("after the expiry it got %v", err)
				}
			}
		}
		n.wipe(leader)
		n.start(leader)
		n.within(time.Minute, "every box has the one order", func() bool {
			return n.each(n.all, func(r *run) bool {
				return slices.EqualFunc(r.Orders(0), []string{"red"}, func(o catalog.Order, value string) bool {
					wait := keys.Expires.Sub(time.UnixMilli(o.UnixMs))
					return o.Token == keys.AccessKey && string(o.Request.Value) == value && wait > 0 && wait < 2*time.Second
				})
			})
		})
	})
}

func TestAnOrdinaryBoxCannotHaveItsRequestAuditedAsAnAdmins(t *testing.T) {
	simulate(t, shape{sites: 3, boxes: 2, trusted: func(_, box int) bool { return box == 0 }}, func(n *network) {
		leader := n.at(n.status().Leader)
		thief := n.all[1]
		own, err := access.New(leader, []byte("secret")).Create(n.Context(), access.Grant{Role: access.Observer, Box: thief})
		n.must(err)
		for _, id := range []string{"TWROOT", own.AccessKey} {
			n.must(n.at(thief).SetDraining(caller.With(n.Context(), caller.Caller{Tokens: []string{id}}), thief, id == "TWROOT"))
		}
		if orders := n.at(thief).Orders(0); len(orders) != 1 || orders[0].Token != own.AccessKey {
			n.Errorf("the trail has %+v", orders)
		}
	})
}
