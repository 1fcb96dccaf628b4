package bootdate

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// OnThisMachine is the Config for a file on the machine that the process runs on.
func OnThisMachine(path string) Config {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // without it, nothing is kept
	cfg := Config{Path: path, Boot: string(boot), Uptime: (&bootClock{ask: uptime}).uptime}
	if lacksClock(os.DirFS("/"), time.Now()) {
		cfg.IsWallSet = isSynchronised
	}
	return cfg
}

// isSynchronised reports whether NTP keeps the wall clock.
func isSynchronised() bool {
	var state unix.Timex
	_, err := unix.Adjtimex(&state)
	return err == nil && state.Status&unix.STA_UNSYNC == 0
}

// uptime counts the time that the machine was suspended too.
func uptime() time.Duration {
	var now unix.Timespec
	// Every kernel that Go runs on has this clock. A call that the scheduler was told of would wake its monitor thread.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&now)), 0)
	return time.Duration(now.Nano())
}
