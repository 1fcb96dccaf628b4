package sleep

import (
	"container/list"
	"sync"
	"time"
)

// Within each span of its wait, a Queue that is left empty clears its alarm mostClears times. More would cost what the ringing does.
const mostClears = 4

// A Queue times many waits of the same length with one timer. It is for waits that are nearly
// always called off, where a timer for each would still wake the process when it was due (see Alarm).
type Queue struct {
	wait time.Duration

	mu      sync.Mutex
	waiting list.List // of *Ticket, soonest first
	alarm   Alarm
	armed   bool
	// clears counts the times that it has been left empty, by tickets that were due from clearsFrom on.
	clears     int
	clearsFrom time.Time
}

// NewQueue makes a Queue whose waits all last as long as wait.
func NewQueue(wait time.Duration) *Queue {
	q := &Queue{wait: wait}
	q.alarm.Ring = q.ringDue
	return q
}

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
		q.alarm.Set(q.wait)
	}
	return t
}

// Stop calls the wait off, unless it is over.
func (t *Ticket) Stop() {
	q := t.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting.Remove(t.place) // which does nothing the second time
	if !q.armed || q.waiting.Len() > 0 {
		return
	}
	if t.due.Sub(q.clearsFrom) >= q.wait {
		q.clearsFrom = t.due
		q.clears = 0
	}
	q.clears++
	if q.clears <= mostClears {
		q.alarm.Clear()
		q.armed = false
	}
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
			q.alarm.Set(left)
			return
		}
		q.waiting.Remove(t.place)
		go t.ring()
	}
	q.armed = false
}
