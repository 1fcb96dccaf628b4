// Package sandbox runs WebAssembly modules in child processes, within limits.
//
// A guest never runs in the box's own process. There it could not be preempted: one
// recursion without a loop would stop the garbage collector, and every read with it.
// A worker has one call at a time, so killing it harms nobody else.
package sandbox

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/service/guest"
	"harborline.example/tidewater/internal/sys/durable"
	"harborline.example/tidewater/internal/sys/tune"
)

const (
	// A box has workersPerCore workers at most, within these bounds. Guests also wait for
	// objects, so there are more workers than cores; memory is what sets the limit.
	workersPerCore = 4
	fewestWorkers  = 8
	mostWorkers    = 32
	// maxCompiles bounds how many modules are compiled at once: each may take 300 MB.
	maxCompiles = 2
	// maxLoads bounds the modules that are in memory, on their way to a compiler or at one. An owner may have maxCompiles of them.
	maxLoads = 2 * maxCompiles
	// maxCompileTime ends a compiler that is stuck. It is long because one that is only starved would
	// otherwise start afresh, and never finish. maxLoadCPU is the limit on its work.
	maxCompileTime = 15 * time.Minute
)

// Files answers a guest's questions about /objects.
type Files func(context.Context, guest.FileQuestion) guest.FileAnswer

// A Sandbox is a box's workers. Until a module is compiled it has no process, goroutine or file.
type Sandbox struct {
	command    []string
	dir        string
	anchor     durable.Anchor // of dir
	maxWorkers int
	compiles   chan struct{}
	allowance  allowance
	// life ends at Stop, under mu. starts is the workers that are starting, and so may write below dir.
	life   context.Context
	end    context.CancelFunc
	starts sync.WaitGroup

	mu       sync.Mutex // also guards every Program's workers
	programs map[*Program]bool
	// loads counts each owner's. loadEnded is closed, and replaced, when one ends.
	loads     map[string]int
	loadEnded chan struct{}
}

// New makes a Sandbox whose workers are started by command, which must call engine.ServeStandardStreams.
// Machine code is kept below dir while it is in use.
func New(command []string, dir string) *Sandbox {
	life, end := context.WithCancel(context.Background())
	// A box that is held to a few threads, as by a container's quota, has no claim to the rest of the machine.
	cores := min(tune.MostThreads(), runtime.NumCPU())
	return &Sandbox{
		life:       life,
		end:        end,
		command:    command,
		dir:        dir,
		anchor:     durable.AnchorOf(dir),
		maxWorkers: min(max(workersPerCore*cores, fewestWorkers), mostWorkers),
		compiles:   make(chan struct{}, maxCompiles),
		allowance:  allowance{cores: cores},
		programs:   map[*Program]bool{},
		loads:      map[string]int{},
		loadEnded:  make(chan struct{}),
	}
}

// Stop gives up the workers that are starting, and starts no more. When it returns, nothing is being written below dir.
func (s *Sandbox) Stop() {
	s.mu.Lock()
	s.end()
	s.mu.Unlock()
	s.starts.Wait()
}

// beginStart counts a worker as starting, unless the Sandbox has been stopped.
func (s *Sandbox) beginStart() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.life.Err() == nil {
		s.starts.Add(1)
	}
	return s.life.Err()
}

// An UnfitError is a failure to load that is the module's own fault, and so will happen again. Any other is the box's.
type UnfitError struct{ error }

func (e UnfitError) Unwrap() error { return e.error }

// NoService is the UnfitError of an object that is no WASI command.
func NoService(reason string) error {
	return UnfitError{object.Refuse(object.NotFound, "this .wasm is an ordinary object, and no service: %s", reason)}
}

// load starts a worker for a module.
func (s *Sandbox) load(ctx context.Context, load guest.Load) (*worker, guest.Done, error) {
	w, err := startWorker(s.command, &s.allowance)
	if err != nil {
		return nil, guest.Done{}, err
	}
	done, _, err := w.exchange(ctx, guest.BoxMessage{Load: &load}, maxLoadResidentBytes, nil)
	switch {
	case errors.Is(err, errTooBig):
		err = UnfitError{object.Refuse(object.ServiceFailed, "the service can't be compiled: loading it takes too much memory")}
	case errors.Is(err, errTooCostly):
		err = UnfitError{object.Refuse(object.ServiceFailed, "the service can't be compiled: %v", err)}
	case done.NotCommand:
		err = NoService(done.Failure)
	case done.Failure != "":
		err = object.Refuse(object.NotNow, "this box can't load the service now: %s", done.Failure)
	}
	if err != nil {
		w.stop()
		return nil, guest.Done{}, err
	}
	return w, done, nil
}

func (s *Sandbox) workersLocked() (workers int) {
	for p := range s.programs {
		workers += p.workers
	}
	return workers
}

// makeRoomLocked reports whether one more worker may start, stopping the longest idle one if it must.
func (s *Sandbox) makeRoomLocked() bool {
	workers := s.workersLocked()
	var idlest *Program
	for p := range s.programs {
		if len(p.idle) > 0 && (idlest == nil || p.idle[0].idleSince.Before(idlest.idle[0].idleSince)) {
			idlest = p
		}
	}
	if workers >= s.maxWorkers && idlest != nil {
		idlest.stopIdlestLocked()
		workers--
	}
	return workers < s.maxWorkers
}
