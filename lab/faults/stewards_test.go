//go:build faults

package faults

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/lab/faults/judge"
	"harborline.example/tidewater/lab/harness"
)

// unseatedStewards waits until so many running boxes are stewards and don't vote, and lists them.
func (tr *trial) unseatedStewards(count int) (stewards []*harness.Box) {
	harness.Within(tr.t, time.Minute, "the stewards are appointed", func() error {
		stewards = slices.DeleteFunc(tr.running(), func(b *harness.Box) bool {
			metrics := string(harness.Do("GET", b.AdminURL+"/metrics", nil).Body)
			return !strings.Contains(metrics, "\ntidewater_ledger_steward 1\n") || !strings.Contains(metrics, "\ntidewater_ledger_voter 0\n")
		})
		if len(stewards) != count {
			return fmt.Errorf("there are %d with no seat", len(stewards))
		}
		return nil
	})
	return stewards
}

// Two of seven boxes have no seat, and one of those plans the repairs. Both hold copies too.
func TestRepairIsInTimeWhenTheStewardsGoTogether(t *testing.T) {
	t.Parallel()
	const replacedIn = 30*time.Second + judge.RepairedIn // the grace, and then the usual time
	for name, strike := range map[string]func(*trial, *harness.Box){
		"killed": func(tr *trial, b *harness.Box) { tr.kill(b) },
		"paused": func(tr *trial, b *harness.Box) { tr.pause(b) },
	} {
		t.Run(name, func(t *testing.T) {
			tr := begin(t, harness.SitesWithRouted(t, 7), 1)
			tr.stock("idle", 100, mixed)
			tr.load()
			for _, b := range tr.unseatedStewards(2) {
				strike(tr, b)
			}
			tr.awaitFloor(replacedIn, "a floor without the stewards")
			tr.mend()
			tr.unseatedStewards(2)
			tr.finish()
		})
	}
}

func TestALeaderThatTakesMostUploadsGivesUpItsSeatUnderLoad(t *testing.T) {
	tr := begin(t, harness.SitesWithRouted(t, 16), 1)
	tr.unseatedStewards(8)
	tr.load()
	publisher := tr.voters()[0]
	uploads := &workers{stopping: make(chan struct{})}
	var count atomic.Int64
	for range 4 {
		uploads.every(200*time.Millisecond, func() { tr.publish(publisher, fmt.Sprint("busy/", count.Add(1)), 100) })
	}
	stop := sync.OnceFunc(uploads.stop)
	defer stop()
	harness.Within(t, 3*time.Minute, "five other boxes vote", func() error {
		if voters := tr.voters(); len(voters) != 5 || slices.Contains(voters, publisher) {
			return fmt.Errorf("%s is among the voters, or they are not five", publisher.Name)
		}
		return nil
	})
	stop()
	tr.finish()
}
