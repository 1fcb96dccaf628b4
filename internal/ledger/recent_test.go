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
	rangeWindow = 8 * time.Second
	// windowMargin is how far from its end a window is looked at.
	windowMargin = 500 * time.Millisecond
	readersBox   = roster.Box("s3-1")
)

func (n *network) writeAwaited(box roster.Box, name object.Name) object.Record {
	rec, err := n.at(box).publish(name, object.Condition{Sender: &client{box: n.at(box)}})
	n.must(err)
	return rec
}

// expectWindow has every box refuse ranges until a window after a commit, and no longer.
func (n *network) expectWindow(rec object.Record, committed time.Time) {
	for _, age := range []time.Duration{rangeWindow - windowMargin, rangeWindow + windowMargin} {
		time.Sleep(age - time.Since(committed))
		for _, box := range n.all {
			if isOpen := n.at(box).IsRecent(rec, rec.RangeWindow()); isOpen != (age < rangeWindow) {
				n.Errorf("%v after the commit, it is %v that the window is open at %s", age, isOpen, box)
			}
		}
	}
}

func TestRangesAreRefusedForEightSecondsWhicheverBoxsClockIsWrong(t *testing.T) {
	for _, role := range []string{"leader", "publisher", "reader"} {
		for _, ahead := range []time.Duration{-5 * time.Hour, -20 * time.Second, 5 * time.Second, 20 * time.Second, 5 * time.Hour} {
			t.Run(fmt.Sprint(role, " ", ahead), func(t *testing.T) {
				simulate(t, oneOrdinarySite, func(n *network) {
					machines := map[roster.Box]*machine{}
					for _, box := range n.all {
						machines[box] = n.reboot(box, 0)
					}
					time.Sleep(30 * time.Second)
					leader := n.status().Leader
					boxes := map[string]roster.Box{"leader": leader, "publisher": without(n.all, leader)[0], "reader": readersBox}
					n.writeAwaited(boxes["publisher"], page)
					time.Sleep(time.Minute + windowMargin)

					machines[boxes[role]].stepped.Store(int64(ahead))
					rec := n.writeAwaited(boxes["publisher"], page)
					n.expectWindow(rec, time.Now())
				})
			})
		}
	}
}

func TestABoxThatRestartsWithAWrongClockJustAfterAnOverwriteRefusesRangesAndNotForLong(t *testing.T) {
	for _, ahead := range []time.Duration{-5 * time.Hour, 20 * time.Second, 5 * time.Hour} {
		t.Run(ahead.String(), func(t *testing.T) {
			simulate(t, oneOrdinarySite, func(n *network) {
				for range 4 { // at different moments between two ticks
					rec := n.writeAwaited("s0-0", page)
					committed := time.Now()
					n.seen(time.Second, n.writeAwaited("s0-0", "app/other"), n.all)
					n.reboot(readersBox, ahead)
					for ; time.Since(committed) < rangeWindow-windowMargin; time.Sleep(windowMargin) {
						if !n.at(readersBox).IsRecent(rec, rangeWindow) {
							n.Fatalf("the window closed after %v", time.Since(committed))
						}
					}
					n.within(2*time.Second, "the window closes", func() bool { return !n.at(readersBox).IsRecent(rec, rangeWindow) })
				}
			})
		})
	}
}

func TestABoxThatHearsLateOfAnOverwriteDatesItByTheWritesThatFollowed(t *testing.T) {
	simulate(t, oneOrdinarySite, func(n *network) {
		n.writeAwaited("s0-0", page)
		time.Sleep(time.Minute + windowMargin)
		n.kill(readersBox)
		rec := n.writeAwaited("s0-0", page)
		committed := time.UnixMilli(rec.PublishedUnixMs) // the answer may have waited for the dead box
		for time.Since(committed) < rangeWindow/2 {
			n.writeAwaited("s0-0", "app/other")
			time.Sleep(windowMargin)
		}
		n.start(readersBox)
		n.expectWindow(rec, committed)
	})
}

func TestTheWindowOfAWriteThatIsCommittedLateBeginsAtItsCommit(t *testing.T) {
	simulate(t, oneOrdinarySite, func(n *network) {
		// Both the entry and the answers to it are lost, so the leader has dated it long before it is committed.
		n.SetFilter(func(_, _ roster.Box, m peer.Message) bool { return m.Kind != peer.KindRaft })
		time.AfterFunc(2*time.Second, func() { n.SetFilter(nil) })
		rec := n.writeAwaited(n.status().Leader, page)
		committed := time.Now()
		time.Sleep(rangeWindow - windowMargin)
		if !n.each(n.all, func(l *run) bool { return l.IsRecent(rec, rangeWindow) }) {
			n.Errorf("the window has closed %v after a commit that took %v", time.Since(committed), committed.Sub(time.UnixMilli(rec.PublishedUnixMs)))
		}
	})
}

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
				if early := began.Sub(time.UnixMilli(rec.PublishedUnixMs)); err == nil && early > windowMargin {
					n.Errorf("write %d is dated %v before it began", i, early)
				}
			})
			time.Sleep(5 * time.Millisecond)
		}
		writing.Wait()
		n.publish(publisher, page)
	})
}
