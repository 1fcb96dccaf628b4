package tune

import "testing"

func TestTheCollectorsSlackFollowsWhatItScansAndNotWhatIsCached(t *testing.T) {
	for _, c := range []struct {
		heap                          string
		liveMiB, scannedMiB, slackMiB uint64
	}{
		{heap: "an empty box", liveMiB: 4, scannedMiB: 2, slackMiB: 32},
		{heap: "a large catalogue", liveMiB: 120, scannedMiB: 40, slackMiB: 32},
		{heap: "a full cache", liveMiB: 560, scannedMiB: 40, slackMiB: 35},
		{heap: "a stadium's connections", liveMiB: 600, scannedMiB: 400, slackMiB: 200},
	} {
		slack := c.liveMiB * uint64(gcPercent(c.liveMiB<<20, c.scannedMiB<<20)) / 100
		if slack > c.slackMiB || slack < c.slackMiB*9/10 {
			t.Errorf("%s has %d MiB of slack, want about %d", c.heap, slack, c.slackMiB)
		}
	}
}
