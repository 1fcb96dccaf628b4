package tune

import (
	"bytes"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// flagsAt is the kernel's flags for the mapping that holds an address.
func flagsAt(t *testing.T, at uintptr) string {
	smaps, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Skip(err)
	}
	var inside bool
	for line := range strings.Lines(string(smaps)) {
		var from, to uintptr
		if n, _ := fmt.Sscanf(line, "%x-%x", &from, &to); n == 2 {
			inside = from <= at && at < to
		} else if inside && strings.HasPrefix(line, "VmFlags:") {
			return line
		}
	}
	return ""
}

func TestAdviceOutlastsTheHeapsGrowthAndCanBeTakenBack(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip(err)
	}
	heap := ReserveHeap(64 << 20)
	heap.UseHugePages(48 << 20)
	var kept [][]byte
	for range 48 {
		kept = append(kept, make([]byte, 1<<20))
	}
	if flags := flagsAt(t, heap.from+32<<20); !strings.Contains(flags, " hg") {
		t.Errorf("the heap grew into a mapping with %s", flags)
	}
	if flags := flagsAt(t, heap.from+56<<20); strings.Contains(flags, " hg") {
		t.Errorf("more than was asked for has %s", flags)
	}
	runtime.KeepAlive(kept)
	heap.UseHugePages(0)
	if !strings.Contains(flagsAt(t, heap.from), " nh") {
		t.Error("the kernel may still fill the heap's holes")
	}
}

func TestOnlyMemoryThatIsMostlyInUseIsMovedOntoHugePages(t *testing.T) {
	memory, err := unix.Mmap(-1, 0, 4*hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Munmap(memory)
	from := uintptr(unsafe.Pointer(&memory[0]))
	pages := slices.Collect(slices.Chunk(memory[-from%hugePageBytes:], hugePageBytes))
	resident := func(page []byte) int {
		found := make([]byte, len(page)/os.Getpagesize())
		_, _, _ = unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&page[0])), uintptr(len(page)), uintptr(unsafe.Pointer(&found[0])))
		return bytes.Count(found, []byte{1}) * os.Getpagesize()
	}
	pages[2][0] = 1
	if resident(pages[2]) == hugePageBytes || unix.Madvise(pages[2], unix.MADV_COLLAPSE) != nil {
		t.Skip("this kernel gives huge pages unasked, or has none to give")
	}
	clear(pages[0][:hugePageBytes*3/4])
	clear(pages[1][:hugePageBytes/4])
	if !collapseUsed(mapping{from: from, to: from + uintptr(len(memory))}) {
		t.Skip("the machine is short of huge pages")
	}
	if resident(pages[0]) != hugePageBytes || resident(pages[1]) == hugePageBytes {
		t.Errorf("%d and %d bytes are resident", resident(pages[0]), resident(pages[1]))
	}
}
