// Package audit watches the boxes' disks from outside while they run, and writes down
// which floor copies come and go and how full each disk is. Package check judges the record.
package audit

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/devnet/prompt"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/lab/bench/catalogue"
	"harborline.example/tidewater/lab/bench/content"
	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/system"
	"harborline.example/tidewater/lab/bench/workload"
)

const (
	// floorEvery and useEvery are the least time between two rounds of the disks.
	floorEvery = 100 * time.Millisecond
	useEvery   = time.Second
	// Each of the two watchers rests so many times as long as it worked. Together they take under a fifth of a core from the timed run.
	floorRest = 9
	useRest   = 9
)

// Config is what an Auditor needs.
type Config struct {
	Sites []workload.Site
	Boxes []system.Box
	// Caches have no floor, and anything on their disks may be an object's bytes.
	Caches    bool
	Catalogue *catalogue.Catalogue
	Clock     history.Clock
	// Saw and Measured take the record, from several goroutines.
	Saw      func(history.Sighting)
	Measured func(history.DiskUse)
}

// An Auditor is safe for concurrent use.
type Auditor struct {
	Config
	disks []*disk

	mu sync.Mutex
	// holders has, for each version's bytes, the boxes with an intact floor copy.
	holders   map[content.Fingerprint][]string
	corrupted []Copy
	uses      map[string]history.DiskUse
	// scanned is when the latest of the finished scans began.
	scanned time.Duration
}

// A Copy is one box's floor copy of a publish.
type Copy struct {
	Box string
	content.Content
}

// New makes an Auditor that has looked at nothing yet.
func New(config Config) *Auditor {
	a := &Auditor{Config: config, holders: map[content.Fingerprint][]string{}, uses: map[string]history.DiskUse{}, scanned: history.BeforeStart}
	for _, box := range config.Boxes {
		site := config.Sites[slices.IndexFunc(config.Sites, func(s workload.Site) bool { return s.Name == box.Site })]
		a.disks = append(a.disks, &disk{Auditor: a, box: box, room: site.DiskBytes(), scanned: history.BeforeStart,
			folders: map[string]*folder{}, intact: map[content.Fingerprint]int{}})
	}
	return a
}

// Watch audits the disks gently, one at a time, until ctx ends.
func (a *Auditor) Watch(ctx context.Context) {
	var watchers sync.WaitGroup
	watchers.Go(func() { repeat(ctx, floorEvery, floorRest, func() { a.scan(1, false) }) })
	watchers.Go(func() { repeat(ctx, useEvery, useRest, func() { a.measure(1, a.Measured) }) })
	watchers.Wait()
}

func repeat(ctx context.Context, every time.Duration, restFactor int, work func()) {
	prompt.Background()
	for rest := every; ; {
		if !sleep.For(ctx, rest) {
			return
		}
		began := time.Now()
		work()
		rest = max(every, time.Duration(restFactor)*time.Since(began))
	}
}

// Scan looks for changes under every floor/ at full speed, and reads the files that are new.
func (a *Auditor) Scan() { a.scan(runtime.GOMAXPROCS(0), false) }

// Reread is Scan, but reads every file again.
func (a *Auditor) Reread() { a.scan(runtime.GOMAXPROCS(0), true) }

func (a *Auditor) scan(workers int, reread bool) {
	began := a.Clock()
	a.each(workers, func(d *disk) {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.scanLocked(began, reread)
	})
	a.mu.Lock()
	defer a.mu.Unlock()
	a.scanned = max(a.scanned, began)
}

// ScannedUntil is the time up to which every change under floor/ that can be seen has been reported.
func (a *Auditor) ScannedUntil() time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.scanned
}

// Measure finds how full the disks are at full speed, tells record unless it is nil, and returns the Total.
func (a *Auditor) Measure(record func(history.DiskUse)) history.DiskUse {
	a.measure(runtime.GOMAXPROCS(0), record)
	return a.Total()
}

func (a *Auditor) measure(workers int, record func(history.DiskUse)) {
	a.each(workers, func(d *disk) {
		use := d.measure()
		if record != nil {
			record(use)
		}
		a.mu.Lock()
		defer a.mu.Unlock()
		a.uses[use.Box] = use
	})
}

func (a *Auditor) each(workers int, visit func(*disk)) {
	if workers == 1 { // a watcher keeps to its own thread
		for _, d := range a.disks {
			visit(d)
		}
		return
	}
	var group errgroup.Group
	group.SetLimit(workers)
	for _, d := range a.disks {
		group.Go(func() error {
			visit(d)
			return nil
		})
	}
	group.Wait()
}

// Total sums the latest measurement of every disk.
func (a *Auditor) Total() (total history.DiskUse) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, u := range a.uses {
		total.FloorFiles += u.FloorFiles
		total.FloorBytes += u.FloorBytes
		total.OtherFiles += u.OtherFiles
		total.OtherBytes += u.OtherBytes
		total.KeptBytes += u.KeptBytes
	}
	return total
}

// Holders lists the boxes that had an intact floor copy of these bytes when last scanned.
func (a *Auditor) Holders(f content.Fingerprint) []string {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Clone(a.holders[f])
}

// Corrupted lists the floor copies that the lab has corrupted.
func (a *Auditor) Corrupted() []Copy {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Clone(a.corrupted)
}

func (a *Auditor) record(s history.Sighting) {
	a.Saw(s)
	a.mu.Lock()
	defer a.mu.Unlock()
	if s.Change == history.Found {
		a.holders[s.Content] = append(a.holders[s.Content], s.Box)
		return
	}
	a.holders[s.Content] = slices.DeleteFunc(a.holders[s.Content], func(box string) bool { return box == s.Box })
	publish, _ := a.Catalogue.Identify(s.Content)
	if s.Change == history.Corrupted {
		a.corrupted = append(a.corrupted, Copy{s.Box, publish})
	}
}
