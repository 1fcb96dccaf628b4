package stack

import (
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
