package tune

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const allThreads = 3

// A process is a governor under a load that a test makes up.
type process struct {
	governor
	now     load
	threads int
}

func newProcess() *process {
	p := &process{now: load{at: time.Unix(1000, 0)}, threads: allThreads}
	p.most = allThreads
	p.atReview = p.now
	p.overdue.Ring = func() {}
	p.cpuTime = func() time.Duration { return p.now.cpu }
	p.setThreads = func(n int) int {
		p.threads = n
		return n
	}
	return p
}

// run passes some time, at a share of a core, and with so many goroutines ready to run.
func (p *process) run(span time.Duration, share, queue float64) {
	p.countReady = func() uint64 { return uint64(queue) }
	for range span / surgeWindow {
		p.now.at = p.now.at.Add(surgeWindow)
		p.now.cpu += time.Duration(share * float64(surgeWindow))
		p.now.queued += time.Duration(queue * float64(surgeWindow))
		p.look(p.now.at)
		if p.now.at.Sub(p.atReview.at) >= reviewEvery {
			p.review(p.now)
		}
	}
}

func TestAQuietBoxHasOneThreadAndASurgeGetsAllAtItsFirstLook(t *testing.T) {
	p := newProcess()
	p.run(2*reviewEvery-2*surgeWindow, 0.1, 0.2)
	if p.threads != 1 {
		t.Fatalf("a quiet box has %d threads", p.threads)
	}
	p.run(surgeWindow, 1, 0)
	if p.threads != allThreads {
		t.Fatalf("a surge has %d threads", p.threads)
	}
	p.run(5*reviewEvery+reviewEvery/10, 0.5, 0)
	if p.threads != allThreads {
		t.Fatalf("a busy box has %d threads", p.threads)
	}
	p.run(2*reviewEvery, 0.1, 0)
	if p.threads != 1 {
		t.Errorf("after the surge it has %d threads", p.threads)
	}
}

func TestAStarvedBoxIsNotTakenForAQuietOne(t *testing.T) {
	p := newProcess()
	p.run(2*reviewEvery, 0.1, 0)
	for range 5 {
		p.run(reviewEvery, 0.1, 20)
		if p.threads != allThreads {
			t.Fatalf("it has %d threads", p.threads)
		}
	}
}

func TestASurgeGetsAllThreadsAtOnceThoughTheMachineGivesItLittle(t *testing.T) {
	p := newProcess()
	p.run(2*reviewEvery, 0.1, 0)
	p.run(surgeWindow, 0.4, 500)
	if p.threads != allThreads {
		t.Errorf("it has %d threads", p.threads)
	}
}

func TestGoroutinesThatWaitForAThreadAreMeasuredAsQueued(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	before := measureLoad()
	var workers sync.WaitGroup
	for range 200 {
		workers.Go(func() {
			for range 1000 {
				runtime.Gosched()
			}
		})
	}
	if ready := countReady(); ready < surgeQueue {
		t.Errorf("%d of 200 goroutines are ready", ready)
	}
	workers.Wait()
	if demand := measureLoad().demand(before); demand < 2 {
		t.Errorf("200 goroutines on one thread make a demand of %.2f", demand)
	}
}

func TestAProcessThatHasNoTimeToLookGetsAllThreadsAndOneThatHasNothingToReadDoesNot(t *testing.T) {
	for name, c := range map[string]struct {
		busyFor time.Duration
		want    int
	}{
		"idle":             {busyFor: 0, want: 1},
		"busy for a while": {busyFor: lookOverdue + recheckAfter/2, want: 1},
		"kept from it":     {busyFor: time.Second, want: allThreads},
	} {
		synctest.Test(t, func(t *testing.T) {
			p := newProcess()
			p.run(2*reviewEvery, 0.1, 0)
			began := time.Now()
			p.countReady = func() uint64 {
				if time.Since(began) < c.busyFor {
					return 1
				}
				return 0
			}
			p.overdue.Ring = p.missLook
			p.look(p.now.at)
			time.Sleep(lookOverdue + recheckAfter)
			synctest.Wait()
			if p.threads != c.want {
				t.Errorf("%s, it has %d threads", name, p.threads)
			}
		})
	}
}
