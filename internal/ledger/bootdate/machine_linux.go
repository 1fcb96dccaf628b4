package bootdate

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// OnThisMachine is the Config for a file on the machine that the process runs on.
func OnThisMachine(path string) Config {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // without it, nothing is kept
	return Config{Path: path, Boot: string(boot), Uptime: uptime}
}

// uptime counts the time that the machine was suspended too.
func uptime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // every kernel that Go runs on has this clock
	return time.Duration(now.Nano())
}
