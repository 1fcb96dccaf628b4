package publish_test

import (
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
)

func TestABurstInACutCostsNoLaterPublishItsStandIns(t *testing.T) {
	scenario(t, 14, 1, roomy, func(t *testing.T, n *custodytest.Network) {
		const (
			publisher = "s0-0"
			burst     = 300
		)
		for _, box := range n.Names(publisher) {
			n.Pause(box)
		}
		var publishing sync.WaitGroup
		for range burst {
			upload := n.Upload(1000)
			publishing.Go(func() {
				if _, err := n.Try(publisher, upload); err == nil {
					t.Error("a publish was acknowledged in the cut")
				}
			})
		}
		publishing.Wait()
		for _, box := range n.Names(publisher) {
			n.Resume(box)
			if n.Box(publisher).Net.Link(box).Suspect {
				t.Fatalf("%s is still suspect after the heal, so the next publish would need no stand-in for it", box)
			}
		}
		time.Sleep(10 * time.Second)

		for _, box := range n.Names(publisher, "s5-0", "s9-0") {
			n.Pause(box)
		}
		if _, err := n.Try(publisher, n.Upload(1000)); err != nil {
			t.Errorf("with a floor in reach: %v", err)
		}
	})
}
