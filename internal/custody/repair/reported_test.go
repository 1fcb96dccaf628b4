package repair

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// strangers is a network that knows nothing of any box.
type strangers struct{ peer.Network }

func (strangers) Link(roster.Box) peer.Link { return peer.Link{} }

type onlyRoster struct {
	Ledger
	members *roster.Roster
}

func (l onlyRoster) Roster() *roster.Roster { return l.members }

func TestReportedBoxesDoNotWaitBehindThousandsThatAStewardIsOnlyCalling(t *testing.T) {
	rp := &Repairer{coHolders: map[roster.Box]*coHolder{}}
	var members []roster.Member
	for i := range 3000 {
		co := &coHolder{box: roster.Box(fmt.Sprint("b", i)), calledUntil: time.Now().Add(time.Hour)}
		if i < 3*reportedPerTick {
			co.next = time.Now().Add(-time.Second) // later than the rest
			co.reported = time.Now().Add(time.Hour)
		}
		rp.coHolders[co.box] = co
		members = append(members, roster.Member{Box: co.box})
	}
	rp.cfg = Config{Net: strangers{}, Ledger: onlyRoster{members: roster.New(members)}}
	probed := map[bool]int{}
	for range 3 {
		for _, box := range rp.coHoldersDue() {
			probed[rp.coHolders[box].isReported()]++
		}
	}
	if probed[true] != 3*reportedPerTick || probed[false] != 3*probesPerTick {
		t.Errorf("in three ticks, %d reported boxes were probed, and %d others", probed[true], probed[false])
	}
}
