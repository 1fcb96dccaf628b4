package ledger_test

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
)

// A box that doesn't know shop.example takes shop.example/docs/terms.txt for the name docs/terms.txt.
func TestAnOpinionTellsABoxWhichHostNamesItLacks(t *testing.T) {
	simulate(t, oneOrdinarySite, func(n *network) {
		_, late := n.thiefAndVictim() // whose questions must be passed on
		leader := n.status().Leader
		n.must(n.at(leader).Configure(n.Context(), "maps", object.BucketChange{Hosts: &[]string{"maps.example"}}))
		n.seen(5*time.Second, n.publish(leader, "docs/terms.txt"), n.all)
		n.stickPulls(late, true)
		time.Sleep(2 * time.Second) // for the poll that is being held
		for _, bucket := range []string{"shop", "cafe"} {
			host := bucket + ".example"
			n.must(n.at(leader).Configure(n.Context(), bucket, object.BucketChange{Hosts: &[]string{host}}))
			time.Sleep(7 * time.Second) // for the last opinion to lapse
			if n.at(late).opinionOf("docs/terms.txt") != object.Unchanged {
				n.Error("the name's readers at other host names must wait")
			}
			if !n.at(late).LacksHost(host) || !n.at(late).LacksHost("shop.example") {
				n.Errorf("after %s was given, it would serve another bucket at a new host name", host)
			}
		}
		if n.at(late).LacksHost("maps.example") || n.at(late).LacksHost("box.example") {
			n.Error("it would refuse a host name that has not changed")
		}
		n.stickPulls(late, false)
		n.seen(time.Minute, n.publish(leader, "docs/last"), n.all)
		if n.at(late).LacksHost("shop.example") {
			n.Error("it has caught up, and would still refuse the host name")
		}
	})
}
