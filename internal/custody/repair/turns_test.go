package repair_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/roster"
)

// An affliction keeps a steward from its work, though not from its office. It is applied again and again, and takes some seconds.
type affliction func(n *custodytest.Network, steward roster.Box)

func restartsEvery(period time.Duration) affliction {
	return func(n *custodytest.Network, steward roster.Box) {
		n.Crash(steward)
		time.Sleep(2 * time.Second)
		n.Restart(steward)
		time.Sleep(period - 2*time.Second)
	}
}

func pauses(n *custodytest.Network, steward roster.Box) {
	n.Pause(steward)
	time.Sleep(7 * time.Second)
	n.Resume(steward)
	time.Sleep(time.Second)
}

// isCutOffFrom parts it from the other stewards, or else from all the boxes that are none.
func isCutOffFrom(stewards bool) affliction {
	return func(n *custodytest.Network, steward roster.Box) {
		for _, box := range n.Names(steward) {
			if slices.Contains(n.Stewards(), box) == stewards {
				n.CutOneWay(box, steward)
				n.CutOneWay(steward, box)
			}
		}
		time.Sleep(time.Second)
	}
}

// expectRepairBeside kills some boxes while some stewards are afflicted, and wants every floor whole in time.
func expectRepairBeside(t *testing.T, afflict affliction, places []int, dead int, within time.Duration) {
	scenario(t, 10, 1, func(t *testing.T, n *custodytest.Network) {
		records := n.Publish(60, 100)
		time.Sleep(10 * time.Second)
		n.KeepStewards()
		gone := n.Names()[10-dead:]
		for _, box := range gone {
			n.Crash(box)
		}
		end := time.Now().Add(within)
		done := make(chan struct{})
		for _, place := range places {
			go func() {
				for time.Now().Before(end) {
					afflict(n, n.Stewards()[place])
				}
				done <- struct{}{}
			}()
		}
		time.Sleep(within)
		for _, rec := range records {
			n.ExpectFloor(rec, gone...)
		}
		for range places {
			<-done
		}
	})
}

func TestRepairMeetsItsDeadlineWhateverBefallsOneStewardThatStaysInOffice(t *testing.T) {
	for name, afflict := range map[string]affliction{
		"restarts every 12 s":      restartsEvery(12 * time.Second),
		"restarts every 5 s":       restartsEvery(5 * time.Second),
		"pauses":                   pauses,
		"reaches only stewards":    isCutOffFrom(false),
		"reaches no other steward": isCutOffFrom(true),
	} {
		for place := range 3 {
			t.Run(fmt.Sprint("steward ", place, " ", name), func(t *testing.T) {
				expectRepairBeside(t, afflict, []int{place}, 1+place%2, deadline)
			})
		}
	}
}

func TestRepairTakesOneMoreGraceWhileTwoStewardsKeepRestarting(t *testing.T) {
	for _, places := range [][]int{{0, 1}, {0, 2}, {1, 2}} {
		t.Run(fmt.Sprint(places), func(t *testing.T) {
			expectRepairBeside(t, restartsEvery(12*time.Second), places, 2, deadline+30*time.Second)
		})
	}
}

func TestADrainingBoxIsReplacedThoughThePlannerReachesOnlyStewards(t *testing.T) {
	scenario(t, 10, 1, func(t *testing.T, n *custodytest.Network) {
		records := n.Publish(60, 100)
		n.KeepStewards()
		planner := n.Stewards()[0]
		isCutOffFrom(false)(n, planner)
		leaving := n.Names()[9]
		go func() { _ = n.Drain(t.Context(), leaving) }() // its floor is looked at below
		time.Sleep(5 * time.Minute)
		for _, rec := range records {
			set := n.Log.Copyset(rec)
			if slices.Contains(set.Holders, leaving) {
				t.Errorf("copyset %d is still on %v", set.ID, set.Holders)
			}
		}
	})
}
