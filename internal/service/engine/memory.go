package engine

import (
	"syscall"

	"github.com/tetratelabs/wazero/experimental"

	"harborline.example/tidewater/internal/service/guest"
)

// keptMemoryBytes is the most linear memory that stays mapped between calls: enough for a Go guest.
const keptMemoryBytes = 32 << 20

// memory is the one linear memory that a worker's instances use in turn. Zeroing it between
// calls is cheaper than faulting in fresh pages, and growing it copies nothing.
type memory struct {
	mapped []byte
	used   uint64
}

// Allocate implements experimental.MemoryAllocator.
func (m *memory) Allocate(_, _ uint64) experimental.LinearMemory { return m }

// Reallocate implements experimental.LinearMemory.
func (m *memory) Reallocate(size uint64) []byte {
	if m.mapped == nil {
		mapped, err := syscall.Mmap(-1, 0, guest.MaxMemoryBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
		if err != nil {
			return nil
		}
		m.mapped = mapped
	}
	if size > guest.MaxMemoryBytes {
		return nil
	}
	m.used = max(m.used, size)
	return m.mapped[:size:size]
}

// Free implements experimental.LinearMemory. The work is left to wipe.
func (m *memory) Free() {}

// wipe leaves nothing of the last call for the next to find.
func (m *memory) wipe() {
	if m.used > keptMemoryBytes && syscall.Munmap(m.mapped) == nil {
		m.mapped = nil
	} else {
		clear(m.mapped[:m.used])
	}
	m.used = 0
}
