// Package serial takes work that may have to wait away from a goroutine that must not.
package serial

import "sync"

// A Queue runs jobs one at a time, in order, on a goroutine that lasts only while there are some.
// Its callers bound how many wait. The zero Queue is ready.
type Queue struct {
	mu        sync.Mutex
	jobs      []func()
	isRunning bool
}

// Add never waits. If the queue was idle, it calls start, which must do what the go statement does.
func (q *Queue) Add(job func(), start func(func())) {
	q.mu.Lock()
	q.jobs = append(q.jobs, job)
	wasRunning := q.isRunning
	q.isRunning = true
	q.mu.Unlock()
	if !wasRunning {
		start(q.run)
	}
}

func (q *Queue) run() {
	for jobs := q.take(); len(jobs) > 0; jobs = q.take() {
		for i, job := range jobs {
			job()
			jobs[i] = nil
		}
	}
}

func (q *Queue) take() []func() {
	q.mu.Lock()
	defer q.mu.Unlock()
	jobs := q.jobs
	q.jobs = nil
	q.isRunning = len(jobs) > 0
	return jobs
}
