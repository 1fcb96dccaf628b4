package ledger_test

import (
	"bytes"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// A deposed leader's log is longer than what the two once had, and has other entries.
func TestTwoVotersThatKnowTheirDisksAreOldWaitForTheThird(t *testing.T) {
	simulate(t, shape{sites: 5, boxes: 1, remembers: true}, func(n *network) {
		deposed := n.status().Leader
		rest := without(n.all, deposed)
		witness := rest[1]
		old := rest[2:]
		n.backUp(old[0])
		n.backUp(old[1])
		n.Isolate(deposed, rest[0])
		for i := range 40 {
			go n.at(deposed).publish(object.Name(fmt.Sprint("maps/doomed", i)), object.Condition{})
		}
		time.Sleep(6 * time.Second)
		rec := n.publish(witness, "maps/precious")
		n.seen(time.Second, rec, old)
		time.Sleep(5 * time.Second)
		n.kill(witness, old[0], old[1])
		n.restore(old[0])
		n.restore(old[1])
		n.Heal()
		n.start(old...)
		time.Sleep(15 * time.Second)
		if _, err := n.at(deposed).publish("maps/usurper", object.Condition{}); err == nil {
			n.Fatal("four voters that lack an acknowledged record committed another")
		}
		n.start(witness)
		n.settle(5)
		n.seen(time.Second, rec, n.all)
	})
}

// The two catch up with all that they know of having had. The record that they saved just before their power went is not among that.
func TestARestartDoesNotMakeAnOldDiskGood(t *testing.T) {
	simulate(t, shape{sites: 5, boxes: 1, remembers: true}, func(n *network) {
		leader := n.status().Leader
		others := without(n.all, leader)
		old := others[:2]
		unaware := others[2:]
		n.backUp(old[0])
		n.backUp(old[1])
		earlier := n.publish(leader, "maps/earlier")
		n.seen(time.Second, earlier, n.all)
		n.Isolate(unaware...)
		rec := n.losingProgress(old, func() object.Record { return n.publish(leader, "maps/precious") })
		n.kill(leader)
		n.restore(old[0])
		n.restore(old[1])
		time.Sleep(5 * time.Second)
		n.Heal()
		n.start(old...)
		n.seen(10*time.Second, earlier, old)

		n.kill(old...)
		n.start(old...)
		time.Sleep(15 * time.Second)
		if _, err := n.at(old[0]).publish("maps/usurper", object.Condition{}); err == nil {
			n.Fatal("four voters that lack an acknowledged record committed another")
		}
		n.start(leader)
		n.settle(5)
		n.seen(time.Second, rec, n.all)

		n.kill(old[0], old[1], leader)
		n.start(old...) // their disks are good again, so four voters are enough
		n.commits(old[0])
	})
}

// The two may sit once all five have answered. The only other voter with the record never heard that it was committed, and is not elected.
func TestOldDisksSitOnlyWithTheBestLog(t *testing.T) {
	for name, lends := range map[string]bool{"its owner lends it": true, "its owner only answers": false} {
		t.Run(name, func(t *testing.T) {
			simulate(t, shape{sites: 5, boxes: 1, remembers: true}, func(n *network) {
				leader := n.status().Leader
				others := without(n.all, leader)
				old := []roster.Box{leader, others[0]}
				holder := others[1]
				unaware := others[2:]
				n.backUp(old[0])
				n.backUp(old[1])
				earlier := n.publish(leader, "maps/earlier")
				n.seen(time.Second, earlier, n.all)
				n.Isolate(unaware...)
				var told atomic.Bool
				n.SetFilter(func(from, to roster.Box, m peer.Message) bool {
					if from != holder && to != holder {
						return true
					}
					if to == holder && bytes.Contains(m.Body, []byte("maps/precious")) {
						return !told.Swap(true)
					}
					return m.Kind == peer.KindRaft && (from == holder || !told.Load())
				})
				rec := n.losingProgress(old, func() object.Record { return n.commitUnsaved(leader, "maps/precious") })
				n.restore(old[0])
				n.restore(old[1])
				n.SetFilter(func(from, to roster.Box, m peer.Message) bool {
					asksForLog := to == holder && m.Kind == peer.KindLedgerLend
					return (from != holder || m.Kind != peer.KindRaft) && (lends || !asksForLog)
				})
				time.Sleep(5 * time.Second)
				n.Heal()
				n.start(old...)
				n.seen(10*time.Second, earlier, old)
				if lends {
					n.within(10*time.Second, "the two take their seats", func() bool {
						return n.each(old, func(r *run) bool { return r.Status().WaitingFor == "" })
					})
				} else {
					n.expectNoPublish(old[0])
				}
				n.kill(holder)

				if lends {
					n.seen(20*time.Second, rec, n.alive())
				} else {
					n.expectNoPublish(old[0])
				}
				n.SetFilter(nil)
				n.start(holder)
				n.settle(5)
				n.seen(time.Second, rec, n.all)
			})
		})
	}
}

// losingProgress cuts some boxes' power just after a publish, before they have synced the record of their progress.
func (n *network) losingProgress(boxes []roster.Box, publish func() object.Record) object.Record {
	synced := map[string][]byte{}
	for _, box := range boxes {
		path := n.config(box).Progress.Path
		data, err := os.ReadFile(path)
		if err != nil {
			n.Fatal(err)
		}
		synced[path] = data
	}
	rec := publish()
	n.kill(boxes...)
	for path, data := range synced {
		if err := os.WriteFile(path, data, 0o600); err != nil {
			n.Fatal(err)
		}
	}
	return rec
}
