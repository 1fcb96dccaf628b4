package tune

import "testing"

func TestTheCollectorsSlackFollowsWhatItScansAndNotWhatIsCached(t *testing.T) {
	for _, c := range []struct {
		heap                          string
		liveMiB, scannedMiB, slackMiB uint64
	}{
		{heap: "an empty box", liveMiB: 4, scannedMiB: 2, slackMiB: 32},
		{heap: "a large catalogue", liveMiB: 120, scannedMiB: 40, slackMiB: 80},
		{heap: "a full cache", liveMiB: 560, scannedMiB: 40, slackMiB: 80},
		{heap: "a stadium's connections", liveMiB: 600, scannedMiB: 400, slackMiB: 250},
		{heap: "a box that is nearly full", liveMiB: 1580, scannedMiB: 400, slackMiB: 32},
	} {
		slack := c.liveMiB * uint64(gcPercent(c.liveMiB<<20, c.scannedMiB<<20, 1600<<20)) / 100
		if slack > c.slackMiB || slack < c.slackMiB*9/10 {
			t.Errorf("%s has %d MiB of slack, want about %d", c.heap, slack, c.slackMiB)
		}
	}
}
