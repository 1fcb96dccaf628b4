package sandbox

import (
	"sync"
	"syscall"
	"time"
)

// Reads come before services. But a low priority also puts a worker behind every other process on a busy machine, where even
// a short call then takes seconds. So workers begin at the box's priority, and keep it while they use little of the machine
// between them. One that overdraws that allowance, by compiling or by running, is lowered for good: only root could raise it again.

const (
	// niceness gives the box about nine times a lowered worker's share of a contended core.
	niceness = 10
	// The allowance is one part in allowedParts of the cores' time, and may be saved up for savingTime.
	allowedParts = 4
	savingTime   = 4 * time.Second
)

// An allowance is the CPU time that a box's workers may use at its own priority.
type allowance struct {
	cores int

	mu sync.Mutex
	// earnedBy is when all that has been spent will have been earned.
	earnedBy time.Time
}

// spend takes some CPU time, and reports whether so much was left. It keeps no debt, since the debtor is lowered.
func (a *allowance) spend(cpu time.Duration, now time.Time) (isAllowed bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	left := min(now.Sub(a.earnedBy), savingTime) - cpu*allowedParts/time.Duration(a.cores)
	a.earnedBy = now.Add(-max(left, 0))
	return left >= 0
}

// charge has the worker pay for the CPU time that it has used since it last did.
func (w *worker) charge() {
	if w.isLowered.Load() {
		return
	}
	used, isKnown := processorTime(w.process.Process.Pid)
	if !isKnown || !w.allowance.spend(used-time.Duration(w.charged.Swap(int64(used))), time.Now()) {
		w.lower()
	}
}

func (w *worker) lower() {
	w.isLowered.Store(true)
	// Niceness belongs to threads, and naming the process group reaches them all. It fails only if they have ended, or are lower already.
	_ = syscall.Setpriority(syscall.PRIO_PGRP, w.process.Process.Pid, niceness)
}

// bestIdleLocked is the place of the worker that was last used, among those that have not been lowered if there are any.
func (p *Program) bestIdleLocked() int {
	for i := len(p.idle) - 1; i >= 0; i-- {
		if !p.idle[i].isLowered.Load() {
			return i
		}
	}
	return len(p.idle) - 1
}
