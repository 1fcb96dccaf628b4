package publish_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
)

func TestABoxThatIsBeingDrainedTakesPublishesOnlyWhileTooFewOthersAreRunning(t *testing.T) {
	scenario(t, 4, 1, roomy, func(t *testing.T, n *custodytest.Network) {
		n.Publish(10, 1000)
		n.Crash("s3-0")
		drained := make(chan error)
		go func() { drained <- n.Drain(t.Context(), "s1-0") }()
		time.Sleep(time.Minute)
		n.Publish(3, 1000)
		n.Publish(1, streamed)

		n.Restart("s3-0")
		time.Sleep(5 * time.Second)
		if rec := n.Publish(1, 1000)[0]; slices.Contains(rec.Holders, "s1-0") {
			t.Errorf("version %d is on %v", rec.Version, rec.Holders)
		}
		if err := <-drained; err != nil {
			t.Error(err)
		}
		time.Sleep(time.Minute)
		n.ExpectSettled()
	})
}
