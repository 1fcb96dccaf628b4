package tune

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// A collection's cost follows what it must scan: stacks, and objects that have pointers. Go's own rule goes by all that is live,
// so a small heap is collected after every few dozen handshakes, and one that is mostly cached chunks is left to double.

const (
	// leastSlackBytes may always be allocated between two collections.
	leastSlackBytes = 32 << 20
	// Beyond that, the heap grows by slackPerScanned bytes for each that is scanned, or one for each livePerSlack that are swept.
	slackPerScanned = 2
	livePerSlack    = 16
	// It takes at most one part in freePerSlack of the memory that is free.
	freePerSlack = 4
)

// gcPercent is the GOGC that gives a heap its slack. live includes the stacks, as it does for the runtime.
func gcPercent(liveBytes, scannedBytes, limitBytes uint64) int {
	// The runtime's least heap is this much times GOGC.
	const runtimeLeastBytes = 4 << 20
	wanted := max(scannedBytes*slackPerScanned, liveBytes/livePerSlack)
	free := limitBytes - min(liveBytes, limitBytes)
	slack := max(leastSlackBytes, min(wanted, free/freePerSlack))
	return int(100 * slack / max(liveBytes, runtimeLeastBytes))
}

// PaceCollector sets the heap's slack after each collection, until ctx ends.
func PaceCollector(ctx context.Context) error {
	const tolerance = 8 // each change stops the world, so one of less than an eighth is not made
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"},
		{Name: "/gc/scan/stack:bytes"},
		{Name: "/gc/scan/total:bytes"},
		{Name: "/gc/gogc:percent"},
		{Name: "/gc/gomemlimit:bytes"},
	}
	collected := make(chan struct{}, 1)
	for {
		runtime.AddCleanup(new(*byte), func(c chan struct{}) { c <- struct{}{} }, collected)
		select {
		case <-collected:
		case <-ctx.Done():
			return nil
		}
		metrics.Read(samples)
		want := gcPercent(samples[0].Value.Uint64()+samples[1].Value.Uint64(), samples[2].Value.Uint64(), samples[4].Value.Uint64())
		now := int(samples[3].Value.Uint64())
		if max(want-now, now-want) > want/tolerance {
			debug.SetGCPercent(want)
		}
	}
}
