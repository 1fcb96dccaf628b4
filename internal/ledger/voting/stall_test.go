package voting

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/ledger/witness"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer/peertest"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// A hangingVoter's fsyncs take for as long as hung is set, and then as long as slow says.
type hangingVoter struct {
	*Voter
	world *peertest.World
	hung  atomic.Bool
	slow  atomic.Int64
}

// seatVoters runs some voters, with nothing between them but Raft, until the test ends.
func seatVoters(t *testing.T, count int) []*hangingVoter {
	return runVoters(t, openVoters(t, count))
}

func runVoters(t *testing.T, voters []*hangingVoter) []*hangingVoter {
	var running sync.WaitGroup
	for _, v := range voters {
		running.Go(func() { v.Run(t.Context()) })
		running.Go(func() { v.Replica.Run(t.Context()) })
	}
	t.Cleanup(func() {
		voters[0].world.Close()
		running.Wait()
	})
	return voters
}

// openVoters gives some voters their seats, numbered from 1, and runs none of them.
func openVoters(t *testing.T, count int) []*hangingVoter {
	world := peertest.New(1)
	var members []roster.Member
	var entries []chain.Entry
	record := func(c catalog.Command) {
		entries = append(entries, chain.Entry{Position: object.Version(len(entries) + 1), Term: 1, Command: wire.Encode(c)})
	}
	for i := range count {
		m := roster.Member{Box: roster.Box(fmt.Sprint("b", i)), Site: roster.Site(fmt.Sprint("s", i)), Trusted: true}
		members = append(members, m)
		record(catalog.Command{Op: catalog.OpEnrol, ID: catalog.NewRequestID(), Member: m})
		record(catalog.Command{Op: catalog.OpSeat, Seat: catalog.Seat{ID: uint64(i + 1), Box: m.Box}})
	}
	var voters []*hangingVoter
	for i, m := range members {
		dir := t.TempDir()
		log := slog.New(slog.DiscardHandler)
		r, err := replica.Open(dir, replica.Progress{}, anyoneSigns{}, log)
		must(err)
		must(r.Commit(entries))
		disk, err := createSeat(dir, uint64(i+1), r.Catalog.Summary())
		must(err)
		disk.close()
		v := &hangingVoter{world: world}
		net := world.Add(m)
		v.Voter, err = Open(Config{
			Dir: dir, Net: net, Replica: r, ForkDetector: witness.New(net, r), Wall: time.Now, Log: log,
			Barrier:       func(context.Context) error { return errors.New("nobody forwards proposals") },
			OnRaftMessage: func(roster.Box) {},
		})
		must(err)
		v.sync = func(d *seatDisk) error {
			for v.hung.Load() && t.Context().Err() == nil {
				time.Sleep(tickEvery)
			}
			sleep.For(t.Context(), time.Duration(v.slow.Load()))
			return d.sync()
		}
		voters = append(voters, v)
	}
	t.Cleanup(func() {
		world.Close()
		for _, v := range voters {
			v.Close()
			must(v.Replica.Close())
		}
	})
	return voters
}

func (v *hangingVoter) commit(t *testing.T, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	_, err := v.Propose(ctx, catalog.Command{Op: catalog.OpSet, ID: catalog.NewRequestID(), Key: "k"})
	return err
}

// commitAtAny returns the voter that took a write.
func commitAtAny(t *testing.T, voters []*hangingVoter, limit time.Duration) *hangingVoter {
	t.Helper()
	for began := time.Now(); time.Since(began) < limit; time.Sleep(tickEvery) {
		for _, v := range voters {
			if v.commit(t, time.Second) == nil {
				return v
			}
		}
	}
	t.Fatalf("nothing was committed in %v", limit)
	return nil
}

func TestALeaderWhoseDiskHangsIsReplacedAndComesBackWithTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		voters := seatVoters(t, 3)
		first := commitAtAny(t, voters, time.Minute)
		first.hung.Store(true)
		second := commitAtAny(t, voters, 30*time.Second)
		if led, leading := first.Role(); led || leading || first.WaitingFor() == "" {
			t.Errorf("with its disk hung it is led: %v, leads: %v, and waits for %q", led, leading, first.WaitingFor())
		}

		first.hung.Store(false)
		second.hung.Store(true) // so nothing can be committed without the first
		commitAtAny(t, voters, 30*time.Second)
	})
}

// Holding still would leave no majority, and a vote takes these disks longer than an election.
func TestSlowDisksThatTheLedgerNeedsCostItNeitherItsLeaderNorItsLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		voters := seatVoters(t, 3)
		leader := commitAtAny(t, voters, time.Minute)
		for _, v := range voters {
			if v != leader {
				v.slow.Store(int64(2 * stalledAfter))
			}
		}
		for i := range 10 {
			if err := leader.commit(t, time.Minute); err != nil || !leader.Replica.Lease.Within(replica.LeaseTime) {
				t.Fatalf("write %d: %v, with a lease as of %v ago", i, err, time.Since(leader.Replica.Lease.AsOf()))
			}
		}
	})
}

func TestVotersWithSlowDisksCanReplaceALeaderWhoseDiskHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		voters := seatVoters(t, 3)
		first := commitAtAny(t, voters, time.Minute)
		for _, v := range voters {
			v.slow.Store(int64(2 * stalledAfter))
		}
		first.hung.Store(true)
		for began := time.Now(); time.Since(began) < 10*time.Minute; time.Sleep(tickEvery) {
			for _, v := range voters {
				if _, leading := v.Role(); leading && v.commit(t, time.Minute) == nil {
					return
				}
			}
		}
		t.Fatal("nothing was committed")
	})
}

// The voters with fast disks stand first, and can't win without a vote that takes longer to save than an election lasts.
func TestVotersWithFastDisksWaitForASlowVoteThatTheyNeed(t *testing.T) {
	for _, c := range []struct{ voters, slow int }{{3, 1}, {5, 2}, {5, 3}} {
		t.Run(fmt.Sprintf("%d of %d", c.slow, c.voters), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				voters := seatVoters(t, c.voters)
				first := commitAtAny(t, voters, time.Minute)
				time.Sleep(time.Second)
				rest := slices.DeleteFunc(slices.Clone(voters), func(v *hangingVoter) bool { return v == first })
				for _, v := range rest[:c.slow] {
					v.slow.Store(int64(7 * time.Second))
				}
				first.world.Isolate(first.Net.Self().Box)
				for began := time.Now(); time.Since(began) < 5*time.Minute; time.Sleep(tickEvery) {
					for _, v := range rest {
						if _, leading := v.Role(); leading && v.commit(t, time.Minute) == nil {
							t.Logf("committed after %v", time.Since(began))
							return
						}
					}
				}
				t.Fatal("nothing was committed")
			})
		})
	}
}

// Luck can elect such a voter too, so here the test plays the other voters.
func TestACandidateThatGotAVoteTooLateWaitsThatLongForTheNext(t *testing.T) {
	const slowSave = 7 * time.Second
	synctest.Test(t, func(t *testing.T) {
		v := openVoters(t, 3)[0]
		n, err := newNode(v.Voter, v.disk)
		must(err)
		state := func() raft.StateType { return n.raft.BasicStatus().RaftState }
		hear := func(from uint64, kind raftpb.MessageType, term uint64) {
			n.step(inboundMessage{message: raftpb.Message{Type: kind, From: from, To: n.disk.id, Term: term}})
			n.drain()
		}
		stand := func() (term uint64) {
			must(n.raft.Campaign())
			term = n.raft.BasicStatus().Term + 1
			hear(2, raftpb.MsgPreVoteResp, term)
			hear(3, raftpb.MsgPreVoteResp, term)
			if state() != raft.StateCandidate {
				t.Fatalf("after the pre-votes it is %v", state())
			}
			return term
		}
		wait := func(d time.Duration) {
			for range d / tickEvery {
				time.Sleep(tickEvery)
				must(n.tick())
				n.drain()
			}
		}

		term := stand()
		wait(slowSave)
		if state() == raft.StateCandidate {
			t.Fatal("it waited with no sign that any vote is slow")
		}
		hear(2, raftpb.MsgVoteResp, term)

		stand()
		wait(slowSave)
		if state() != raft.StateCandidate {
			t.Fatal("it gave up again before the vote could come")
		}
		wait(hungAfter)
		if state() == raft.StateCandidate {
			t.Error("it waits for ever for a voter that has died")
		}
	})
}

func TestAHungDiskThatTheLedgerNeedsIsGivenUpInTheEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		voters := seatVoters(t, 3)
		leader := commitAtAny(t, voters, time.Minute)
		for _, v := range voters {
			v.hung.Store(true)
		}
		if leader.commit(t, hungAfter+time.Second) == nil || leader.WaitingFor() == "" {
			t.Error("it does not say that its disk has hung")
		}
	})
}

// No sync here takes long enough to count as a stall.
func TestALeaderWhoseDiskAloneIsSlowHandsOver(t *testing.T) {
	for name, areAllSlow := range map[string]bool{"alone": false, "like the others": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				voters := seatVoters(t, 3)
				first := commitAtAny(t, voters, time.Minute)
				for _, v := range voters {
					if v == first || areAllSlow {
						v.slow.Store(int64(2 * time.Second))
					}
				}
				for range 3 {
					_ = first.commit(t, time.Minute) // it is refused once another leads
				}
				time.Sleep(time.Second)
				if _, leading := first.Role(); leading != areAllSlow {
					t.Errorf("it leads: %v", leading)
				}
			})
		})
	}
}

func TestALeaderThatIsShortOfCPUDoesNotBlameItsDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		voters := openVoters(t, 3)
		for _, v := range voters {
			v.Replica.Listened = func(since time.Time) time.Duration { return time.Since(since) / 10 }
		}
		leader := commitAtAny(t, runVoters(t, voters), time.Minute)
		leader.slow.Store(int64(3 * stalledAfter))
		go leader.commit(t, time.Minute)
		time.Sleep(2 * stalledAfter)
		if waitingFor := leader.WaitingFor(); waitingFor != "" {
			t.Errorf("it waits for %s", waitingFor)
		}
	})
}
