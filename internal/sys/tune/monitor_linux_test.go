package tune

import (
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

// If a new Go started its threads in another order, the slack would go to one that runs goroutines.
func TestTheThreadThatIsSlowedRunsNoGoroutine(t *testing.T) {
	monitor, err := monitorThread()
	if err != nil {
		t.Fatal(err)
	}
	threads, _ := filepath.Glob("/proc/self/task/*")
	var seated, done sync.WaitGroup
	seated.Add(len(threads))
	for range threads { // enough to take every thread that can be taken
		done.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			if strconv.Itoa(unix.Gettid()) == monitor {
				t.Errorf("thread %s runs goroutines", monitor)
			}
			seated.Done()
			seated.Wait()
		})
	}
	done.Wait()
}
