package ledger_test

import (
	"errors"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/knownbug"
)

// A box that doesn't know shop.example takes shop.example/docs/terms.txt for the name docs/terms.txt.
func TestABoxThatLacksAHostNameIsNotToldToServeAnotherBucketThere(t *testing.T) {
	var symptom error
	simulate(t, oneOrdinarySite, func(n *network) {
		const late = "s3-1"
		leader := n.status().Leader
		n.seen(5*time.Second, n.publish(leader, "docs/terms.txt"), n.all)
		n.stickPulls(late, true)
		time.Sleep(2 * time.Second) // for the poll that is being held
		n.must(n.at(leader).Configure(n.Context(), "shop", object.BucketChange{Hosts: &[]string{"shop.example"}}))
		isVouchedFor := n.at(late).opinionOf("docs/terms.txt") == object.Unchanged || n.at(late).Loan("docs/terms.txt") != nil
		_, knowsHost := n.at(late).BucketAt("shop.example")
		if knowsHost {
			n.Fatal("the box is not behind")
		}
		if isVouchedFor {
			symptom = errors.New("it may serve another bucket's file at the shop's host name, without waiting")
		}
	})
	knownbug.Expect(t, "late-box-serves-another-bucket-at-a-new-host", symptom)
}
