package voting

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/sys/sleep"
)

// slowReplica has each sync of a voter's replica take as long as the result says. The seat's own file stays fast. Call it while the voter is idle.
func slowReplica(t *testing.T, v *hangingVoter, took time.Duration) *atomic.Int64 {
	synctest.Wait()
	var delay atomic.Int64
	delay.Store(int64(took))
	write := v.Replica.Write
	v.Replica.Write = func(run chain.Run) error {
		for began := time.Now(); time.Since(began) < time.Duration(delay.Load()) && sleep.For(t.Context(), tickEvery); {
		}
		return write(run)
	}
	return &delay
}

func TestReplicasThatAreAllSlowToSyncCostTheLedgerNoElection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		voters := seatVoters(t, 3)
		leader := commitAtAny(t, voters, time.Minute)
		term := leader.Replica.Catalog.Summary().Mark.Term
		for i, v := range voters {
			slowReplica(t, v, 2*stalledAfter+time.Duration(i)*time.Second)
		}
		for i := range 10 {
			if err := leader.commit(t, time.Minute); err != nil || !leader.LeadsIn(term) {
				t.Fatalf("write %d: %v; it still leads: %v", i, err, leader.LeadsIn(term))
			}
		}
	})
}

func TestALeaderWhoseReplicaHangsIsReplacedAndCatchesUpWithTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		voters := seatVoters(t, 3)
		first := commitAtAny(t, voters, time.Minute)
		delay := slowReplica(t, first, time.Hour)
		second := commitAtAny(t, voters, 10*time.Second)
		if second == first || first.WaitingFor() == "" {
			t.Errorf("with its disk hung it took the write: %v, and waits for %q", second == first, first.WaitingFor())
		}
		position := second.Replica.Position()
		delay.Store(0)
		time.Sleep(3 * time.Second)
		if first.Replica.Position() < position {
			t.Errorf("it has reached %d, and not %d", first.Replica.Position(), position)
		}
	})
}

func TestAVoterWhoseReplicaIsSlowStillCountsTowardsAMajority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		voters := seatVoters(t, 3)
		leader := commitAtAny(t, voters, time.Minute)
		for _, v := range voters {
			if v != leader {
				slowReplica(t, v, 20*time.Second)
			}
		}
		for i := range 10 {
			if err := leader.commit(t, time.Second); err != nil {
				t.Fatalf("write %d: %v", i, err)
			}
		}
	})
}
