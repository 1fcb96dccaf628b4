//go:build !linux

package tune

import "time"

// SlackenTimers does nothing here.
func SlackenTimers() {}

func tightenTimers() {}

// cpuTime has the process always seem busy, so that it keeps all its threads.
func cpuTime() time.Duration { return time.Duration(time.Now().UnixNano()) }
