// Package tune paces Go's collector, and asks Linux for huge pages, which make it cheaper to wake a process, as a box
// does for nearly every message. Each request may be refused, and the box then only uses more CPU.
package tune

import (
	"runtime/debug"
	"unsafe"
)

// A Heap is the addresses into which Go's heap will grow. The zero Heap has none.
type Heap struct {
	from, bytes uintptr
	huge        bool
}

// ReserveHeap has the runtime map the heap's next bytes now, which takes no memory. Advice about them would be
// lost if it did so later. Call it before anything large has been freed, or the runtime will touch them all to clear them.
func ReserveHeap(bytes int) Heap {
	from := uintptr(unsafe.Pointer(unsafe.SliceData(make([]byte, bytes))))
	debug.FreeOSMemory()
	return Heap{from: from, bytes: uintptr(bytes)}
}

// UseHugePages says how the heap is to grow from now on. Turn it off before giving memory back, or the kernel will fill the holes again.
func (h *Heap) UseHugePages(huge bool) {
	if huge != h.huge {
		adviseHuge(h.from, h.bytes, huge)
	}
	h.huge = huge
}
