package e2e

import (
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

func TestARollingRestartUnderLoadFailsNoReadAndLosesNoPublish(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 3, 2, "--idle-after", idleAfter)
	acknowledged, stop := busy(t, n)
	for _, b := range n.Boxes {
		b.Stop()
		time.Sleep(time.Second) // the upgrade
		b.Start()
		b.AwaitReady()
		time.Sleep(2 * time.Second)
	}
	stop()

	readEverywhere(t, n.Boxes, n.Boxes[0].Publish("boards/after", []byte("all upgraded")))
	nothingWasLost(t, n.Boxes, acknowledged.soFar())
}
