package player

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An alarm is a timer of the kernel's, for which the player waits as for a socket. The runtime's own timers round
// up to a millisecond in an idle process, and that would be added to every wait. Sleeping in a system call would
// keep the runtime's monitor thread awake, at a greater cost than the read's. So no call here is announced to it.
type alarm struct {
	*os.File
	raw syscall.RawConn
}

func newAlarm() (a alarm, err error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return a, os.NewSyscallError("timerfd_create", err)
	}
	a.File = os.NewFile(uintptr(fd), "alarm")
	a.raw, err = a.SyscallConn()
	return a, err
}

// nap may end early. d must be positive.
func (a alarm) nap(d time.Duration) {
	after := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}
	isSet := false
	a.raw.Read(func(fd uintptr) (hasRung bool) {
		if isSet {
			return true
		}
		isSet = true
		_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&after)), 0, 0, 0)
		return errno != 0
	})
}
