package player

import "sync/atomic"

// mostIdleWorkers is several times the requests that a calm machine has under way.
const mostIdleWorkers = 64

// workers run each job at once, however many are under way. They reuse goroutines, since
// a new one has to grow its stack twice in the course of a read.
type workers struct {
	jobs chan func()
	idle atomic.Int64
}

func newWorkers() *workers { return &workers{jobs: make(chan func())} }

func (w *workers) do(job func()) {
	select {
	case w.jobs <- job:
	default:
		go w.work(job)
	}
}

func (w *workers) work(job func()) {
	for ; job != nil; job = w.next() {
		job()
	}
}

// next is nil if enough others are waiting, or all have been dismissed.
func (w *workers) next() func() {
	defer w.idle.Add(-1)
	if w.idle.Add(1) > mostIdleWorkers {
		return nil
	}
	return <-w.jobs
}

// dismiss lets the jobs under way finish. No more may be given.
func (w *workers) dismiss() { close(w.jobs) }
