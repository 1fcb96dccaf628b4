package tune

import (
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// timerSlack is half of the millisecond to which Go rounds an idle process's timers anyway.
	timerSlack = 500 * time.Microsecond
	// monitorSlack is for Go's monitor thread, which otherwise wakes every 70 µs while any goroutine runs, and for every timer.
	// A call that blocks unforeseen may keep its processor for twice as long.
	monitorSlack = 5 * time.Millisecond
)

// SlackenTimers lets the kernel end the process's sleeps a little late. Call it first of all: in a build with cgo it starts the program again.
func SlackenTimers() {
	// With no privilege a thread can set only its own slack, and the monitor runs no goroutine. So all get its slack, and the rest take theirs back.
	_, _, errno := syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(monitorSlack), 0)
	if errno == syscall.ENOTSUP {
		restartWithSlack()
	}
	// So many goroutines, each holding a thread, hold all that there are.
	threads, _ := runtime.ThreadCreateProfile(nil)
	var holding, done sync.WaitGroup
	holding.Add(threads + 1)
	hold := func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		setSlack(timerSlack)
		holding.Done()
		holding.Wait()
	}
	for range threads {
		done.Go(hold)
	}
	hold()
	done.Wait()
}

// restartWithSlack has the runtime's first threads inherit monitorSlack. It returns if they have, or if they can't.
func restartWithSlack() {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if slack() == monitorSlack {
		return
	}
	setSlack(monitorSlack)
	// A real-time thread keeps no slack, and would start again for ever.
	if program, err := os.Executable(); err == nil && slack() == monitorSlack {
		_ = syscall.Exec(program, os.Args, os.Environ())
	}
}

func slack() time.Duration {
	nanoseconds, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return time.Duration(nanoseconds)
}

// The calls below are not announced to the scheduler, which would wake its monitor.

func setSlack(slack time.Duration) {
	_, _, _ = unix.RawSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack), 0)
}

// tightenTimers is for a thread that the monitor may have started, and so given its own slack.
func tightenTimers() { setSlack(timerSlack) }

// cpuTime is what the process has used.
func cpuTime() time.Duration {
	var t unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_PROCESS_CPUTIME_ID, uintptr(unsafe.Pointer(&t)), 0)
	return time.Duration(t.Nano())
}
