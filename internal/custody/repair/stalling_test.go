package repair_test

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/knownbug"
)

func TestKnownIssueAStolenStandInIsSoonReplacedHoweverMuchItWasGiven(t *testing.T) {
	var symptom error
	scenario(t, 3, 2, func(t *testing.T, n *custodytest.Network) {
		rec := publishOn(t, n, 1, 10_000_000, "s0-0", "s1-0", "s2-0")[0]
		n.Steal("s1-1", custodytest.Thief{Says: custody.Lacks, Lacks: map[object.CopysetID]int{rec.Copyset: 1}})
		n.Crash("s1-0")
		time.Sleep(deadline + 5*time.Minute)
		switch holders := without(n.Holding(rec), "s1-0"); {
		case len(holders) < custody.FloorBoxes-1:
			t.Errorf("it is only on %v", holders)
		case len(holders) < custody.FloorBoxes:
			symptom = fmt.Errorf("five minutes after the deadline, it is only on %v", holders)
		}
		time.Sleep(10 * time.Minute)
		if holders := without(n.Holding(rec), "s1-0"); len(holders) < custody.FloorBoxes {
			t.Errorf("after over a minute for each megabyte, it is only on %v", holders)
		}
	})
	knownbug.Expect(t, "stolen-stand-in-has-a-thin-links-time", symptom)
}
