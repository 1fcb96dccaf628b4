package tune

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"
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
