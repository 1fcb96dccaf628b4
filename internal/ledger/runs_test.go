package ledger_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// dieDeleting kills a box whose deletion of a name is on its way to the leader, and returns that proposal.
func (n *network) dieDeleting(box roster.Box, name object.Name) peer.Message {
	var stuck atomic.Pointer[peer.Message]
	n.SetFilter(func(from, _ roster.Box, m peer.Message) bool {
		return from != box || m.Kind != peer.KindLedgerPropose || !stuck.CompareAndSwap(nil, &m)
	})
	l := n.at(box)
	go l.Delete(l.net.Context(), name, object.Condition{})
	time.Sleep(time.Second)
	n.kill(box)
	n.SetFilter(nil)
	return *stuck.Load()
}

// asAnEarlierBuilds takes the run out of a proposal.
func (n *network) asAnEarlierBuilds(m peer.Message) peer.Message {
	fields, err := wire.Decode[map[int]any](m.Body)
	n.must(err)
	delete(fields, 4)
	m.Body = wire.Encode(fields)
	return m
}

// deliverLate gives the leader a dead process's proposal, and fails the test if a confirmed version is then not the newest.
func (n *network) deliverLate(box roster.Box, m peer.Message, confirmed object.Record) {
	n.Helper()
	_, err := n.at(box).net.Call(n.Context(), n.status().Leader, m)
	time.Sleep(time.Second)
	if newest, _ := n.at(box).Newest(confirmed.Name); newest.Version != confirmed.Version {
		n.Errorf("version %d is the newest, after %d was confirmed; the late proposal got %v", newest.Version, confirmed.Version, err)
	}
}

func TestADeadProcesssWriteUndoesNoLaterOneAtItsBox(t *testing.T) {
	const name = "maps/a"
	t.Parallel()
	for scenario, c := range map[string]struct {
		disk         func(*network, roster.Box)
		earlierBuild bool
	}{
		"on its own disk":  {disk: func(*network, roster.Box) {}},
		"on an old disk":   {disk: (*network).restore},
		"on an empty disk": {disk: (*network).wipe},
		"after an upgrade": {disk: func(*network, roster.Box) {}, earlierBuild: true},
	} {
		t.Run(scenario, func(t *testing.T) {
			simulate(t, threeVoters, func(n *network) {
				box := without(n.all, n.status().Leader)[0]
				n.backUp(box)
				n.publish(box, name)
				deletion := n.dieDeleting(box, name)
				if c.earlierBuild {
					deletion = n.asAnEarlierBuilds(deletion)
				}
				c.disk(n, box)
				n.start(box)
				n.settle(3)
				n.deliverLate(box, deletion, n.publish(box, name))
			})
		})
	}
}

func TestALeaderThatNeverHeardOfARestartRefusesTheDeadProcesssWrite(t *testing.T) {
	const name = "maps/a"
	simulate(t, threeVoters, func(n *network) {
		box := without(n.all, n.status().Leader)[0]
		n.publish(box, name)
		deletion := n.dieDeleting(box, name)
		n.start(box)
		n.settle(3)
		confirmed := n.publish(box, name)
		deposed := n.status().Leader
		n.Isolate(deposed)
		n.within(10*time.Second, "another leads", func() bool { return n.status().Leader != deposed })
		n.Heal()
		n.deliverLate(box, deletion, confirmed)
	})
}

func TestADeadProcesssWriteThatComesFirstShutsNoLiveOneOut(t *testing.T) {
	const name = "maps/a"
	simulate(t, threeVoters, func(n *network) {
		box := without(n.all, n.status().Leader)[0]
		n.publish(box, name)
		deletion := n.dieDeleting(box, name)
		n.start(box)
		n.settle(3)
		_, err := n.at(box).net.Call(n.Context(), n.status().Leader, deletion)
		n.must(err)
		ctx, cancel := context.WithTimeout(n.Context(), time.Second)
		defer cancel()
		n.must(n.at(box).Set(ctx, "colour", []byte("red")))
	})
}

func TestADeadProcesssLateAnnouncementLeavesItsSuccessorsEntry(t *testing.T) {
	mistakes := map[string]func(*roster.Member){
		"address": func(m *roster.Member) { m.Addr = "wrong.example:7000" },
		"disk":    func(m *roster.Member) { m.DiskBytes++ },
	}
	for name, mistake := range mistakes {
		t.Run(name, func(t *testing.T) {
			simulate(t, threeVoters, func(n *network) {
				box := without(n.all, n.status().Leader)[0]
				right := n.members[box]
				wrong := right
				mistake(&wrong)
				late := n.killWhileAnnouncing(wrong)
				n.members[box] = right
				n.start(box)
				n.settle(3)
				time.Sleep(time.Second)

				_, _ = n.at(box).net.Call(n.Context(), n.status().Leader, late) // to refuse it would do too
				time.Sleep(30 * time.Second)
				if listed, _ := n.at(box).Roster().Lookup(box); listed != right {
					n.Errorf("the roster has %+v, want %+v", listed, right)
				}
			})
		})
	}
}

func TestABoxDoesNotFightALiveCopyOfItselfForEver(t *testing.T) {
	simulate(t, threeVoters, func(n *network) {
		box := without(n.all, n.status().Leader)[0]
		rival := n.members[box]
		rival.Addr = "copy.example:7000"
		for range 50 {
			if err := n.at(n.status().Leader).Enrol(n.Context(), rival); err != nil { // which changes the entry as its announcement would
				n.Fatal(err)
			}
			time.Sleep(2 * time.Second)
		}
		if listed, _ := n.at(box).Roster().Lookup(box); listed != rival {
			n.Errorf("the roster has %+v: the box is still taking its address back", listed)
		}
	})
}

// killWhileAnnouncing starts a box again as described, and kills it. It returns the announcement that was on its way.
func (n *network) killWhileAnnouncing(as roster.Member) peer.Message {
	n.kill(as.Box)
	var stuck atomic.Pointer[peer.Message]
	n.SetFilter(func(from, _ roster.Box, m peer.Message) bool {
		if from != as.Box || m.Kind != peer.KindLedgerPropose {
			return true
		}
		stuck.Store(&m)
		return false
	})
	n.members[as.Box] = as
	n.start(as.Box)
	n.within(10*time.Second, "it announces itself", func() bool { return stuck.Load() != nil })
	n.kill(as.Box)
	n.SetFilter(nil)
	return *stuck.Load()
}
