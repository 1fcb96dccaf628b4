package machine

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/tidewater/internal/sys/knownbug"
)

func TestKnownIssueSiteMatesPrefetchesTogetherLeaveHalfOfTheLinkWhileStartsAreLikely(t *testing.T) {
	if used, _ := sharePipe(t, far, 2, "ann", Soon, time.Minute/2); used < 0.75 {
		t.Errorf("long after any start they used %.0f%% of the link", 100*used)
	}
	var symptom error
	if used, queue := sharePipe(t, far, 2, "ann", Soon, 0); used > 0.6 || queue > 0 {
		symptom = fmt.Errorf("just after starts they used %.0f%% of the link, and the median queue was %v", 100*used, queue)
	}
	knownbug.Expect(t, "site-mates-prefetches-fill-the-link", symptom)
}
