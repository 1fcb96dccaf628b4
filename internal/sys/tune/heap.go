// Package tune paces Go's collector, and asks Linux for huge pages and slack timers, which make it cheaper to wake a process, as a box
// does for nearly every message. Each request may be refused, and the box then only uses more CPU.
package tune

import (
	"math"
	"runtime"
	"runtime/debug"
	"unsafe"
)

// stepBytes is a few huge pages.
const stepBytes = 8 << 20

// A Heap is the addresses into which Go's heap will grow. The zero Heap has none.
type Heap struct {
	from, bytes uintptr
	// hugeBytes of them, from the start, are to be on huge pages.
	hugeBytes uintptr
}

// ReserveHeap has the runtime map the heap's next bytes now, which takes no memory. Advice about them would be lost if it did so later.
// It asks for a step at a time: the runtime clears, and so touches, all of an allocation that overlaps anything it has used before.
func ReserveHeap(bytes int) Heap {
	steps := make([]*[stepBytes]byte, max(bytes/stepBytes, 1))
	h := Heap{from: math.MaxUint, bytes: uintptr(len(steps) * stepBytes)}
	for i := range steps {
		steps[i] = new([stepBytes]byte)
		h.from = min(h.from, uintptr(unsafe.Pointer(steps[i])))
	}
	runtime.KeepAlive(steps)
	debug.FreeOSMemory()
	return h
}

// UseHugePages says how much of the heap is to grow on those from now on. Give it zero before giving memory back, or the kernel will fill the holes again.
func (h *Heap) UseHugePages(bytes int64) {
	huge := min(uintptr(bytes)/stepBytes*stepBytes, h.bytes)
	if huge != h.hugeBytes {
		adviseHuge(h.from, huge, true)
		adviseHuge(h.from+huge, h.bytes-huge, false)
	}
	h.hugeBytes = huge
}
