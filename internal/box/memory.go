package box

import (
	"context"
	"math/bits"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"harborline.example/tidewater/internal/sys/memory"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/sys/tune"
)

const (
	// hugeHeapBytes of the heap get huge pages, which is all of it unless the box is crowded. So does room for the cache to double.
	hugeHeapBytes = 72 << 20
	mostHugeBytes = 1 << 30
	// Chunks that are read often may take one part in cacheShare of the memory that is left after ownBytes.
	cacheShare = 4
	ownBytes   = 256 << 20
	// Go's runtime collects sooner, and gives pages back, to stay within runtimePercent of the box's memory. The program's code needs some of the rest.
	runtimePercent = 80

	// A box that allocates less than quietBytes in trimEvery has no reads to delay.
	trimEvery  = 5 * time.Second
	quietBytes = 1 << 20
	// Only memory that has yet to be touched gets huge pages, so a busy spell must be noticed before it has touched much.
	samplesPerTrim = 5
	// trimWorthBytes of garbage are worth a collection.
	trimWorthBytes = 4 << 20
)

// reserveHeap covers the cache and the rest of the heap, on a box of the usual size.
func reserveHeap() tune.Heap { return tune.ReserveHeap(int(min(mostHugeBytes, memory.Limit()/2))) }

// wireMemory sizes the cache, and has the heap kept small.
func (b *box) wireMemory() error {
	b.delivery.Fetcher.Cache.LimitMemory((memory.Limit() - ownBytes) / cacheShare)
	b.add("memory", b.trimMemory)
	if b.cfg.FollowLoad {
		b.add("threads", tune.FollowLoad)
	}
	if b.cfg.PaceCollector {
		debug.SetMemoryLimit(memory.Limit() / 100 * runtimePercent)
		b.add("collector", tune.PaceCollector)
	}
	return nil
}

// trimMemory uses huge pages in a busy spell, and gives memory back after it: a box that has gone idle would keep all its slack.
func (b *box) trimMemory(ctx context.Context) error {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples) // what was reserved at the start is not work
	atLastCheck := samples[0].Value.Uint64()
	atLastTrim := uint64(0)
	mostCached := int64(0)
	busyTrims := 0
	for sample := 1; sleep.Tick(ctx, trimEvery/samplesPerTrim); sample++ {
		metrics.Read(samples)
		allocated := samples[0].Value.Uint64()
		busy := allocated-atLastCheck >= quietBytes
		cached := b.delivery.Fetcher.Cache.MemoryBytes()
		mostCached = max(mostCached, cached)
		if busy {
			b.heap.UseHugePages(hugeHeapBytes + 2*cached)
		}
		if sample%samplesPerTrim != 0 {
			continue
		}
		if busy {
			busyTrims++
		} else {
			busyTrims = 0
		}
		if busyTrims > 1 && bits.OnesCount(uint(busyTrims)) == 1 { // ever less often, since those tables soon stop growing
			tune.HugeRuntime()
		}
		if !busy && allocated-atLastTrim+uint64(mostCached-cached) > trimWorthBytes {
			b.heap.UseHugePages(0)
			runtime.GC() // a pool's buffers outlast one collection
			debug.FreeOSMemory()
			atLastTrim = allocated
			mostCached = cached
		}
		atLastCheck = allocated
	}
	return nil
}
