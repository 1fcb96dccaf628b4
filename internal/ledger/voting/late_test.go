package voting

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// A jammedNetwork carries messages, but answers no question about a box while jammed is set.
type jammedNetwork struct {
	peer.Network
	jammed *atomic.Bool
}

func (n jammedNetwork) wait() {
	for n.jammed.Load() {
		time.Sleep(tickEvery)
	}
}

func (n jammedNetwork) Link(box roster.Box) peer.Link {
	n.wait()
	return n.Network.Link(box)
}

func (n jammedNetwork) Probe(box roster.Box) {
	n.wait()
	n.Network.Probe(box)
}

func TestRaftGoesOnWhileTheNetworksLockIsHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var jammed atomic.Bool
		voters := openVoters(t, 3)
		for _, v := range voters {
			v.Net = jammedNetwork{Network: v.Net, jammed: &jammed}
		}
		leader := commitAtAny(t, runVoters(t, voters), time.Minute)
		term := leader.node.Load().leadTerm.Load()
		jammed.Store(true)
		defer jammed.Store(false)
		time.Sleep(10 * time.Second)
		if err := leader.commit(t, time.Second); err != nil || !leader.LeadsIn(term) {
			t.Errorf("the leader is in office: %v, and its write got: %v", leader.LeadsIn(term), err)
		}
	})
}

// lateVoters returns a leader and all three voters, once each has been late for a while.
func lateVoters(t *testing.T) (*hangingVoter, []*hangingVoter) {
	voters := openVoters(t, 3)
	for _, v := range voters {
		v.Lateness = func() time.Duration { return time.Second }
	}
	leader := commitAtAny(t, runVoters(t, voters), time.Minute)
	time.Sleep(3 * time.Second)
	return leader, voters
}

func TestVotersThatAreAllLateKeepTheirLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader, _ := lateVoters(t)
		term := leader.node.Load().leadTerm.Load()
		began := time.Now()
		leader.world.SetFilter(func(_, _ roster.Box, _ peer.Message) bool {
			return time.Since(began)%(4*time.Second) > 2500*time.Millisecond
		})
		time.Sleep(time.Minute)
		if !leader.LeadsIn(term) {
			t.Error("gaps of 2.5 s cost the leader its office")
		}
	})
}

func TestVotersThatAreAllLateStillReplaceALeaderThatIsCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader, voters := lateVoters(t)
		term := leader.node.Load().leadTerm.Load()
		leader.world.Isolate(leader.Net.Self().Box)
		time.Sleep(replica.LeaseTime + time.Second)
		if leader.LeadsIn(term) {
			t.Error("it still leads")
		}
		commitAtAny(t, voters, 2*time.Minute)
	})
}

func TestOnePauseHardlySlowsTheElectionClock(t *testing.T) {
	var clock electionClock
	clock.advance(time.Minute)
	counted := 0
	for range 2*electionTicks + 3 {
		if clock.advance(0) {
			counted++
		}
	}
	if counted < 2*electionTicks {
		t.Errorf("only %d ticks counted", counted)
	}
}

// Raft draws its timeouts at random, so this plays the messages to one seat, and holds no election.
func TestALateVoterGivesWayOnceToARivalWhoseSeatComesFirst(t *testing.T) {
	const own = 3
	for rival, givesWay := range map[uint64]bool{own - 1: true, own + 1: false} {
		synctest.Test(t, func(t *testing.T) {
			const roundTrip = 3 * time.Second
			v := openVoters(t, 5)[own-1]
			v.Lateness = func() time.Duration { return roundTrip }
			n, err := newNode(v.Voter, v.disk)
			must(err)
			go n.watchLinks(t.Context())
			next := n.raft.BasicStatus().Term + 1
			end := n.disk.end()
			standsBesideRival := func() bool {
				must(n.raft.Campaign())
				n.step(inboundMessage{message: raftpb.Message{Type: raftpb.MsgPreVote, From: rival, To: own, Term: next, LogTerm: end.Term, Index: end.Index}})
				n.drain()
				for _, write := range n.unsaved { // its answer follows one
					for _, answer := range write.Responses {
						n.send(answer)
					}
				}
				n.unsaved = nil
				time.Sleep(roundTrip)
				for _, from := range []uint64{1, own, 5} {
					n.step(inboundMessage{message: raftpb.Message{Type: raftpb.MsgPreVoteResp, From: from, To: own, Term: next}})
				}
				return n.raft.BasicStatus().RaftState == raft.StateCandidate
			}
			if stood := standsBesideRival(); stood == givesWay {
				t.Fatalf("beside seat %d, it stood: %v", rival, stood)
			}
			time.Sleep(2 * roundTrip)
			if givesWay && !standsBesideRival() {
				t.Error("it gave way again, to a rival that had got nowhere")
			}
		})
	}
}
