// Package stack spares short jobs the cost of a new goroutine, whose stack must be copied each time that it doubles.
package stack

import "sync"

// maxIdle goroutines are kept, at 16 KiB or so each.
const maxIdle = 32

// A Pool runs jobs on goroutines whose stacks have already grown. The zero Pool is ready.
//
// A goroutine that ends a job takes the next, so a burst of short ones needs only a few. No job
// waits for another to end: while any is left, one more goroutine is on its way to take it.
type Pool struct {
	mu sync.Mutex
	// jobs from next on have yet to be taken.
	jobs []func()
	next int
	// isCalling is set while a goroutine is on its way.
	isCalling bool
	idle      []chan struct{} // the last has run most lately, so its stack is likeliest to be in the processor's cache
	closed    bool
}

// Go is the go statement.
func (p *Pool) Go(job func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.jobs = append(p.jobs, job)
	p.callLocked()
}

func (p *Pool) callLocked() {
	if p.isCalling {
		return
	}
	p.isCalling = true
	if last := len(p.idle) - 1; last >= 0 {
		p.idle[last] <- struct{}{}
		p.idle = p.idle[:last]
	} else {
		go p.work()
	}
}

func (p *Pool) work() {
	called := make(chan struct{}, 1)
	for isCalled := true; isCalled; _, isCalled = <-called {
		p.mu.Lock()
		p.isCalling = false
		for len(p.jobs) > 0 {
			job := p.takeLocked()
			p.mu.Unlock()
			job()
			p.mu.Lock()
		}
		isKept := !p.closed && len(p.idle) < maxIdle
		if isKept {
			p.idle = append(p.idle, called)
		}
		p.mu.Unlock()
		if !isKept {
			return
		}
	}
}

func (p *Pool) takeLocked() func() {
	job := p.jobs[p.next]
	p.jobs[p.next] = nil
	p.next++
	if 2*p.next >= len(p.jobs) { // so the slice is reused, and stays within twice what waits
		left := copy(p.jobs, p.jobs[p.next:])
		clear(p.jobs[left:])
		p.jobs = p.jobs[:left]
		p.next = 0
	}
	if len(p.jobs) > 0 {
		p.callLocked()
	}
	return job
}

// Close ends the idle goroutines, and keeps no more. Jobs are still run.
func (p *Pool) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, called := range p.idle {
		close(called)
	}
	p.idle = nil
	p.closed = true
}
