package tune

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// A process wakes to an empty TLB, and on a virtual machine each miss walks two sets of page tables. Huge pages make misses few.

// HugeCode moves the program's code and constants onto huge pages, which all its processes share. The first waits while they are copied.
func HugeCode() {
	maps, _ := os.ReadFile("/proc/self/maps")
	for line := range strings.Lines(string(maps)) { // the program comes first, and its variables last
		var from, to uintptr
		var access string
		if _, err := fmt.Sscanf(line, "%x-%x %s", &from, &to, &access); err != nil || strings.Contains(access, "w") {
			return
		}
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, from, to-from, unix.MADV_COLLAPSE)
	}
}

func adviseHuge(from, bytes uintptr, huge bool) {
	advice := uintptr(unix.MADV_NOHUGEPAGE)
	if huge {
		advice = unix.MADV_HUGEPAGE
	}
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, from, bytes, advice)
}
