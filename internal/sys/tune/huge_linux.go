package tune

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A process wakes to an empty TLB, and on a virtual machine each miss walks two sets of page tables. Huge pages make misses few.

const hugePageBytes = 2 << 20

// A mapping is a line of /proc/self/maps.
type mapping struct {
	from, to    uintptr
	access      string
	isAnonymous bool
}

func readMappings() (mappings []mapping) {
	const anonymousFields = 5 // any other has a name too
	maps, _ := os.ReadFile("/proc/self/maps")
	for line := range strings.Lines(string(maps)) {
		m := mapping{isAnonymous: len(strings.Fields(line)) == anonymousFields}
		if _, err := fmt.Sscanf(line, "%x-%x %s", &m.from, &m.to, &m.access); err == nil {
			mappings = append(mappings, m)
		}
	}
	return mappings
}

// HugeCode moves the program's code and constants onto huge pages, which all its processes share. The first waits while they are copied.
func HugeCode() {
	for _, m := range readMappings() { // the program comes first, and its variables last
		if strings.Contains(m.access, "w") {
			return
		}
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, m.from, m.to-m.from, unix.MADV_COLLAPSE)
	}
}

// HugeRuntime moves what a Heap leaves out onto huge pages: the runtime's own tables, and what was allocated before
// the Heap was reserved. Every wake-up uses those. It moves only memory that is mostly in use, and so takes few more pages.
func HugeRuntime() {
	// A longer mapping is the rest of the heap, which would take long to copy.
	const longestMappingBytes = 16 << 20
	if setting, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled"); bytes.Contains(setting, []byte("[never]")) {
		return
	}
	for _, m := range readMappings() {
		if m.isAnonymous && m.access == "rw-p" && m.to-m.from <= longestMappingBytes && !collapseUsed(m) {
			return
		}
	}
}

// collapseUsed reports false if the machine is short of huge pages.
func collapseUsed(m mapping) bool {
	isResident := make([]byte, hugePageBytes/os.Getpagesize())
	for at := (m.from + hugePageBytes - 1) &^ (hugePageBytes - 1); at+hugePageBytes <= m.to; at += hugePageBytes {
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, at, hugePageBytes, uintptr(unsafe.Pointer(&isResident[0])))
		if errno != 0 || 2*bytes.Count(isResident, []byte{1}) < len(isResident) {
			continue
		}
		if _, _, errno := unix.Syscall(unix.SYS_MADVISE, at, hugePageBytes, unix.MADV_COLLAPSE); errno == unix.ENOMEM {
			return false
		}
	}
	return true
}

func adviseHuge(from, bytes uintptr, huge bool) {
	advice := uintptr(unix.MADV_NOHUGEPAGE)
	if huge {
		advice = unix.MADV_HUGEPAGE
	}
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, from, bytes, advice)
}
