package ledger_test

import (
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"
)

// BenchmarkFullCatalogue publishes the target's 200,000 records in real time, and then wipes a box. Run it with -benchtime 1x.
func BenchmarkFullCatalogue(b *testing.B) {
	const (
		records = 200_000
		clients = 1024
	)
	play(b, shape{sites: 5, boxes: 2}, func(n *network) {
		n.mu.Lock()
		n.history = nil
		n.mu.Unlock()
		var before, after syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &before)
		began := time.Now()
		n.fill(n.all, clients, records, 0)
		b.ReportMetric(records/time.Since(began).Seconds(), "commits/s")
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &after)
		boxes := float64(len(n.all))
		b.ReportMetric(float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano())/1e3/records/boxes, "cpu-µs/record/box")
		b.ReportMetric(float64(after.Oublock-before.Oublock)*512/1e6/boxes, "written-MB/box")

		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		b.ReportMetric(float64(memory.HeapAlloc)/1e6/boxes, "heap-MB/box")

		box := without(n.all, n.status().Voters...)[0]
		if info, err := os.Stat(filepath.Join(n.config(box).Dir, "catalog.db")); err == nil {
			b.ReportMetric(float64(info.Size())/1e6, "file-MB")
		}
		n.kill(box)
		n.wipe(box)
		n.start(box)
		b.ReportMetric(n.within(time.Minute, "it is ready", n.at(box).Ready).Seconds(), "wiped-to-ready-s")
	})
}
