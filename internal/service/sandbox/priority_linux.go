package sandbox

import (
	"time"

	"golang.org/x/sys/unix"
)

// processorTime is what all of a process's threads have used.
func processorTime(pid int) (used time.Duration, isKnown bool) {
	var t unix.Timespec
	err := unix.ClockGettime(int32(^pid<<3|2), &t) // as clock_getcpuclockid names a process's clock
	return time.Duration(t.Nano()), err == nil
}
