//go:build faults

package faults

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"harborline.example/tidewater/internal/devnet/dev"
	"harborline.example/tidewater/internal/devnet/links"
	"harborline.example/tidewater/lab/bench/slowdown"
	"harborline.example/tidewater/lab/faults/judge"
	"harborline.example/tidewater/lab/harness"
)

// slowdowns are the ways to make a box slow, by name.
var slowdowns = map[string]func(*trial, *harness.Box) (slowdown.End, error){
	"slow-link": func(tr *trial, b *harness.Box) (slowdown.End, error) {
		err := dev.SetCable(tr.Dir, b.Name, links.Cable{Delay: 100 * time.Millisecond, Loss: 0.01})
		return func() error { return dev.SetCable(tr.Dir, b.Name, links.Cable{}) }, err
	},
	"slow-cpu": func(_ *trial, b *harness.Box) (slowdown.End, error) {
		pid := b.PID
		return slowdown.CPU(10, func() error { return syscall.Kill(pid, syscall.SIGSTOP) }, func() error { return syscall.Kill(pid, syscall.SIGCONT) }), nil
	},
	"slow-disk": func(_ *trial, b *harness.Box) (slowdown.End, error) {
		return slowdown.Disk(300*time.Millisecond, b.PID)
	},
}

// slow makes a running box slow. The judge allows for that as it does for a pause.
func (tr *trial) slow(b *harness.Box, how string) (mend func()) {
	tr.open(judge.Outage{What: how, Box: b.Name}, b)
	end, err := slowdowns[how](tr, b)
	harness.Must(tr.t, err)
	mend = sync.OnceFunc(func() {
		harness.Must(tr.t, end())
		tr.end(b)
	})
	tr.t.Cleanup(mend)
	return mend
}

// awaitFoundSlow waits until a box says that its site-mates find it slow, or that they don't.
func (tr *trial) awaitFoundSlow(b *harness.Box, want int) {
	line := fmt.Sprint("tidewater_found_slow ", want)
	harness.Within(tr.t, time.Minute, b.Name+" says "+line, func() error {
		if !strings.Contains(string(harness.Do("GET", b.AdminURL+"/metrics", nil).Body), "\n"+line+"\n") {
			return fmt.Errorf("%s does not say %s", b.Name, line)
		}
		return nil
	})
}

func TestASlowBoxLosesItsRolesAndGetsThemBack(t *testing.T) {
	t.Parallel()
	for how := range slowdowns {
		t.Run(how, func(t *testing.T) {
			tr := begin(t, 3, 3)
			tr.load()
			b := pick(tr.random, without(tr.Boxes, tr.voters()...))
			mend := tr.slow(b, how)
			tr.awaitFoundSlow(b, 1)
			time.Sleep(20 * time.Second)
			mend()
			tr.awaitFoundSlow(b, 0)
			tr.finish()
		})
	}
}

func TestTheLeadLeavesABoxWhoseCableMakesCommitsSlowAndNotBefore(t *testing.T) {
	tr := begin(t, 5, 1)
	tr.load()
	leader := tr.voters()[0]
	tr.open(judge.Outage{What: "slow-link", Box: leader.Name}, leader)
	hasMoved := func() error {
		if !strings.Contains(string(harness.Do("GET", leader.AdminURL+"/metrics", nil).Body), "\ntidewater_ledger_leader 0\n") {
			return fmt.Errorf("%s still leads", leader.Name)
		}
		return nil
	}
	harness.Must(t, dev.SetCable(tr.Dir, leader.Name, links.Cable{Delay: 25 * time.Millisecond}))
	time.Sleep(40 * time.Second)
	if hasMoved() == nil {
		t.Error("the lead moved while commits took a tenth of a second")
	}
	harness.Must(t, dev.SetCable(tr.Dir, leader.Name, links.Cable{Delay: 200 * time.Millisecond}))
	harness.Within(t, 30*time.Second, "another box leads", hasMoved)
	harness.Must(t, dev.SetCable(tr.Dir, leader.Name, links.Cable{}))
	tr.end(leader)
	tr.finish()
}

func TestStormsOfSlowBoxes(t *testing.T) {
	t.Parallel()
	for _, shape := range [][2]int{{3, 3}, {5, 2}} {
		t.Run(fmt.Sprintf("%dx%d", shape[0], shape[1]), func(t *testing.T) {
			tr := begin(t, shape[0], shape[1])
			tr.load()
			for range *storms {
				tr.slowStorm(60 * time.Second)
			}
			tr.finish()
		})
	}
}

// slowStorm keeps two boxes slow at a time, one of them often the leader. Meanwhile a third may be killed or paused, or a site cut off.
func (tr *trial) slowStorm(length time.Duration) {
	random := tr.random
	ways := slices.Sorted(maps.Keys(slowdowns))
	for end := time.Now().Add(length); time.Now().Before(end); {
		first := pick(random, tr.Boxes)
		if random.IntN(3) == 0 {
			first = tr.voters()[0]
		}
		others := shuffled(random, without(tr.Boxes, first))
		mendFirst := tr.slow(first, pick(random, ways))
		mendSecond := tr.slow(others[0], pick(random, ways))
		time.Sleep(time.Duration(random.IntN(5000)) * time.Millisecond)
		switch random.IntN(5) {
		case 0:
			tr.kill(others[1])
		case 1:
			tr.pause(others[1])
		case 2:
			tr.cut(others[1].Site)
		}
		time.Sleep(pick(random, []time.Duration{1, 4, 8, 13}) * time.Second)
		mendFirst()
		mendSecond()
		tr.mend()
	}
	tr.awaitFloor(judge.RepairedIn, "the floor after a storm of slow boxes")
	tr.publish(pick(random, tr.Boxes), "after/storm", 100)
}
