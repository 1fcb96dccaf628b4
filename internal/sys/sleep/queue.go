package sleep

import (
	"container/list"
	"sync"
	"time"
)

// A Queue times many waits of the same length with one timer. It is for waits that are nearly
// always called off, where a timer for each would still wake the process when it was due (see Alarm).
type Queue struct {
	wait time.Duration

	mu      sync.Mutex
	waiting list.List // of *Ticket, soonest first
	armed   bool
}

// NewQueue makes a Queue whose waits all last as long as wait.
func NewQueue(wait time.Duration) *Queue { return &Queue{wait: wait} }

// A Ticket is one wait in a Queue.
type Ticket struct {
	queue *Queue
	ring  func()
	due   time.Time
	place *list.Element
}

// AfterFunc calls ring on a goroutine of its own after the queue's wait, unless the ticket has been stopped.
func (q *Queue) AfterFunc(ring func()) *Ticket {
	q.mu.Lock()
	defer q.mu.Unlock()
	t := &Ticket{queue: q, ring: ring, due: time.Now().Add(q.wait)}
	t.place = q.waiting.PushBack(t)
	if !q.armed {
		q.armed = true
		time.AfterFunc(q.wait, q.ringDue)
	}
	return t
}

// Stop calls the wait off, unless it is over.
func (t *Ticket) Stop() {
	t.queue.mu.Lock()
	defer t.queue.mu.Unlock()
	t.queue.waiting.Remove(t.place) // which does nothing the second time
}

// RingAll ends the present waits now.
func (q *Queue) RingAll() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for q.waiting.Len() > 0 {
		go q.waiting.Remove(q.waiting.Front()).(*Ticket).ring()
	}
}

func (q *Queue) ringDue() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for q.waiting.Len() > 0 {
		t := q.waiting.Front().Value.(*Ticket)
		left := time.Until(t.due)
		if left > 0 {
			time.AfterFunc(left, q.ringDue)
			return
		}
		q.waiting.Remove(t.place)
		go t.ring()
	}
	q.armed = false
}
