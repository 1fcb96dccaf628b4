package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

func (n *network) seated(boxes ...roster.Box) bool {
	return n.each(boxes, func(r *run) bool { return r.Status().WaitingFor == "" })
}

// Two voters lose their disks while there is no leader. One comes, and is killed almost at once. Then a third disk is lost.
func TestAMomentWithALeaderMakesGoodEveryLostDisk(t *testing.T) {
	t.Parallel()
	const office = 700 * time.Millisecond // from its election: nine of the longest round trips
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			simulate(t, shape{sites: 5, boxes: 1, seed: seed}, func(n *network) {
				n.SetRTT(farApart)
				first := n.status().Leader
				lost := without(n.all, first)[seed%3:][:2]
				n.backUp(lost[1])
				rec := n.publish(first, "maps/precious")
				for _, box := range without(n.all, lost...) {
					for _, other := range without(n.all, append(lost[:2:2], box)...) {
						n.CutOneWay(box, other)
					}
				}
				n.kill(lost...)
				n.wipe(lost[0])
				n.restore(lost[1])
				time.Sleep(5 * time.Second)
				elected := make(chan roster.Box, 1)
				n.SetFilter(func(from, _ roster.Box, m peer.Message) bool {
					var r raftpb.Message
					if m.Kind == peer.KindRaft && r.Unmarshal(m.Body) == nil && r.Type == raftpb.MsgApp {
						select {
						case elected <- from:
						default:
						}
					}
					return m.Kind != peer.KindLedgerStanding || !slices.Contains(lost, from) // so comparing logs can't seat them
				})
				n.start(lost...)
				time.Sleep(10 * time.Second)
				n.Heal()
				leader := <-elected
				took := n.within(office, "both are back in their seats", func() bool { return n.seated(lost...) })
				n.Logf("seated %v after the election", took)
				n.kill(leader)
				n.SetFilter(nil)
				n.wipe(leader)
				n.start(leader)
				n.settle(5)
				n.seen(0, rec, n.all)
				n.publish(leader, "maps/next")
			})
		})
	}
}

// A leader that has been deposed, and doesn't know it, is no authority: a voter that went back to its seat on that
// leader's word would make a majority with it and its one follower, and they would commit without the newer record.
func TestADeposedLeaderCannotSeatAVoterThatLostItsDisk(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			simulate(t, shape{sites: 5, boxes: 1}, func(n *network) {
				deposed := n.status().Leader
				loyal := without(n.all, deposed)[0]
				majority := without(n.all, deposed)[1:]
				for _, box := range majority {
					n.backUp(box)
				}
				// Paused, it misses the ticks by which it would notice that it has no majority.
				n.Pause(deposed)
				n.Pause(loyal)
				n.Isolate(deposed, loyal)
				// A publish that is made during the election may rightly get 503.
				n.within(10*time.Second, "the majority has a leader", func() bool { return slices.Contains(majority, n.at(majority[0]).Status().Leader) })
				rec := n.publish(majority[0], "maps/precious")
				forgetful := majority[1]
				n.kill(forgetful)
				map[string]func(roster.Box){"old": n.restore, "empty": n.wipe}[disk](forgetful)
				n.Heal()
				n.Isolate(deposed, loyal, forgetful)
				n.start(forgetful)
				n.Resume(deposed)
				n.Resume(loyal)
				for range 5 {
					if _, err := n.at(deposed).publish("maps/usurper", object.Condition{}); err == nil || n.seated(forgetful) {
						n.Fatalf("publishing gave %v, and the voter says %+v", err, n.at(forgetful).Status())
					}
				}
				n.Heal()
				n.settle(5)
				n.seen(0, rec, n.all)
			})
		})
	}
}

func TestAVoterSaysThatItIsBeingReseatedOnlyWhileThereIsALeader(t *testing.T) {
	simulate(t, shape{sites: 5, boxes: 1}, func(n *network) {
		leader := n.status().Leader
		box := without(n.all, leader)[0]
		n.SetFilter(func(from, _ roster.Box, m peer.Message) bool { return from != box || m.Kind != peer.KindLedgerPropose })
		n.kill(box)
		n.wipe(box)
		n.start(box)
		n.within(2*time.Second, "it has caught up", n.at(box).Ready)
		if r := n.at(box); !r.Reseating() || n.at(leader).Reseating() {
			n.Fatalf("it has no vote, and says %+v", r.Status())
		}
		others := without(n.all, box)
		n.kill(others...)
		n.within(10*time.Second, "it has nothing to wait for", func() bool { return !n.at(box).Reseating() })
		n.SetFilter(nil)
		n.start(others...)
		n.settle(5)
		if n.at(box).Reseating() {
			n.Fatal("it votes, and says that it doesn't")
		}
	})
}

// The catalogue can list a box before its voter has had a turn to run. A box that said nothing then would pass for seated.
func TestAVoterSaysThatItHasNoVoteBeforeItHasLookedForOne(t *testing.T) {
	simulate(t, shape{sites: 3, boxes: 1}, func(n *network) {
		box := without(n.all, n.status().Leader)[0]
		n.kill(box)
		c := n.config(box)
		c.Net = n.Add(n.members[box])
		defer n.Kill(box)
		l, err := ledger.Open(c)
		if err != nil {
			n.Fatal(err)
		}
		defer l.Close()
		if s := l.Status(); !slices.Contains(s.Voters, box) || s.WaitingFor == "" {
			n.Errorf("it says %+v", s)
		}
	})
}

// Disks are lost two at a time, amid elections, and the next go the instant that the last are back in their seats.
func TestStormOfLostDisks(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*storms) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			simulate(t, shape{sites: 5, boxes: 1, seed: seed}, func(n *network) { storm(n, seed, n.loseDisks) })
		})
	}
}

func (n *network) loseDisks(random *rand.Rand) {
	pause := func(limit time.Duration) { time.Sleep(time.Duration(random.Int64N(int64(limit)))) }
	boxes := without(n.all)
	shuffle := func() { random.Shuffle(len(boxes), func(i, j int) { boxes[i], boxes[j] = boxes[j], boxes[i] }) }
	for range 3 {
		shuffle()
		n.Isolate(boxes[:random.IntN(3)]...) // so that some records are on three disks only
		pause(3 * time.Second)
		shuffle()
		lost := without(boxes[:1+random.IntN(2)])
		n.kill(lost...)
		if len(lost) == 1 {
			n.restore(lost[0]) // with no leader, only one old disk can be allowed for
		} else {
			n.wipe(lost[0])
			n.wipe(lost[1])
		}
		n.start(lost...)
		for range random.IntN(3) {
			pause(300 * time.Millisecond)
			shuffle()
			n.Heal()
			n.Isolate(boxes[:1+random.IntN(2)]...)
			pause(3 * time.Second)
		}
		n.Heal()
		n.within(30*time.Second, "all are in their seats", func() bool {
			synctest.Wait()
			return n.each(n.all, func(r *run) bool {
				s := r.Status()
				return s.Fresh && s.WaitingFor == "" && len(s.Voters) == 5
			})
		})
	}
}
