package stack

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

// synctest fails the test if a goroutine is left behind.
func TestNoJobWaitsForAnotherAndNoGoroutineOutlivesThePool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p Pool
		for round := range 3 {
			if round == 2 {
				p.Close()
			}
			var running atomic.Int64
			release := make(chan struct{})
			for range 2 * maxIdle {
				p.Go(func() {
					running.Add(1)
					<-release
				})
			}
			synctest.Wait()
			if running.Load() != 2*maxIdle {
				t.Errorf("%d jobs of %d are running", running.Load(), 2*maxIdle)
			}
			close(release)
			synctest.Wait()
			if round < 2 && len(p.idle) != maxIdle {
				t.Errorf("%d goroutines are kept, not %d", len(p.idle), maxIdle)
			}
		}
	})
}

func TestABurstOfShortJobsRunsOnAFewGoroutines(t *testing.T) {
	const jobs = 1000
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var p Pool
	defer p.Close()
	var done sync.WaitGroup
	before := runtime.NumGoroutine()
	most := 0
	for range jobs {
		done.Add(1)
		p.Go(done.Done)
		most = max(most, runtime.NumGoroutine()-before)
	}
	done.Wait()
	if most > maxIdle {
		t.Errorf("%d jobs had %d goroutines", jobs, most)
	}
}
