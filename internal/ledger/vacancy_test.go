package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// timePublish fails the test if the publish does.
func (n *network) timePublish(box roster.Box) time.Duration {
	began := time.Now()
	n.publish(box, "b/timed")
	return time.Since(began)
}

func TestALeaderWhoseProcessEndsIsReplacedSoonerThanASilentOneCouldBe(t *testing.T) {
	simulate(t, fiveBoxes, func(n *network) {
		time.Sleep(time.Second)
		leader := n.status().Leader
		n.kill(leader)
		took := n.timePublish(without(n.all, leader)[0])
		n.Log("took", took)
		if took > 1250*time.Millisecond {
			n.Errorf("a publish took %v", took)
		}
	})
}

func TestAPublishOutlastsTwoVotersRebootingDuringOneElection(t *testing.T) {
	for _, gap := range []time.Duration{0, 200 * time.Millisecond, 400 * time.Millisecond, time.Second} {
		t.Run(fmt.Sprint(gap), func(t *testing.T) {
			simulate(t, fiveBoxes, func(n *network) {
				leader := n.status().Leader
				others := without(n.all, leader)
				n.kill(leader)
				began := time.Now()
				var took time.Duration
				answer := make(chan error)
				go func() {
					_, err := n.at(others[0]).publish("b/k", object.Condition{})
					took = time.Since(began)
					answer <- err
				}()
				time.Sleep(gap)
				n.start(leader)
				n.kill(others[1])
				time.Sleep(time.Second)
				n.start(others[1])
				err := <-answer
				n.Log("took", took)
				n.must(err)
			})
		})
	}
}

func TestAPublishWaitsThroughALongElectionWhileTheVotersAreInReach(t *testing.T) {
	simulate(t, fiveBoxes, func(n *network) {
		leader := n.status().Leader
		n.kill(leader)
		mended := time.Now().Add(8 * time.Second)
		n.SetFilter(func(_, _ roster.Box, m peer.Message) bool { return m.Kind != peer.KindRaft || time.Now().After(mended) })
		began := time.Now()
		_, err := n.at(without(n.all, leader)[0]).publish("b/k", object.Condition{})
		if err != nil && time.Since(began) < 10500*time.Millisecond {
			n.Errorf("it gave up after %v: %v", time.Since(began), err)
		}
	})
}
