package rules

import (
	"testing"
	"time"
)

func TestThirdCopiesWaitForALeaderOnlyInALargeNetworkAndForAMinuteAtMost(t *testing.T) {
	for boxes, want := range map[int]time.Duration{3: 0, 200: 0, 600: 30 * time.Second, 20_000: time.Minute} {
		if got := LeaderWait(boxes); got != want {
			t.Errorf("among %d boxes they wait %v, and not %v", boxes, got, want)
		}
	}
}
