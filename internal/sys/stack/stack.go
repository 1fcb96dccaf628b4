// Package stack spares short jobs the cost of a new goroutine, whose stack must be copied each time that it doubles.
package stack

import "sync"

// maxIdle goroutines are kept, at 16 KiB or so each. A burst of more pays for its own.
const maxIdle = 32

// A Pool runs jobs on goroutines whose stacks have already grown. It never makes one wait. The zero Pool is ready.
type Pool struct {
	mu     sync.Mutex
	idle   []chan func() // the last has run most lately, so its stack is likeliest to be in the processor's cache
	closed bool
}

// Go is the go statement.
func (p *Pool) Go(job func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		p.idle[last] <- job
		p.idle = p.idle[:last]
	} else {
		go p.work(job)
	}
}

func (p *Pool) work(job func()) {
	next := make(chan func(), 1)
	for ; job != nil; job = <-next {
		job()
		if !p.rest(next) {
			return
		}
	}
}

func (p *Pool) rest(next chan func()) (kept bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	kept = !p.closed && len(p.idle) < maxIdle
	if kept {
		p.idle = append(p.idle, next)
	}
	return kept
}

// Close ends the idle goroutines, and keeps no more. Jobs are still run.
func (p *Pool) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, next := range p.idle {
		close(next)
	}
	p.idle = nil
	p.closed = true
}
