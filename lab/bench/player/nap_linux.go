package player

import (
	"runtime"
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
