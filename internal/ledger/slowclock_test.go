package ledger

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger/replica"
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

// A clock that lost 59 minutes of an hour gives latest the same arguments, so its links are prolonged.
func TestAMachineWithARightClockHonoursAGoodLinkAfterARebootInACut(t *testing.T) {
	switchedOff := time.Unix(1e9, 0)
	own := switchedOff.Add(time.Minute)
	believed := latest(replica.Date{Earliest: switchedOff}, own, func() bool { return false })
	if !believed.Equal(own) {
		t.Errorf("it ends links %v early", believed.Sub(own))
	}
}
