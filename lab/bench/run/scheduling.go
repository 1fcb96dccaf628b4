package run

import (
	"context"
	"fmt"
	"os"
	runtimemetrics "runtime/metrics"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/internal/devnet/prompt"
	"harborline.example/tidewater/lab/bench/usage"
)

// keepPrompt has the lab's threads run soon after they wake.
func (s *session) keepPrompt(ctx context.Context) (relax func()) {
	ctx, cancel := context.WithCancel(ctx)
	var keeping sync.WaitGroup
	if s.RealTime {
		keeping.Go(func() { prompt.Keep(ctx, prompt.RealTime, s.system.Links().PIDs()...) })
		keeping.Go(func() { s.keepPlayerPrompt(ctx) })
	} else {
		keeping.Go(func() { prompt.Keep(ctx, prompt.Fair, os.Getpid()) })
	}
	return func() {
		cancel()
		keeping.Wait()
	}
}

// Real clients bring processors of their own. The player's retries take the boxes', just when those are short, so at real-time
// priority it would keep a machine from ever recovering. It has only its fair share from when fullMachine of the cores' time
// is used, until that is back at roomyMachine. Reads are still timed from when they were due.
const (
	fullMachine  = 0.95
	roomyMachine = 0.8
)

// urgencyAfter is the player's for the next second, given how busy the machine was in the last.
func urgencyAfter(was prompt.Urgency, busy float64) prompt.Urgency {
	switch {
	case busy >= fullMachine:
		return prompt.Fair
	case busy <= roomyMachine:
		return prompt.RealTime
	}
	return was
}

func (s *session) keepPlayerPrompt(ctx context.Context) {
	before := usage.ReadMachine()
	lasts := func(urgency prompt.Urgency) bool {
		now := usage.ReadMachine()
		busy := now.BusySince(before)
		before = now
		return urgencyAfter(urgency, busy) == urgency
	}
	for ctx.Err() == nil {
		prompt.KeepWhile(ctx, prompt.RealTime, lasts, os.Getpid())
		began := time.Now()
		prompt.KeepWhile(ctx, prompt.Fair, lasts, os.Getpid())
		s.yielded += time.Since(began)
	}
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
