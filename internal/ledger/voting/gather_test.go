package voting

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// flood offers proposals at a rate for some seconds. It gives the leader's messages in a second,
// and the mean time of a commit.
func flood(t *testing.T, perSecond int, roundTrip time.Duration) (messages int64, mean time.Duration) {
	const seconds = 4
	voters := seatVoters(t, 5)
	leader := commitAtAny(t, voters, time.Minute)
	leader.world.SetRTT(func(_, _ roster.Site) time.Duration { return roundTrip })
	var sent, waited atomic.Int64
	leader.world.SetFilter(func(from, _ roster.Box, m peer.Message) bool {
		if from == leader.Net.Self().Box && m.Kind == peer.KindRaft {
			sent.Add(1)
		}
		return true
	})
	var proposals sync.WaitGroup
	for range seconds * perSecond {
		proposals.Go(func() {
			began := time.Now()
			if err := leader.commit(t, time.Minute); err != nil {
				t.Error(err)
			}
			waited.Add(int64(time.Since(began)))
		})
		time.Sleep(time.Second / time.Duration(perSecond))
	}
	proposals.Wait()
	return sent.Load() / seconds, time.Duration(waited.Load() / int64(seconds*perSecond))
}

// A batch for each 4 ms would be 2,000 messages a second.
func TestALeaderWhoseCommitsAreLateSendsFewBatches(t *testing.T) {
	const roundTrip = 300 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		messages, mean := flood(t, 500, roundTrip)
		t.Logf("it sent %d messages a second, and a commit took %v", messages, mean)
		if messages > 250 || mean > roundTrip*4/3 {
			t.Error("that is too many, or too long")
		}
	})
}
