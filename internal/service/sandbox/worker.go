package sandbox

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"harborline.example/tidewater/internal/service/guest"
)

const (
	// The engine bounds linear memory, but not tables, stacks or its own compiler,
	// so a busy worker's resident size is watched too.
	maxRunResidentBytes  = guest.MaxMemoryBytes + 256<<20
	maxLoadResidentBytes = 1 << 30
	watchEvery           = 25 * time.Millisecond
	// maxLoadCPU is several times what the largest module takes to compile.
	maxLoadCPU = 4 * time.Minute
)

var (
	errTooBig    = errors.New("it passed its memory limit")
	errTooCostly = fmt.Errorf("it takes over %v of a processor's time", maxLoadCPU)
	// errGone means that a worker never got an order, having been killed while it was idle.
	errGone = errors.New("it was not running")
)

// A worker is a child process that runs one module, one call at a time.
type worker struct {
	process   *exec.Cmd
	orders    guest.Sender
	reports   guest.Receiver
	idleSince time.Time
	allowance *allowance
	// charged is the CPU time that it has paid for.
	charged   atomic.Int64
	isLowered atomic.Bool
	isLoading atomic.Bool
	watchdog  watchdog
}

func startWorker(command []string, allowed *allowance) (*worker, error) {
	process := exec.Command(command[0], command[1:]...)
	process.Env = []string{fmt.Sprint("GOMAXPROCS=", allowed.cores)}
	process.Dir = "/"
	process.Stderr = os.Stderr
	process.SysProcAttr = confinement()
	in, err := process.StdinPipe()
	if err != nil {
		return nil, err
	}
	out, err := process.StdoutPipe()
	if err != nil {
		return nil, err
	}
	widen(in)
	widen(out)
	if err := startUnprivileged(process); err != nil {
		return nil, fmt.Errorf("starting a worker: %w", err)
	}
	return &worker{
		process:   process,
		orders:    guest.Sender{To: guest.Cheapen(in.(*os.File))},
		reports:   guest.NewReceiver(guest.Cheapen(out.(*os.File)), guest.MaxReportBytes),
		allowance: allowed,
	}, nil
}

// stop ends the process and waits for it. Neither step's error leaves anything to do.
func (w *worker) stop() {
	_ = w.process.Process.Kill()
	_ = w.process.Wait()
}

// exchange sends an order and serves the worker until it is done. If ctx ends or the worker
// grows too large first, it is killed. After any error the worker must be stopped.
func (w *worker) exchange(ctx context.Context, order guest.BoxMessage, maxResidentBytes int64, files Files) (done guest.Done, stderr []byte, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	cancelKill := context.AfterFunc(ctx, func() { _ = w.process.Process.Kill() })
	defer w.charge()
	w.isLoading.Store(order.Load != nil)
	w.watch(maxResidentBytes, cancel)
	defer w.watch(0, nil)

	err = w.orders.Send(order)
	if errors.Is(err, syscall.EPIPE) {
		err = errGone
	}
	for err == nil {
		var report guest.Report
		err = w.reports.Receive(&report)
		if err != nil {
			break
		}
		stderr = append(stderr, report.Stderr...)
		if report.Done != nil {
			done = *report.Done
			break
		}
		if report.Ask != nil {
			answer := guest.FileAnswer{Missing: true}
			if files != nil {
				answer = files(ctx, *report.Ask)
			}
			err = w.orders.Send(guest.BoxMessage{File: &answer})
		}
	}
	if !cancelKill() {
		return guest.Done{}, stderr, context.Cause(ctx)
	}
	if err != nil {
		return guest.Done{}, stderr, fmt.Errorf("its worker process ended: %w", err)
	}
	return done, stderr, nil
}

// A watchdog looks at a worker every watchEvery while it is busy. Its timer outlasts an order, since setting one that is soon due wakes a thread.
type watchdog struct {
	mu    sync.Mutex
	isSet bool
	// stop is nil while the worker is idle.
	stop             context.CancelCauseFunc
	maxResidentBytes int64
}

// watch has stop called if the worker grows too large. A nil stop ends that.
func (w *worker) watch(maxResidentBytes int64, stop context.CancelCauseFunc) {
	d := &w.watchdog
	d.mu.Lock()
	defer d.mu.Unlock()
	d.stop = stop
	d.maxResidentBytes = maxResidentBytes
	if stop != nil && !d.isSet {
		d.isSet = true
		time.AfterFunc(watchEvery, w.inspect)
	}
}

func (w *worker) inspect() {
	d := &w.watchdog
	d.mu.Lock()
	defer d.mu.Unlock()
	d.isSet = d.stop != nil
	if !d.isSet {
		return
	}
	if w.residentBytes() > d.maxResidentBytes {
		d.stop(errTooBig)
	}
	if used, _ := processorTime(w.process.Process.Pid); w.isLoading.Load() && used > maxLoadCPU {
		d.stop(errTooCostly)
	}
	w.charge()
	time.AfterFunc(watchEvery, w.inspect)
}

// residentBytes is zero where there is no /proc.
func (w *worker) residentBytes() int64 {
	statm, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", w.process.Process.Pid))
	var total, resident int64
	_, _ = fmt.Sscan(string(statm), &total, &resident)
	return resident * int64(os.Getpagesize())
}
