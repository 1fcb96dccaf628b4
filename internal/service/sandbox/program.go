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
	// growAfter is how long a call waits for a busy worker before another is started,
	// which costs as much as a dozen calls.
	growAfter = 20 * time.Millisecond
	// pauseAfterFailure keeps a program whose workers can't start from starting processes in a loop.
	pauseAfterFailure = time.Second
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
	owner   string
	// module fetches the module, which is not kept in memory. dir has it, and its machine code.
	module func(context.Context) ([]byte, error)
	dir    string

	// The rest is guarded by sandbox.mu.
	workers  int       // idle, busy or starting
	idle     []*worker // longest idle first
	waiting  []waiter  // first come first; empty unless idle is
	starting int
	checksum uint32    // of the module in dir
	failed   time.Time // when a worker last failed to start
	// closed is set once Close has been called, and nobody holds the program.
	closed, isClosing bool
	holds             int
}

// Compile turns a module into a Program with one worker. The caller must Close it.
// When workers are short, the programs of one owner have one share of them.
func (s *Sandbox) Compile(ctx context.Context, owner string, module func(context.Context) ([]byte, error)) (*Program, error) {
	if err := s.beginStart(); err != nil {
		return nil, err
	}
	defer s.starts.Done()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.life, cancel)()
	if err := s.anchor.Check(); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(s.dir, 0o700); err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp(s.dir, "code")
	if err != nil {
		return nil, err
	}
	p := &Program{sandbox: s, owner: owner, module: module, dir: dir, workers: 1}
	w, done, moduleBytes, err := p.compile(ctx)
	if err != nil {
		_ = os.RemoveAll(dir)
		return nil, err
	}
	p.CompileTime = done.CPU
	p.ResidentBytes = estimateResident(moduleBytes)
	p.checksum = done.Checksum
	s.mu.Lock()
	defer s.mu.Unlock()
	room := s.makeRoomLocked()
	s.programs[p] = true
	p.releaseLocked(w)
	if !room {
		p.stopIdlestLocked()
	}
	return p, nil
}

// compile waits for one turn to fetch the module, so that those who wait hold no memory, and
// for another to compile it, so that a module that is slow to come keeps no compiler idle.
func (p *Program) compile(ctx context.Context) (w *worker, done guest.Done, moduleBytes int, err error) {
	s := p.sandbox
	if err := s.beginLoad(ctx, p.owner); err != nil {
		return nil, done, 0, fmt.Errorf("waiting to fetch the module: %w", err)
	}
	defer s.endLoad(p.owner)
	module, err := p.module(ctx)
	if err != nil {
		return nil, done, 0, err
	}
	select {
	case s.compiles <- struct{}{}:
		defer func() { <-s.compiles }()
	case <-ctx.Done():
		return nil, done, 0, fmt.Errorf("waiting to compile: %w", ctx.Err())
	}
	ctx, cancel := context.WithTimeout(ctx, maxCompileTime)
	defer cancel()
	w, done, err = s.load(ctx, guest.Load{Module: module, Dir: p.dir})
	return w, done, len(module), err
}

// estimateResident is a line through the two examples' settled workers. A worker that has
// only just compiled can't be measured: it still holds the compiler's garbage.
func estimateResident(moduleBytes int) int64 {
	const (
		emptyWorkerBytes   = 7 << 20
		bytesPerModuleByte = 9
	)
	return emptyWorkerBytes + bytesPerModuleByte*int64(moduleBytes)
}

// An Outcome is what a call left behind, whether or not it succeeded.
type Outcome struct {
	Stdout, Stderr []byte
	// Files, Appends, Removed and Sources are as in guest.Done.
	Files, Appends map[string][]byte
	Removed        []string
	Sources        map[string]string
	// Queued is how long it waited for a worker.
	Queued time.Duration
}

// Run makes one call in a clean instance. It ends by ctx's deadline, or once it has run for guest.MaxRunTime.
func (p *Program) Run(ctx context.Context, run guest.Run, files Files) (Outcome, error) {
	arrived := time.Now()
	w, err := p.acquire(ctx)
	outcome := Outcome{Queued: time.Since(arrived)}
	if err != nil {
		return outcome, err
	}
	// A caller that hangs up doesn't end the call: replacing a worker costs more than most calls do.
	end, hasEnd := ctx.Deadline()
	if !hasEnd {
		end = time.Now().Add(2 * guest.MaxRunTime)
	}
	limited, cancel := context.WithDeadline(context.WithoutCancel(ctx), end)
	defer cancel()
	limited, stop := context.WithCancelCause(limited)
	defer stop(nil)
	timer := newRunTimer(stop)
	defer timer.Stop()
	done, stderr, err := w.exchange(limited, guest.BoxMessage{Run: &run}, maxRunResidentBytes, timer.pausedFor(files))
	outcome.Stdout = done.Stdout
	outcome.Stderr = stderr
	outcome.Files = done.Files
	outcome.Appends = done.Appends
	outcome.Removed = done.Removed
	outcome.Sources = done.Sources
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
	case errors.Is(err, context.DeadlineExceeded) && timer.hasWaited:
		return outcome, object.Refuse(object.NotNow, "the service was stopped, since this box could not get its files in time; try again")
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
	if best := p.bestIdleLocked(); best >= 0 {
		w := p.idle[best]
		p.idle = slices.Delete(p.idle, best, best+1)
		mu.Unlock()
		return w, nil
	}
	if len(p.waiting) >= maxWaiting || p.closed {
		mu.Unlock()
		return nil, ErrBusy
	}
	turn := make(chan *worker, 1)
	p.waiting = append(p.waiting, waiter{turn, time.Now()})
	mu.Unlock()

	retry := time.NewTicker(growAfter)
	defer retry.Stop()
	for {
		select {
		case w := <-turn:
			return w, nil
		case <-retry.C:
			p.grow()
		case <-ctx.Done():
			mu.Lock()
			p.waiting = slices.DeleteFunc(p.waiting, func(w waiter) bool { return w.turn == turn })
			p.forgetIfDoneLocked()
			mu.Unlock()
			if len(turn) > 0 {
				p.release(<-turn)
			}
			return nil, object.Refuse(object.ServiceTimedOut, "the call ran out of time waiting behind others to the same service")
		}
	}
}

// grow starts one more worker if it may.
func (p *Program) grow() {
	s := p.sandbox
	s.mu.Lock()
	defer s.mu.Unlock()
	if p.mayGrowLocked(time.Now()) && s.makeRoomLocked() {
		p.startLocked()
	}
}

func (p *Program) startLocked() {
	if time.Since(p.failed) < pauseAfterFailure || p.sandbox.life.Err() != nil {
		return
	}
	p.starting++
	p.workers++
	p.sandbox.starts.Go(func() {
		ctx, cancel := context.WithTimeout(p.sandbox.life, maxCompileTime)
		defer cancel()
		w, _, err := p.sandbox.load(ctx, guest.Load{Dir: p.dir, Checksum: p.checksum})
		// What is on disk may have rotted: the module and the machine code both have checksums. Or it is only out of sight.
		if err != nil && p.sandbox.anchor.Check() == nil {
			_ = os.RemoveAll(p.dir)
			_ = os.MkdirAll(p.dir, 0o700)
			w, _, _, err = p.compile(ctx)
		}
		p.sandbox.mu.Lock()
		defer p.sandbox.mu.Unlock()
		p.starting--
		if err != nil {
			p.workers--
			p.failed = time.Now()
			p.forgetIfDoneLocked()
			return
		}
		p.releaseLocked(w)
	})
}

func (p *Program) release(w *worker) {
	p.sandbox.mu.Lock()
	defer p.sandbox.mu.Unlock()
	if successor := p.sandbox.successorLocked(p, time.Now()); successor != nil {
		go w.stop()
		p.vacateLocked(successor)
		return
	}
	p.releaseLocked(w)
}

func (p *Program) releaseLocked(w *worker) {
	if len(p.waiting) > 0 {
		p.waiting[0].turn <- w
		p.waiting = p.waiting[1:]
		return
	}
	w.idleSince = time.Now()
	p.idle = append(p.idle, w)
	if p.closed {
		p.stopIdlestLocked()
	}
}

func (p *Program) discard(w *worker) {
	w.stop()
	p.sandbox.mu.Lock()
	defer p.sandbox.mu.Unlock()
	p.vacateLocked(p.sandbox.successorLocked(p, time.Now()))
}

// vacateLocked gives up the place of a worker that has been stopped. successor may be nil.
func (p *Program) vacateLocked(successor *Program) {
	p.workers--
	p.forgetIfDoneLocked()
	if successor != nil {
		successor.startLocked()
	}
}

func (p *Program) stopIdlestLocked() {
	go p.idle[0].stop()
	p.idle = p.idle[1:]
	p.workers--
	p.forgetIfDoneLocked()
}

func (p *Program) forgetIfDoneLocked() {
	if p.closed && p.workers == 0 && len(p.waiting) == 0 {
		delete(p.sandbox.programs, p)
		go os.RemoveAll(p.dir)
	}
}

// Resize stops the workers that a past surge left idle. If a call is expected it keeps one, or starts
// one if the box has room to spare. Otherwise only the machine code stays, and the next call starts a worker.
func (p *Program) Resize(callExpected bool) {
	s := p.sandbox
	s.mu.Lock()
	defer s.mu.Unlock()
	keep := 0
	if callExpected {
		keep = 1
	}
	for len(p.idle) > keep && time.Since(p.idle[0].idleSince) > spareWorkerLife {
		p.stopIdlestLocked()
	}
	if p.workers < keep && !p.closed && s.workersLocked() < s.maxWorkers {
		p.startLocked()
	}
}

// HasWorker reports whether the program has a process, or is starting one.
func (p *Program) HasWorker() bool {
	p.sandbox.mu.Lock()
	defer p.sandbox.mu.Unlock()
	return p.workers > 0
}

// Hold puts off any Close until release is called.
func (p *Program) Hold() (release func()) {
	p.sandbox.mu.Lock()
	defer p.sandbox.mu.Unlock()
	p.holds++
	return func() {
		p.sandbox.mu.Lock()
		defer p.sandbox.mu.Unlock()
		p.holds--
		p.closeIfDueLocked()
	}
}

// Close refuses new calls with ErrBusy. Calls that are running or waiting go on to their end.
func (p *Program) Close() {
	p.sandbox.mu.Lock()
	defer p.sandbox.mu.Unlock()
	p.isClosing = true
	p.closeIfDueLocked()
}

func (p *Program) closeIfDueLocked() {
	if !p.isClosing || p.holds > 0 {
		return
	}
	p.closed = true
	for len(p.idle) > 0 {
		p.stopIdlestLocked()
	}
	p.forgetIfDoneLocked()
}
