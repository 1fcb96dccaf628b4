package publish_test

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// slowDown holds each piece for a box for seconds, as a lossy link does. The box answers pings all the while.
func slowDown(n *custodytest.Network, box roster.Box) {
	n.SetFilter(func(_, to roster.Box, m peer.Message) bool {
		if to == box && m.Kind == peer.KindStage {
			time.Sleep(5 * time.Second)
		}
		return true
	})
}

func TestPublishesGoRoundASlowBoxAndThenAvoidIt(t *testing.T) {
	scenario(t, 10, 1, roomy, func(t *testing.T, n *custodytest.Network) {
		n.Publish(50, 200_000)
		slowDown(n, "s4-0")
		var took []time.Duration
		for range 30 {
			began := time.Now()
			if _, err := n.Try("s0-0", n.Upload(200_000)); err != nil {
				t.Fatal(err)
			}
			took = append(took, time.Since(began))
		}
		slices.Sort(took)
		if took[29] > 2*time.Second || took[26] > 2*took[15] {
			t.Errorf("in simulated time they took %v", took)
		}
		time.Sleep(time.Minute)
		n.ExpectSettled()
	})
}

func TestNoLongPublishWaitsForOneSlowBoxOfFour(t *testing.T) {
	scenario(t, 4, 1, 10*roomy, func(t *testing.T, n *custodytest.Network) {
		slowDown(n, "s3-0")
		for range 6 {
			began := time.Now()
			rec, err := n.Try("s0-0", n.Upload(3_000_000))
			if took := time.Since(began); err != nil || took > time.Second || slices.Contains(rec.Holders, "s3-0") {
				t.Fatalf("it went to %v in %v of simulated time: %v", rec.Holders, took, err)
			}
		}
	})
}

func TestASlowBoxIsSentNothingWhileOthersHaveAmpleRoom(t *testing.T) {
	scenario(t, 4, 1, roomy, func(t *testing.T, n *custodytest.Network) {
		n.SetSlow("s3-0", true)
		for _, rec := range n.Publish(40, 100_000) {
			if slices.Contains(rec.Holders, "s3-0") {
				t.Fatalf("version %d went to %v", rec.Version, rec.Holders)
			}
		}
	})
}

func TestASlowBoxIsStillUsedWhenThereIsNoOther(t *testing.T) {
	scenario(t, 3, 1, roomy, func(t *testing.T, n *custodytest.Network) {
		slowDown(n, "s2-0")
		n.Publish(2, 200_000)
		n.Publish(1, streamed)
		n.ExpectSettled()
	})
}

// A publisher that is overloaded finds every holder late. Asking more of them would keep it so.
func TestPublishesThatAllFailAskFewMoreBoxesThanThoseThatSucceed(t *testing.T) {
	scenario(t, 30, 1, roomy, func(t *testing.T, n *custodytest.Network) {
		const publishes = 300
		var asked atomic.Int64
		n.SetFilter(func(_, _ roster.Box, m peer.Message) bool {
			if m.Kind == peer.KindStage {
				asked.Add(1)
			}
			return m.Kind != peer.KindStage
		})
		var publishing sync.WaitGroup
		for range publishes {
			upload := n.Upload(1000)
			publishing.Go(func() { _, _ = n.Try("s0-0", upload) })
			time.Sleep(20 * time.Millisecond)
		}
		publishing.Wait()
		if asked.Load() > 5*publishes {
			t.Errorf("%d publishes asked %d boxes", publishes, asked.Load())
		}

		n.SetFilter(nil)
		slowDown(n, "s4-0")
		n.Publish(30, 1000)
	})
}

func TestABusyPublisherGoesRoundAHolderThatSaysThatItIsLate(t *testing.T) {
	scenario(t, 10, 1, roomy, func(t *testing.T, n *custodytest.Network) {
		n.Publish(50, 2000)
		slowDown(n, "s4-0")
		n.SetLate("s4-0")
		var waited atomic.Int64
		var publishing sync.WaitGroup
		for range 400 {
			upload := n.Upload(2000)
			publishing.Go(func() {
				began := time.Now()
				if _, err := n.Try("s0-0", upload); err != nil {
					t.Error(err)
				}
				if time.Since(began) > 2*time.Second {
					waited.Add(1)
				}
			})
			time.Sleep(25 * time.Millisecond)
		}
		publishing.Wait()
		if waited.Load() > 0 {
			t.Errorf("%d publishes waited for it", waited.Load())
		}
	})
}

func TestAPublisherSendsNothingToABoxThatSaysThatItIsLate(t *testing.T) {
	scenario(t, 10, 1, roomy, func(t *testing.T, n *custodytest.Network) {
		n.SetLate("s4-0")
		var pieces atomic.Int64
		n.SetFilter(func(_, to roster.Box, m peer.Message) bool {
			if to == "s4-0" && m.Kind == peer.KindStage {
				pieces.Add(1)
			}
			return true
		})
		n.Publish(50, 2000)
		if pieces.Load() > 0 {
			t.Errorf("it was sent %d pieces", pieces.Load())
		}
	})
}
