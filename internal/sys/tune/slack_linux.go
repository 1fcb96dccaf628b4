package tune

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is half of the millisecond to which Go rounds an idle process's timers anyway.
const timerSlack = 500 * time.Microsecond

// SlackenTimers lets the kernel end the process's sleeps a little late. Go's monitor thread otherwise wakes
// every 70 µs while any goroutine runs. Each thread must ask for itself, which a build with cgo can't have them do.
func SlackenTimers() {
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
}
