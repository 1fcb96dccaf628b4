package voting

import (
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
)

func carriesEntries(m peer.Message) bool {
	var decoded raftpb.Message
	return m.Kind == peer.KindRaft && decoded.Unmarshal(m.Body) == nil && len(decoded.Entries) > 0
}

// delayEntries holds up the entries that some boxes send, as a thin link would, and all the
// questions of some others.
func delayEntries(t *testing.T, v *hangingVoter, by time.Duration, isThin, isStarved func(roster.Box) bool) {
	v.world.SetFilter(func(from, to roster.Box, m peer.Message) bool {
		if isThin(from) && carriesEntries(m) {
			sleep.For(t.Context(), by)
		}
		if isStarved(from) && from != to && m.Kind == peer.KindLedgerStanding {
			sleep.For(t.Context(), 700*time.Millisecond)
		}
		return true
	})
}

func nobody(roster.Box) bool    { return false }
func everybody(roster.Box) bool { return true }

// leadersDuring keeps the ledger busy, and lists the voters that lead it in turn.
func leadersDuring(t *testing.T, voters []*hangingVoter, length time.Duration) []*hangingVoter {
	var leaders []*hangingVoter
	for began := time.Now(); time.Since(began) < length; time.Sleep(time.Second) {
		for _, v := range voters {
			if _, leading := v.Role(); !leading {
				continue
			}
			if len(leaders) == 0 || leaders[len(leaders)-1] != v {
				leaders = append(leaders, v)
			}
			_ = v.commit(t, 10*time.Second) // it is refused during a hand-over
		}
	}
	return leaders
}

func TestALeaderWithSlowCommitsHandsOverToTheOnlyVoterThatRehearsesWell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		voters := seatVoters(t, 5)
		first := commitAtAny(t, voters, time.Minute)
		well := voters[4]
		if well == first {
			well = voters[3]
		}
		isFirst := func(box roster.Box) bool { return box == first.Net.Self().Box }
		delayEntries(t, first, 3*time.Second, isFirst, func(box roster.Box) bool { return box != well.Net.Self().Box })
		if leaders := leadersDuring(t, voters, slowFor); len(leaders) != 1 {
			t.Fatal("the lead moved before commits had been slow for long")
		}
		leaders := leadersDuring(t, voters, 25*time.Second)
		if len(leaders) != 2 || leaders[1] != well {
			t.Errorf("%d voters led, and the last was %s", len(leaders), leaders[len(leaders)-1].Net.Self().Box)
		}
	})
}

func TestRehearsalsThatAPassingStallSpoiltAreSoonHeldAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		voters := seatVoters(t, 3)
		first := commitAtAny(t, voters, time.Minute)
		const stall = 38 * time.Second
		began := time.Now()
		delayEntries(t, first, 3*time.Second, everybody, func(roster.Box) bool { return time.Since(began) < stall })
		if leaders := leadersDuring(t, voters, stall-4*time.Second); len(leaders) != 1 {
			t.Fatal("the lead moved during the stall")
		}
		if leaders := leadersDuring(t, voters, 2*rehearsalTime); leaders[len(leaders)-1] == first {
			t.Error("the lead has not moved")
		}
	})
}

func TestTheLeadStaysUnlessAMoveWouldCureSlowCommits(t *testing.T) {
	for name, c := range map[string]struct {
		delay     time.Duration
		isStarved func(roster.Box) bool
	}{
		"commits are late but not slow": {delay: slowCommit / 2, isStarved: nobody},
		"no voter would do much better": {delay: time.Second, isStarved: everybody},
		"no voter would do well":        {delay: 3 * time.Second, isStarved: everybody},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				voters := seatVoters(t, 3)
				delayEntries(t, commitAtAny(t, voters, time.Minute), c.delay, everybody, c.isStarved)
				if leaders := leadersDuring(t, voters, 90*time.Second); len(leaders) != 1 {
					t.Errorf("%d voters led", len(leaders))
				}
			})
		})
	}
}

func TestTheLeadGoesRoundOnceInTenMinutesWhenWhoeverHasItIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		voters := seatVoters(t, 3)
		delayEntries(t, commitAtAny(t, voters, time.Minute), 3*time.Second, everybody, nobody)
		if leaders := leadersDuring(t, voters, officeMemory); len(leaders) != len(voters) {
			t.Errorf("%d voters led in the first ten minutes", len(leaders))
		}
	})
}

func TestEachLeaderThatTurnsSlowHandsOverSoonHoweverLatelyTheLeadMoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		voters := seatVoters(t, 5)
		leader := commitAtAny(t, voters, time.Minute)
		for round := range 3 {
			slow := leader.Net.Self().Box
			delayEntries(t, leader, 400*time.Millisecond, func(box roster.Box) bool { return box == slow }, nobody)
			leaders := leadersDuring(t, voters, 15*time.Second)
			if len(leaders) != 2 {
				t.Fatalf("in round %d, %d voters led", round, len(leaders))
			}
			leader = leaders[1]
		}
	})
}

func TestOneLongCommitCostsNoLeaderItsOffice(t *testing.T) {
	var pace commitPace
	now := time.Now()
	pace.sample(now, 0)
	pace.note(now, now.Add(time.Minute))
	now = now.Add(time.Minute)
	for took := time.Minute; now.Sub(pace.ended) < time.Minute; took = pace.usual(now) {
		if pace.sample(now, took) {
			t.Fatalf("it sought an heir %v after the pause", now.Sub(pace.ended))
		}
		now = now.Add(tickEvery)
	}
}
