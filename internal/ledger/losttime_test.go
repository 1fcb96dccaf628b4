package ledger

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/sys/knownbug"
)

func TestKnownIssueAHardwareClockThatLostTimeWhileItsMachineWasOffProlongsNoLink(t *testing.T) {
	const (
		wasOff    = time.Hour
		clockLost = 59 * time.Minute
	)
	switchedOff := time.Unix(1e9, 0)
	expired := switchedOff.Add(wasOff / 2)
	believed := latest(replica.Date{Earliest: switchedOff}, switchedOff.Add(wasOff-clockLost), func() bool { return false })
	var symptom error
	if believed.Before(expired) {
		symptom = fmt.Errorf("after a reboot in a cut, a link that expired %v ago is honoured", wasOff/2)
	}
	knownbug.Expect(t, "k40-slow-clock-prolongs-a-link", symptom)
}
