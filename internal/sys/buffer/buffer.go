// Package buffer reuses the memory that chunks pass through. Left to the collector, it is nine tenths of what a box allocates.
//
// A chunk may be wanted at once by several clients, a site-mate, the disk and the cache in memory, so its buffer counts
// references. Whoever keeps the bytes beyond a call takes one with Hold, and gives it up with Release after the last use.
// Forgetting to Release is always safe: the collector then frees the buffer as it would any other. So paths that are rare,
// or that end in an error, need not bother.
package buffer

import (
	"sync"
	"sync/atomic"
)

const (
	// Buffers come in multiples of stepBytes, up to a chunk.
	stepBytes = 4 << 10
	maxBytes  = 64 << 10
	// Below minBytes, a buffer would mostly be waste, and allocating is cheap.
	minBytes = 2 << 10
)

// pools has the unused blocks of each size.
var pools [maxBytes / stepBytes]sync.Pool

type block struct {
	memory     []byte
	references atomic.Int32
	// generation counts the times that the block has gone back to its pool.
	generation atomic.Uint32
}

// A Ref is one reference to a buffer. The zero Ref stands for memory that is the collector's, and its methods do nothing.
type Ref struct {
	block      *block
	generation uint32
}

// Bytes is some bytes, and the reference that keeps them from being reused.
type Bytes struct {
	Data []byte
	Ref  Ref
}

// Get returns size bytes, which have whatever was last put in them. The caller has the only reference.
func Get(size int) Bytes {
	if size < minBytes || size > maxBytes {
		return Bytes{Data: make([]byte, size)}
	}
	class := classOf(size)
	b, _ := pools[class].Get().(*block)
	if b == nil {
		b = &block{memory: make([]byte, (class+1)*stepBytes)}
	}
	b.references.Store(1)
	return Bytes{
		Data: b.memory[:size:size],
		Ref:  Ref{block: b, generation: b.generation.Load()},
	}
}

func classOf(size int) int { return (size - 1) / stepBytes }

// Hold takes another reference. The caller must have one, or have been lent one for the length of a call.
func (r Ref) Hold() Ref {
	if r.block != nil {
		r.mustBeLive()
		r.block.references.Add(1)
	}
	return r
}

// Release gives a reference up, and leaves r zero, so that releasing it again does nothing.
func (r *Ref) Release() {
	b := r.block
	if b == nil {
		return
	}
	r.mustBeLive()
	*r = Ref{}
	if b.references.Add(-1) == 0 {
		b.generation.Add(1)
		pools[classOf(len(b.memory))].Put(b)
	}
}

// mustBeLive stops a miscount from going on to give one object's bytes to another's reader.
func (r Ref) mustBeLive() {
	if r.block.generation.Load() != r.generation {
		panic("buffer: used after its last reference was released")
	}
}

// Hold is b with a reference of its own.
func (b Bytes) Hold() Bytes {
	return Bytes{Data: b.Data, Ref: b.Ref.Hold()}
}

// Release gives up b's reference, and leaves b empty.
func (b *Bytes) Release() {
	b.Data = nil
	b.Ref.Release()
}

// Footprint is the memory that b keeps in use.
func (b Bytes) Footprint() int {
	if b.Ref.block != nil {
		return len(b.Ref.block.memory)
	}
	return len(b.Data)
}
