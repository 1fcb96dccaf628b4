package mesh

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/sys/knownbug"
)

func TestKnownIssueBoxesBehindNATStillReachEachOtherOnceAllThatCanBeDialledAreDead(t *testing.T) {
	var symptom error
	synctest.Test(t, func(t *testing.T) {
		v := newVenues(t, 4, 1, DefaultWarmBoxes, everySecond)
		time.Sleep(time.Minute)
		v.mustAllTalk()
		v.box("s0-0").stop()
		v.box("s2-0").stop()
		time.Sleep(time.Minute)
		if err := v.box("s1-0").echoWithin("s3-0", 10*time.Second); err != nil {
			symptom = fmt.Errorf("no link between them is cut: %w", err)
		}
	})
	knownbug.Expect(t, "venues-behind-nat-lose-each-other-with-the-trusted-boxes", symptom)
}
