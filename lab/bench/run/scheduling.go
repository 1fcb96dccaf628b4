package run

import (
	"context"
	"fmt"
	"os"
	runtimemetrics "runtime/metrics"
	"slices"

	"harborline.example/tidewater/internal/devnet/prompt"
)

// keepPrompt has the lab's threads run soon after they wake.
func (s *session) keepPrompt(ctx context.Context) (relax func()) {
	ctx, relax = context.WithCancel(ctx)
	if s.RealTime {
		go prompt.Keep(ctx, prompt.RealTime, append(s.system.Links().PIDs(), os.Getpid())...)
	} else {
		go prompt.Keep(ctx, prompt.Fair, os.Getpid())
	}
	return relax
}

// mostQueuedSeconds at the 99th percentile is the limit that the player's lateness has.
const mostQueuedSeconds = 0.002

// queueing is how long the lab's goroutines have waited for a thread so far. The player's lateness shows only how late
// a read began, and an HTTP/2 read waits for a thread again at each step of its handshake and at each frame.
func queueing() *runtimemetrics.Float64Histogram {
	sample := []runtimemetrics.Sample{{Name: "/sched/latencies:seconds"}}
	runtimemetrics.Read(sample)
	return sample[0].Value.Float64Histogram()
}

// queueingStrains is empty if the lab kept up between two readings.
func queueingStrains(before, after *runtimemetrics.Float64Histogram) []string {
	upTo := slices.Clone(after.Counts)
	var all uint64
	for i := range upTo {
		all += after.Counts[i] - before.Counts[i]
		upTo[i] = all
	}
	bucket, _ := slices.BinarySearch(upTo, all-all/100)
	if p99 := after.Buckets[bucket]; p99 >= mostQueuedSeconds {
		return []string{fmt.Sprintf("the riders waited %.1f ms for the lab's own threads at p99", 1000*p99)}
	}
	return nil
}
