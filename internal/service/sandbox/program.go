package sandbox

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/service/guest"
)

const (
	// maxWaiting bounds the calls that queue for one program's workers.
	maxWaiting = 512
	// hireAfter is how long a call waits for a busy worker before another is started,
	// which costs as much as a dozen calls.
	hireAfter = 20 * time.Millisecond
	// spareWorkerLife is how long a worker other than the last may be idle.
	spareWorkerLife = 5 * time.Second
)

var errTimeLimit = fmt.Errorf("it ran for longer than the limit of %v", guest.MaxRunTime)

// ErrBusy means that a call did not run, because too many were waiting.
var ErrBusy = object.Refuse(object.NotNow, "too many calls to this service are waiting")

// A Program is a compiled module, and the workers that run it.
type Program struct {
	// CompileTime and ResidentBytes are what it cost to make, and what one worker takes to keep.
	CompileTime   time.Duration
	ResidentBytes int64

	sandbox *Sandbox
	load    guest.Load

	// The rest is guarded by sandbox.mu.
	workers int            // idle, busy or starting
	idle    []*worker      // longest idle first
	waiting []chan *worker // first come first; empty unless idle is
	hiring  bool
	closed  bool
}

// Compile turns a module into a Program with one worker. The caller must Close it.
func (s *Sandbox) Compile(ctx context.Context, module []byte) (*Program, error) {
	if err := os.MkdirAll(s.dir, 0o700); err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp(s.dir, "code")
	if err != nil {
		return nil, err
	}
	p := &Program{sandbox: s, load: guest.Load{Module: module, CacheDir: dir}, workers: 1}
	w, cpu, err := s.compile(ctx, p.load, maxCompileTime)
	if err != nil {
		_ = os.RemoveAll(dir)
		if invalid, ok := errors.AsType[invalidModule](err); ok {
			return nil, object.Refuse(object.ServiceFailed, "the service can't be compiled: %s", invalid)
		}
		return nil, err
	}
	p.CompileTime, p.ResidentBytes = cpu, estimateResident(len(module))
	s.mu.Lock()
	defer s.mu.Unlock()
	room := s.makeRoomLocked()
	s.programs[p] = true
	p.releaseLocked(w)
	if !room {
		p.dismissIdlestLocked()
	}
	return p, nil
}

// estimateResident is a line through the two examples' settled workers. A worker that has
// only just compiled can't be measured: it still holds the compiler's garbage.
func estimateResident(moduleBytes int) int64 { return 7<<20 + 9*int64(moduleBytes) }

// An Outcome is what a call left behind, whether or not it succeeded.
type Outcome struct {
	Stdout, Stderr []byte
	// Queued is how long it waited for a worker, and Ran is how long it had one.
	Queued, Ran time.Duration
}

// Run makes one call in a clean instance. It ends by ctx's deadline, or guest.MaxRunTime after it starts.
func (p *Program) Run(ctx context.Context, run guest.Run, files Files) (Outcome, error) {
	arrived := time.Now()
	w, err := p.acquire(ctx)
	outcome := Outcome{Queued: time.Since(arrived)}
	if err != nil {
		return outcome, err
	}
	// A caller that hangs up doesn't end the call: replacing a worker costs more than most calls do.
	limited, cancel := context.WithTimeoutCause(context.WithoutCancel(ctx), guest.MaxRunTime, errTimeLimit)
	defer cancel()
	if deadline, ok := ctx.Deadline(); ok {
		limited, cancel = context.WithDeadline(limited, deadline)
		defer cancel()
	}
	done, stderr, err := w.obey(limited, guest.Order{Run: &run}, maxRunResidentBytes, files)
	outcome.Stdout, outcome.Stderr, outcome.Ran = done.Stdout, stderr, time.Since(arrived)-outcome.Queued
	if err != nil {
		p.discard(w)
	} else {
		p.release(w)
	}
	switch {
	case errors.Is(err, errGone) && ctx.Err() == nil: // each try uses up a dead worker
		return p.Run(ctx, run, files)
	case errors.Is(err, errTimeLimit):
		return outcome, object.Refuse(object.ServiceTimedOut, "the service was stopped: %v", err)
	case errors.Is(err, context.DeadlineExceeded):
		return outcome, object.Refuse(object.ServiceTimedOut, "the service was stopped: it started late, and ran out of time")
	case err != nil:
		return outcome, object.Refuse(object.ServiceFailed, "the service was stopped: %v", err)
	case done.Failure != "":
		return outcome, object.Refuse(object.ServiceFailed, "the service failed: %s", done.Failure)
	}
	return outcome, nil
}

func (p *Program) acquire(ctx context.Context) (*worker, error) {
	mu := &p.sandbox.mu
	mu.Lock()
	if last := len(p.idle) - 1; last >= 0 {
		w := p.idle[last]
		p.idle = p.idle[:last]
		mu.Unlock()
		return w, nil
	}
	if len(p.waiting) >= maxWaiting || p.closed {
		mu.Unlock()
		return nil, ErrBusy
	}
	turn := make(chan *worker, 1)
	p.waiting = append(p.waiting, turn)
	mu.Unlock()

	impatience := time.NewTicker(hireAfter)
	defer impatience.Stop()
	for {
		select {
		case w := <-turn:
			return w, nil
		case <-impatience.C:
			p.hire()
		case <-ctx.Done():
			mu.Lock()
			p.waiting = slices.DeleteFunc(p.waiting, func(c chan *worker) bool { return c == turn })
			p.forgetIfDoneLocked()
			mu.Unlock()
			if len(turn) > 0 {
				p.release(<-turn)
			}
			return nil, object.Refuse(object.ServiceTimedOut, "the call ran out of time waiting behind others to the same service")
		}
	}
}

// hire starts one more worker if it may. A quarter of the box's workers are left for other programs.
func (p *Program) hire() {
	s := p.sandbox
	s.mu.Lock()
	defer s.mu.Unlock()
	if p.hiring || len(p.waiting) == 0 || p.workers >= s.maxWorkers*3/4 || !s.makeRoomLocked() {
		return
	}
	p.hiring = true
	p.workers++
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), maxCompileTime)
		defer cancel()
		w, _, err := s.load(ctx, p.load)
		if err != nil {
			// Rotten machine code fails its checksum. Without it, the next worker compiles afresh.
			_ = os.RemoveAll(p.load.CacheDir)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		p.hiring = false
		if err != nil {
			p.workers--
			p.forgetIfDoneLocked()
			return
		}
		p.releaseLocked(w)
	}()
}

func (p *Program) release(w *worker) {
	p.sandbox.mu.Lock()
	defer p.sandbox.mu.Unlock()
	p.releaseLocked(w)
}

func (p *Program) releaseLocked(w *worker) {
	if len(p.waiting) > 0 {
		p.waiting[0] <- w
		p.waiting = p.waiting[1:]
		return
	}
	w.idleSince = time.Now()
	p.idle = append(p.idle, w)
	if p.closed {
		p.dismissIdlestLocked()
	}
}

func (p *Program) discard(w *worker) {
	w.stop()
	p.sandbox.mu.Lock()
	defer p.sandbox.mu.Unlock()
	p.workers--
	p.forgetIfDoneLocked()
}

func (p *Program) dismissIdlestLocked() {
	go p.idle[0].stop()
	p.idle = p.idle[1:]
	p.workers--
	p.forgetIfDoneLocked()
}

func (p *Program) forgetIfDoneLocked() {
	if p.closed && p.workers == 0 && len(p.waiting) == 0 {
		delete(p.sandbox.programs, p)
		go os.RemoveAll(p.load.CacheDir)
	}
}

// Trim stops the workers that a past surge left idle.
func (p *Program) Trim() {
	p.sandbox.mu.Lock()
	defer p.sandbox.mu.Unlock()
	for len(p.idle) > 1 && time.Since(p.idle[0].idleSince) > spareWorkerLife {
		p.dismissIdlestLocked()
	}
}

// Close refuses new calls with ErrBusy. Calls that are running or waiting go on to their end.
func (p *Program) Close() {
	p.sandbox.mu.Lock()
	defer p.sandbox.mu.Unlock()
	p.closed = true
	for len(p.idle) > 0 {
		p.dismissIdlestLocked()
	}
	p.forgetIfDoneLocked()
}
