// Package tune asks Linux for what makes it cheaper to wake a Go process, which a box does for nearly every message.
// Each request may be refused, and the box then only uses more CPU.
package tune

import (
	"errors"
	"os"
	"strconv"
	"time"
)

// slack is how late the monitor may be woken. Work that waits behind a blocked system call waits up to twice as long.
const slack = time.Millisecond

// CalmMonitor slows the runtime's monitor thread down. It needs CAP_SYS_NICE.
//
// After any ordinary system call that thread looks every 20 µs, fifty times over, for a call that has blocked. In a box
// that is mostly asleep it wakes as often as all the others together. The runtime has no setting for this, but Linux has
// timer slack. The other threads must keep theirs, or the pause of 3 µs with which one steals work would last a millisecond.
func CalmMonitor() error {
	id, err := monitorThread()
	if err != nil {
		return err
	}
	return os.WriteFile("/proc/"+id+"/timerslack_ns", strconv.AppendInt(nil, slack.Nanoseconds(), 10), 0)
}

// monitorThread is the first that the runtime starts, and the kernel lists threads from the oldest.
func monitorThread() (string, error) {
	tasks, err := os.Open("/proc/self/task")
	if err != nil {
		return "", err
	}
	defer tasks.Close()
	ids, err := tasks.Readdirnames(2)
	if len(ids) < 2 {
		return "", errors.Join(errors.New("the process has no second thread"), err)
	}
	return ids[1], nil
}
