package box

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// ballastBytes are counted as live by the collector, but nothing touches them, so they take no memory.
	// A small heap would otherwise be collected after every few dozen chunks, and reads would wait.
	ballastBytes = 32 << 20
	// heapAimBytes, with the stacks and the runtime's own tables, keeps a box under 150 MB.
	heapAimBytes = 72 << 20
	// A box with no more than smallHeapBytes live has few stacks and tables too, and so can afford to pass the aim.
	smallHeapBytes = 24 << 20

	// A box that allocates less than quietBytes in trimEvery has no reads to delay.
	trimEvery  = 5 * time.Second
	quietBytes = 1 << 20
	// Only memory that has yet to be touched gets huge pages, so a busy spell must be noticed before it has touched much.
	samplesPerTrim = 5
	// trimWorthBytes of garbage are worth a collection.
	trimWorthBytes = 4 << 20
)

// gcPercent is how far the heap, ballast included, may grow between collections. It doubles while that is
// within the aim. A hard limit would have an overloaded box do nothing but collect, so what is live may always grow by a fifth.
func gcPercent(withBallast int64) int {
	const (
		most = 100
		step = 2 // each change stops the world, briefly
	)
	withBallast = max(withBallast, ballastBytes)
	live := withBallast - ballastBytes
	if live <= smallHeapBytes {
		return most
	}
	toAim := 100 * (heapAimBytes - live) / withBallast / step * step
	aFifth := (100*(live/5)/withBallast/step + 1) * step
	return int(min(max(toAim, aFifth), most))
}

// paceCollector sets the heap's room after each collection: a flood can fill the heap several times in a second.
func paceCollector(ctx context.Context) error {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/gogc:percent"}}
	collected := make(chan struct{}, 1)
	for {
		runtime.AddCleanup(new(*byte), func(c chan struct{}) { c <- struct{}{} }, collected)
		select {
		case <-collected:
		case <-ctx.Done():
			return nil
		}
		metrics.Read(samples)
		heapBytes := samples[0].Value.Uint64()
		stackBytes := samples[1].Value.Uint64()
		percent := samples[2].Value.Uint64()
		if want := gcPercent(int64(heapBytes + stackBytes)); want != int(percent) {
			debug.SetGCPercent(want)
		}
	}
}

// trimMemory uses huge pages in a busy spell, and gives memory back after it: a box that has gone idle would keep all its slack.
func (b *box) trimMemory(ctx context.Context) error {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples) // what was reserved at the start is not work
	atLastCheck := samples[0].Value.Uint64()
	atLastTrim := uint64(0)
	for sample := 1; sleep.Tick(ctx, trimEvery/samplesPerTrim); sample++ {
		metrics.Read(samples)
		allocated := samples[0].Value.Uint64()
		busy := allocated-atLastCheck >= quietBytes
		if busy {
			b.heap.UseHugePages(true)
		}
		if sample%samplesPerTrim != 0 {
			continue
		}
		if !busy && allocated-atLastTrim > trimWorthBytes {
			b.heap.UseHugePages(false)
			debug.FreeOSMemory()
			atLastTrim = allocated
		}
		atLastCheck = allocated
	}
	return nil
}
