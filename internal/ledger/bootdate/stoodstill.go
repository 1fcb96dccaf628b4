package bootdate

import (
	"bytes"
	"errors"
	"io/fs"
	"strconv"
	"time"
)

// A machine with no hardware clock, or a flat battery, boots with the date at which it was switched
// off. That looks like a quick reboot, unless the kernel is asked.

// hardwareSlack is more than any time zone, in which a hardware clock may be kept.
const hardwareSlack = 24 * time.Hour

// lacksClock reports whether a machine's files show that nothing kept the date while it was off.
// Where they show nothing, as in some sandboxes, the wall clock is believed.
func lacksClock(root fs.FS, wall time.Time) bool {
	clocks, _ := fs.Glob(root, "sys/class/rtc/rtc*")
	for _, clock := range clocks {
		// A clock that has lost its power gives an error, or starts again from its epoch.
		text, err := fs.ReadFile(root, clock+"/since_epoch")
		seconds, _ := strconv.ParseInt(string(bytes.TrimSpace(text)), 10, 64)
		isHidden := errors.Is(err, fs.ErrPermission) || errors.Is(err, fs.ErrNotExist)
		if isHidden || wall.Sub(time.Unix(seconds, 0)) < hardwareSlack {
			return false
		}
	}
	_, err := fs.Stat(root, "sys/devices/system/clocksource")
	return err == nil && !isVirtual(root)
}

// isVirtual reports whether a hypervisor gives the machine the date.
func isVirtual(root fs.FS) bool {
	cpus, _ := fs.ReadFile(root, "proc/cpuinfo")
	kind, _ := fs.ReadFile(root, "sys/hypervisor/type")
	return len(kind) > 0 || bytes.Contains(cpus, []byte(" hypervisor"))
}
