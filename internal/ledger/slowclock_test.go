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
	stoodStill := func() bool { return true }
	believed := latest(replica.Date{Earliest: switchedOff}, switchedOff.Add(time.Minute), stoodStill)
	if believed.Before(truth) {
		t.Errorf("links last %v too long", truth.Sub(believed))
	}
	told := replica.Date{Earliest: truth, Current: true, Lag: time.Second}
	believed = latest(told, switchedOff, stoodStill)
	if believed.Sub(truth) != told.Lag {
		t.Errorf("once it has been told the date, links end %v early", believed.Sub(truth))
	}
}

// Both machines give latest the same arguments, and are owed opposite answers about a link that
// ends half an hour after they were switched off.
func TestAHardwareClockThatRanSlowWhileItsMachineWasOffProlongsNoLink(t *testing.T) {
	switchedOff := time.Unix(1e9, 0)
	expires := switchedOff.Add(30 * time.Minute)
	honours := func(wasOff, clockLost time.Duration) bool {
		own := switchedOff.Add(wasOff - clockLost)
		return latest(replica.Date{Earliest: switchedOff}, own, func() bool { return false }).Before(expires)
	}
	if !honours(time.Minute, 0) {
		t.Error("a machine with a right clock refuses a good link after a reboot in a cut")
	}
	var symptom error
	if honours(time.Hour, 59*time.Minute) {
		symptom = fmt.Errorf("a link that expired at %v is honoured", expires)
	}
	knownbug.Expect(t, "k40-slow-clock-prolongs-a-link", symptom)
}
