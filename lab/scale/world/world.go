// Package world is a town of simulated boxes, with its readers and publishers, and the faults that befall it.
//
//	town, found, grow the sites and boxes, and the catalogue that they start with
//	box, disk         one box, wired as package box wires it but for the frontends
//	objects, clients  what is published and read
//	scenarios, target what goes wrong
//	starve, roles     starved boxes and dead voters, and the work of each role
//	promises          what must hold meanwhile
//	tally, work       the readers' waits, and each box's work
//	record            takes those every 5 s
//	report, growth    the figures, and how they compare between two sizes
package world

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"runtime/pprof"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"harborline.example/tidewater/lab/scale/machine"
)

const (
	// period is how often the figures are taken.
	period = 5 * time.Second
	// A network has startLimit to become ready, is read from for warmup, and is then measured for calm before the fault.
	startLimit = 90 * time.Second
	warmup     = 10 * time.Second
	calm       = 15 * time.Second
	// justAfter is the part of the recovery whose work is reported by itself.
	justAfter = 10 * time.Second
	// heapGrowthPercent makes collections rare, since each goes through half a million stacks.
	heapGrowthPercent = 150
	// mostThreads is as many as one step of simulated time can keep busy.
	mostThreads = 12
)

type world struct {
	Options
	scenario scenario
	dir      string
	began    time.Time

	sites   []*site
	boxes   []*box
	trusted []*box
	// publishers are the trusted boxes that take publishes.
	publishers []*box
	starved    []*box
	objects    []*named
	pool       pool

	promises      *promises
	tally         tally
	load          atomic.Pointer[load]
	snapshots     atomic.Int64
	rosterChanges atomic.Int64
}

// Run plays a scenario, prints its figures and ends the process, which fails if a promise was broken or the waits were slow to recover.
func Run(o Options) error {
	s, known := scenarios()[o.Scenario]
	if !known {
		return fmt.Errorf("no scenario is called %q", o.Scenario)
	}
	o.Fault = cmp.Or(o.Fault, s.fault)
	o.After = cmp.Or(o.After, s.after)
	o.Cores = cmp.Or(o.Cores, s.cores, boxCores)
	o.Flood = cmp.Or(o.Flood, s.flood)
	o.Publishes = cmp.Or(o.Publishes, s.publishes, usualPublishes)
	o.Busiest = cmp.Or(o.Busiest, s.busiest)
	o.Changes = cmp.Or(o.Changes, s.changes)
	o.Starve = cmp.Or(o.Starve, s.starve)
	o.KillVoters = o.KillVoters || s.killsVoters
	if o.Starve < 0 || o.Starve > 1 || o.StarvedCores <= 0 {
		return errors.New("-starve takes a share from 0 to 1, and -starved-cores more than 0")
	}
	o.Trusted = cmp.Or(o.Trusted, s.trusted, max(fewestTrusted, o.Boxes/cmp.Or(s.trustedOneIn, o.Boxes)))
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), mostThreads))
	debug.SetGCPercent(heapGrowthPercent)
	debug.SetMemoryLimit(int64(o.MemoryGB * 1e9))
	dir, err := os.MkdirTemp("", "tidewater-boxes-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	w := &world{Options: o, scenario: s, dir: dir, pool: newPool(), objects: newObjects(o.Boxes * o.ObjectsPerBox)}
	w.promises = newPromises(func() time.Duration { return time.Since(w.began) })

	// Simulated goroutines can't use the profiler, or the real clock.
	done := make(chan Figures)
	go machine.Simulate(func() {
		done <- w.play()
		<-done
	})
	stopProfile, err := startProfile(o.Profile)
	if err != nil {
		return err
	}
	began := time.Now()
	figures := <-done
	err = stopProfile()
	if err != nil {
		return err
	}
	figures.print(os.Stdout)
	fmt.Printf("\nThe simulation took %v, and %.1f GB.\n", time.Since(began).Round(time.Second), peakGB())
	return cmp.Or(figures.save(o.Figures), figures.verdict())
}

func (w *world) play() Figures {
	w.began = time.Now()
	w.must(w.layOut())
	w.must(w.issueCredentials())
	victims := w.boxes
	if w.scenario.victims != nil {
		victims = w.scenario.victims(w)
	}
	w.starved = w.chooseStarved()
	r := newRecorder(w, slices.Concat(victims, w.starved))
	if w.Grow > 0 {
		w.grow(r)
	} else {
		w.must(w.found())
		progress("founded")
		w.switchOn()
	}

	w.publishers = w.choosePublishers()
	w.load.Store(new(load))
	if !w.scenario.coldCaches {
		w.usualLoad(nil)
	}
	for i, b := range w.boxes {
		b.machine.SetCores(w.Cores)
		if b.hasReaders {
			go w.keepReading(b, w.random(1000+uint64(i)))
		}
	}
	go w.keepPublishing(w.random(5))
	go w.keepChangingRoster(w.random(9))
	if w.scenario.hasStream {
		go w.keepStreaming(w.random(8))
	}
	time.Sleep(warmup)

	w.began = time.Now().Add(calm) // times are counted from the fault
	r.record(phaseCalm, calm, nil)
	var endAddedFaults func()
	r.record(phaseFault, w.Fault, func() {
		endAddedFaults = w.beginAddedFaults()
		w.scenario.begin(w, victims)
	})
	r.record(phaseJustAfter, justAfter, func() {
		w.scenario.end(w, victims)
		endAddedFaults()
	})
	r.record(phaseLater, w.After-justAfter, nil)
	return r.finish()
}

// switchOn starts every box, and waits for them to be ready.
func (w *world) switchOn() {
	began := time.Now()
	w.restart(w.boxes)
	ready := w.await(startLimit, func() bool { return w.countReady() == len(w.boxes) })
	if !ready {
		w.promises.broken(running, "only %d boxes became ready", w.countReady())
	}
	progress("switched on")
	fmt.Printf("%d boxes in %d sites, with %d objects, were ready %v after they were switched on.\n", len(w.boxes), len(w.sites), len(w.objects), time.Since(began))
}

func (w *world) countReady() (ready int) {
	for _, b := range w.boxes {
		r := b.run.Load()
		if r != nil && r.ready.Load() {
			ready++
		}
	}
	return ready
}

// await reports whether a condition came to hold within a limit.
func (w *world) await(limit time.Duration, holds func() bool) bool {
	for end := time.Now().Add(limit); !holds() && time.Now().Before(end); {
		time.Sleep(time.Second)
	}
	return holds()
}

// progress says how far a long run has got, and what that has taken of the host.
func progress(format string, args ...any) {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for a bad argument
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(live)
	fmt.Fprintf(os.Stderr, "[%4d s of CPU, %.1f GB of heap, %.1f of stacks] %s\n",
		usage.Utime.Sec+usage.Stime.Sec, float64(live[0].Value.Uint64())/1e9, float64(live[1].Value.Uint64())/1e9, fmt.Sprintf(format, args...))
}

func (w *world) random(stream uint64) *rand.Rand { return rand.New(rand.NewPCG(w.Seed, stream)) }

// must ends the run at a failure of the simulation itself.
func (w *world) must(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, "scale:", err)
		os.Exit(2)
	}
}

func (w *world) logOf(b *box) *slog.Logger {
	options := &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: w.timeFromFault}
	switch w.Watch {
	case string(b.Box):
	case "all":
		options.Level = slog.LevelWarn
	default:
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(os.Stdout, options)).With("at", b.Box)
}

func (w *world) timeFromFault(_ []string, a slog.Attr) slog.Attr {
	if a.Key == slog.TimeKey {
		return slog.Duration(a.Key, time.Since(w.began))
	}
	return a
}

// startProfile profiles the CPU until stop is called, and then the heap and the goroutines. With no prefix it does nothing.
func startProfile(prefix string) (stop func() error, err error) {
	if prefix == "" {
		return func() error { return nil }, nil
	}
	cpu, err := os.Create(prefix + ".cpu")
	if err != nil {
		return nil, err
	}
	stop = func() error {
		pprof.StopCPUProfile()
		return cmp.Or(cpu.Close(), writeProfile(prefix, "heap"), writeProfile(prefix, "goroutine"))
	}
	return stop, pprof.StartCPUProfile(cpu)
}

func writeProfile(prefix, name string) error {
	file, err := os.Create(prefix + "." + name)
	if err != nil {
		return err
	}
	return cmp.Or(pprof.Lookup(name).WriteTo(file, 0), file.Close())
}
