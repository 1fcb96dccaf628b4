// Package faults carries out a workload's faults on a running system, and records when each took effect.
package faults

import (
	"cmp"
	"errors"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"

	"harborline.example/tidewater/internal/devnet/links"
	"harborline.example/tidewater/lab/bench/audit"
	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/slowdown"
	"harborline.example/tidewater/lab/bench/system"
	"harborline.example/tidewater/lab/bench/workload"
)

// Config is what an Injector needs.
type Config struct {
	Workload *workload.Workload
	System   system.System
	Auditor  *audit.Auditor
	Clock    history.Clock
	Seed     uint64
	// Backups is a folder for the copies of disks.
	Backups string
	// BeforeKill is called while the victim still runs.
	BeforeKill func()
	Record     func(history.Fault)
}

// An Injector applies each box's faults in order, and different boxes' side by side.
type Injector struct {
	Config
	// lanes are by box, with "" for the links.
	lanes map[string]*lane
	all   sync.WaitGroup

	mu   sync.Mutex
	errs []error
}

type lane struct {
	box    system.Box
	random *rand.Rand
	// last is closed when the latest fault has been applied.
	last      chan struct{}
	isPaused  bool
	slowdowns map[workload.Op]slowdown.End
}

// New makes an Injector for the boxes that are audited: those on this machine.
func New(config Config) *Injector {
	in := &Injector{Config: config, lanes: map[string]*lane{"": {}}}
	for _, box := range config.Auditor.Boxes {
		hash := fnv.New64()
		hash.Write([]byte(box.Name))
		in.lanes[box.Name] = &lane{box: box, random: rand.New(rand.NewPCG(config.Seed, hash.Sum64())), slowdowns: map[workload.Op]slowdown.End{}}
	}
	return in
}

// Inject starts a fault and returns at once. Call it from one goroutine.
func (in *Injector) Inject(e workload.Event) {
	if !e.Op.OnBox() {
		e.Box = ""
	}
	for _, box := range in.Workload.Targets(e.Box) {
		l := in.lanes[box]
		if l == nil {
			continue // the box is on another machine
		}
		before := l.last
		done := make(chan struct{})
		l.last = done
		in.all.Go(func() {
			defer close(done)
			if before != nil {
				<-before
			}
			began := in.Clock()
			if err := in.apply(l, e); err != nil {
				in.mu.Lock()
				in.errs = append(in.errs, fmt.Errorf("could not %s %s at %v: %w", e.Op, cmp.Or(box, e.Arg), e.At, err))
				in.mu.Unlock()
			}
			in.Record(history.Fault{Began: began, Done: in.Clock(), Op: e.Op, Box: box, Arg: e.Arg})
		})
	}
}

// Wait returns when every fault so far has been applied, with any failure to apply one.
func (in *Injector) Wait() error {
	in.all.Wait()
	in.mu.Lock()
	defer in.mu.Unlock()
	return errors.Join(in.errs...)
}

func (in *Injector) apply(l *lane, e workload.Event) error {
	box := l.box.Name
	disk := l.box.DataDir
	backup := filepath.Join(in.Backups, l.box.Name)
	switch e.Op {
	case workload.Cut:
		return in.System.Links().Cut(e.Sites())
	case workload.Heal:
		return in.System.Links().Heal()
	case workload.Kill:
		in.BeforeKill()
		l.isPaused = false
		return errors.Join(l.freeProcess(), in.System.Kill(box))
	case workload.Start:
		return in.System.Start(box)
	case workload.Pause:
		l.isPaused = len(in.System.PIDsOf(box)) > 0
		return errors.Join(l.freeProcess(), in.System.Pause(box))
	case workload.Resume:
		l.isPaused = false
		return in.System.Resume(box)
	case workload.SlowLink, workload.SlowDisk, workload.SlowCPU:
		return in.slow(l, e)
	case workload.Recover:
		return errors.Join(l.freeProcess(), in.System.Links().SetCable(box, links.Cable{}))
	case workload.Corrupt:
		return in.Auditor.Corrupt(box, e.Count(), l.random)
	case workload.Wipe:
		return in.Auditor.Erase(box, func() error { return empty(disk) })
	case workload.Backup:
		return cmp.Or(os.RemoveAll(backup), copyTree(disk, backup))
	case workload.Restore:
		return in.Auditor.Erase(box, func() error { return cmp.Or(empty(disk), copyTree(backup, disk)) })
	}
	return errors.New("it is not a fault")
}
