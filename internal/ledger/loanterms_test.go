package ledger_test

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
)

func TestABoxThatIsBehindIsLentANameWhoseBucketHasNewSettingsForWrites(t *testing.T) {
	simulate(t, oneOrdinarySite, func(n *network) {
		const late = "s3-1"
		leader := n.status().Leader
		n.seen(5*time.Second, n.publish(leader, "maps/a"), n.all)
		n.stickPulls(late, true)
		time.Sleep(2 * time.Second) // for the poll that is being held
		n.must(n.at(leader).Configure(n.Context(), "maps", object.BucketChange{QuotaBytes: new(int64(1 << 30)), ExpireAfterMs: new(time.Hour.Milliseconds())}))
		if n.at(late).loanOf("maps/a") == nil {
			n.Error("the bucket's readers wait for the whole catalogue")
		}
	})
}

func TestTheLoanOfAFallbackSaysWhichRoutesAreNoPages(t *testing.T) {
	simulate(t, oneOrdinarySite, func(n *network) {
		const late = "s3-1"
		leader := n.status().Leader
		n.must(n.at(leader).Configure(n.Context(), "maps", object.BucketChange{Hosts: &[]string{"maps.example"}, Fallback: new("shell")}))
		n.seen(5*time.Second, n.publish(leader, "menus/cart"), n.all)
		n.stickPulls(late, true)
		time.Sleep(2 * time.Second) // for the poll that is being held
		n.publish(leader, "maps/page")
		n.publish(leader, "maps/shell")
		loan := n.at(late).loanOf("maps/shell")
		if loan == nil || !loan.RulesOut("maps/cart") || loan.RulesOut("maps/page") {
			n.Errorf("the loan is %+v", loan)
		}
	})
}
