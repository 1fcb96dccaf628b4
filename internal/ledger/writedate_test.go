package ledger_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger/voting"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// dateMargin is how early a write may be dated.
	dateMargin = 500 * time.Millisecond
	readersBox = roster.Box("s3-1")
)

func TestALeaderThatHasJustRestartedDatesNoWriteEarly(t *testing.T) {
	simulate(t, oneOrdinarySite, func(n *network) {
		for _, box := range n.all {
			n.reboot(box, 0)
		}
		time.Sleep(30 * time.Second)
		position := n.at(readersBox).Position()
		n.within(2*voting.LedgerTick, "a tick passes", func() bool { return n.at(readersBox).Position() > position })
		time.Sleep(voting.LedgerTick / 2)
		for _, box := range without(n.all, n.status().Leader) { // each then keeps the last tick's date as the present
			n.reboot(box, 0)
		}
		time.Sleep(voting.LedgerTick / 3)
		leader := n.status().Leader
		n.SetFilter(func(_, _ roster.Box, m peer.Message) bool { return m.Kind != peer.KindLedgerStanding }) // so that the next can read no clocks
		n.kill(leader)
		publisher := without(n.all, leader)[0]
		var writing sync.WaitGroup
		for i := range 1000 {
			writing.Go(func() {
				began := time.Now()
				rec, err := n.at(publisher).publish(object.Name(fmt.Sprint("app/", i)), object.Condition{})
				if early := began.Sub(time.UnixMilli(rec.PublishedUnixMs)); err == nil && early > dateMargin {
					n.Errorf("write %d is dated %v before it began", i, early)
				}
			})
			time.Sleep(5 * time.Millisecond)
		}
		writing.Wait()
		n.publish(publisher, page)
	})
}
