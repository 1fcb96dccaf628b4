package prompt

import (
	"os"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// shortSlice is the shortest time slice that Linux grants.
const shortSlice = 100 * time.Microsecond

func hasten(pids []int, urgency Urgency) {
	for id, attr := range threads(pids, unix.SCHED_NORMAL) {
		attr.Runtime = uint64(shortSlice)
		attr.Flags = unix.SCHED_FLAG_RESET_ON_FORK
		unix.SchedSetAttr(id, attr, 0)
		if urgency == RealTime {
			unix.SchedSetAttr(id, &unix.SchedAttr{Policy: unix.SCHED_RR, Priority: 1, Flags: attr.Flags}, 0)
		}
	}
}

func relax(pids []int) {
	for id, attr := range threads(pids, unix.SCHED_RR) {
		unix.SchedSetAttr(id, &unix.SchedAttr{Policy: unix.SCHED_NORMAL, Flags: attr.Flags}, 0)
	}
}

// threads finds those of some processes that have a scheduling policy.
func threads(pids []int, policy uint32) map[int]*unix.SchedAttr {
	found := map[int]*unix.SchedAttr{}
	for _, pid := range pids {
		entries, _ := os.ReadDir("/proc/" + strconv.Itoa(pid) + "/task")
		for _, entry := range entries {
			id, _ := strconv.Atoi(entry.Name())
			if attr, err := unix.SchedGetAttr(id, 0); err == nil && attr.Policy == policy {
				found[id] = attr
			}
		}
	}
	return found
}

// Background gives the calling goroutine, until it ends, a thread of its own that pushes ahead of no other.
func Background() {
	runtime.LockOSThread()
	if attr, err := unix.SchedGetAttr(0, 0); err == nil {
		unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: attr.Nice, Flags: attr.Flags}, 0)
	}
}
