package ledger_test

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

var fiveInOneBoot = shape{sites: 5, boxes: 1, oneBoot: true}

// stopThreeOfFive stops two voters for good, and a third before they have lost their seats.
func (n *network) stopThreeOfFive() (leader, third roster.Box) {
	leader = n.status().Leader
	others := without(n.all, leader)
	n.kill(others[:2]...)
	n.publish(leader, "maps/a")
	n.kill(others[2])
	time.Sleep(5 * time.Second)
	return leader, others[2]
}

func (n *network) expectNoPublish(at roster.Box) {
	n.Helper()
	time.Sleep(30 * time.Second)
	if _, err := n.at(at).publish("maps/usurper", object.Condition{}); err == nil {
		n.Fatal("a publish was acknowledged")
	}
}

func TestThreeOfFiveVotersPublishThoughOneHasRestartedWithinItsBoot(t *testing.T) {
	simulate(t, fiveInOneBoot, func(n *network) {
		leader, third := n.stopThreeOfFive()
		n.start(third)
		n.within(3*time.Second, "they have a leader", func() bool { return n.at(third).Status().Fresh })
		n.publish(leader, "maps/a")
	})
}

func TestAfterARebootTheThirdOfFiveVotersWaitsUntilAnOperatorVouchesForItsDisk(t *testing.T) {
	simulate(t, fiveInOneBoot, func(n *network) {
		leader, third := n.stopThreeOfFive()
		n.clearNotes(third)
		n.start(third)
		n.expectNoPublish(leader)
		if _, serves := n.at(third).Newest("maps/a"); !serves || n.at(third).CaughtUp(n.Context()) != nil || !n.waitsFor([]roster.Box{third}, "vouch") {
			n.Fatalf("it does not serve, or does not say what it needs: %+v", n.at(third).Status())
		}
		if err := n.at(leader).Vouch(n.Context()); reason(err) != object.ConditionFailed {
			n.Errorf("vouching for a box that votes gave %v", err)
		}
		n.require(n.at(third).Vouch(n.Context()))
		n.settle(3)
		n.publish(leader, "maps/a")
	})
}

// rotSeat spoils one byte in the middle of a seat's file.
func (n *network) rotSeat(box roster.Box) {
	path := filepath.Join(n.config(box).Dir, "seat")
	data, err := os.ReadFile(path)
	n.require(err)
	data[len(data)/2] ^= 1
	n.require(os.WriteFile(path, data, 0o600))
}

func TestADiskThatIsPutBackWithinOneBootIsNotTakenForTheBoxsOwn(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(*network, roster.Box){"old": (*network).restore, "empty": (*network).wipe, "rotten": (*network).rotSeat} {
		t.Run(name, func(t *testing.T) {
			simulate(t, fiveInOneBoot, func(n *network) {
				follower := func(s ledger.Status) roster.Box { return without(s.Voters, s.Leader)[0] }
				spoil := func(box roster.Box) {
					damage(n, box)
					n.require(os.RemoveAll(filepath.Join(n.config(box).Dir, "log"))) // or its replica would have the record
				}
				rec, ignorant, witnesses := oldDisk(n, follower, spoil)
				n.expectNoPublish(ignorant[0])
				n.start(witnesses...)
				n.settle(5)
				n.seen(0, rec, n.all)
			})
		})
	}
}

func TestAVoterWhoseSeatHasRottedCountsAsAnOldDiskThroughRestarts(t *testing.T) {
	simulate(t, shape{sites: 5, boxes: 1}, func(n *network) {
		for i := range 10 {
			n.seen(time.Second, n.publish(n.all[0], object.Name(fmt.Sprint("maps/", i))), n.all)
		}
		n.kill(n.all...)
		rotten := n.all[:2]
		for _, box := range rotten {
			n.rotSeat(box)
			n.start(box)
			n.kill(box)
		}
		n.start(n.all[:4]...)
		n.expectNoPublish(n.all[2])
		if err := n.at(rotten[0]).Vouch(n.Context()); reason(err) != object.ConditionFailed {
			n.Errorf("vouching for it gave %v", err)
		}
		n.start(n.all[4])
		n.settle(5)
		n.publish(rotten[0], "maps/next")
	})
}

func TestALogOfManyMessagesIsLentWhole(t *testing.T) {
	simulate(t, shape{sites: 3, boxes: 1}, func(n *network) {
		leader := n.status().Leader
		others := without(n.all, leader)
		n.kill(others...)
		const settings = 12
		var orders sync.WaitGroup
		for i := range settings {
			orders.Go(func() { _ = n.at(leader).Set(n.Context(), fmt.Sprint("large/", i), make([]byte, 50_000)) })
		}
		orders.Wait()
		n.kill(leader)
		n.require(os.Mkdir(filepath.Join(n.config(leader).Dir, "seat.new"), 0o700)) // which is in the way of its file
		n.start(n.all...)
		n.within(10*time.Second, "the other two have all of it", func() bool { return len(n.at(others[0]).Settings("large/")) == settings })
	})
}
