package repair

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// An outageLedger's copysets each take a second at the outage's rate. Number zero has two silent holders, and the rest have one.
type outageLedger struct{ Ledger }

func (outageLedger) HasCopysets() bool { return true }

func (outageLedger) Copyset(id object.CopysetID) (object.Copyset, bool) {
	set := object.Copyset{Bytes: outageBytesPerS, Holders: []roster.Box{"a", "b", "x"}}
	if id == 0 {
		set.Holders[1] = "y"
	}
	return set, true
}

func TestInAnOutageOnlyLastCopiesAreAssignedFasterThanTheNetworksRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := planner{Repairer: &Repairer{cfg: Config{Ledger: outageLedger{}}, coHolders: map[roster.Box]*coHolder{}}}
		for i := range outageBoxes + 1 {
			p.coHolders[roster.Box(fmt.Sprint(i))] = &coHolder{lastMiss: time.Now()}
		}
		var members []roster.Member
		for _, name := range "abxy" {
			members = append(members, roster.Member{Box: roster.Box(name), Site: roster.Site(name)})
		}
		layout := custody.Layout{Roster: roster.New(members), Silent: map[roster.Box]bool{"x": true, "y": true}}
		plan := append(slices.Repeat([]object.Assignment{{Copyset: 1}}, 100), object.Assignment{})
		for _, seconds := range []int{int(planInterval / time.Second), 3} {
			paced := p.paceOutage(plan, layout)
			if len(paced) != seconds+1 || paced[seconds].Copyset != 0 {
				t.Errorf("%d were assigned in %d s", len(paced), seconds)
			}
			time.Sleep(3 * time.Second)
		}
	})
}

func TestTheRateOfRepairInAnOutageGrowsWithTheBoxesThatAnswer(t *testing.T) {
	set, _ := outageLedger{}.Copyset(1)
	for boxes, want := range map[int]time.Duration{20: time.Second, outageRateBoxes: time.Second, 10 * outageRateBoxes: time.Second / 10} {
		members := []roster.Member{{Box: "a", Site: "a"}, {Box: "b", Site: "b"}, {Box: "x", Site: "x"}}
		for i := range boxes - 2 {
			members = append(members, roster.Member{Box: roster.Box(fmt.Sprint(i))})
		}
		layout := custody.Layout{Roster: roster.New(members), Silent: map[roster.Box]bool{"x": true}}
		if cost := outageCost(set, layout); cost != want {
			t.Errorf("among %d boxes a copyset takes %v, want %v", boxes, cost, want)
		}
	}
}
