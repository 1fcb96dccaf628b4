package player

import (
	"context"
	"os"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// nap sleeps in the kernel, because the runtime rounds an idle process's timers up to a whole
// millisecond, and that would be added to every wait. It first lets the requests that it has
// just fired run on this thread, so that they don't wait for another to be woken.
func nap(d time.Duration) {
	began := time.Now()
	runtime.Gosched()
	d -= time.Since(began)
	if d > 0 {
		span := unix.NsecToTimespec(int64(d))
		unix.Nanosleep(&span, nil)
	}
}

// promptSlice is the shortest time slice that Linux grants.
const promptSlice = 100 * time.Microsecond

// keepPrompt asks for short time slices for the lab's threads, as they come, until ctx ends. From Linux 6.12 that lets
// them run ahead of busy ones when they wake, with no more than their fair share of CPU. A restarted box doesn't inherit it.
func keepPrompt(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(time.Second) {
		threads, _ := os.ReadDir("/proc/self/task")
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			if attr, err := unix.SchedGetAttr(id, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
				attr.Runtime = uint64(promptSlice)
				attr.Flags = unix.SCHED_FLAG_RESET_ON_FORK
				unix.SchedSetAttr(id, attr, 0) // a refusal costs only some lateness, which is reported
			}
		}
	}
}
