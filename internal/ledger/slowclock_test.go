package ledger

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/sys/knownbug"
)

func TestAClockThatStoodStillWhileItsMachineWasOffProlongsNoLink(t *testing.T) {
	switchedOff := time.Unix(1e9, 0)
	truth := switchedOff.Add(time.Hour)
	var symptom error
	believed := latest(replica.Date{Earliest: switchedOff}, switchedOff.Add(time.Minute))
	if believed.Before(truth) {
		symptom = fmt.Errorf("links last %v too long", truth.Sub(believed))
	}
	knownbug.Expect(t, "k40-slow-clock-prolongs-a-link", symptom)
}
