// Package barge is a lock that is never handed to a waiter, for state that is reached under other locks.
//
// Once a waiter has waited a millisecond, a sync.Mutex is handed from each to the next, and whoever unlocks it goes to the back
// of the run queue. A sync.RWMutex makes its callers wait for that queue too. A caller that holds another lock meanwhile lets that
// one be taken only once in each round of the queue. Its waiters then lengthen the rounds, and the convoy outlasts whatever began it.
// A running goroutine takes a free Mutex at once, however many are waiting, and keeps running when it lets go. See journal/convoy.md.
package barge

import "sync/atomic"

// spins cover a short hold on another core, which is cheaper to wait out than to sleep through.
const spins = 100

// A Mutex is a sync.Locker with no order among its waiters. The zero value is unlocked.
type Mutex struct {
	isHeld  atomic.Bool
	waiters atomic.Int32
	// freed is made at the first wait. It has an element if the lock has been let go since a waiter last tried.
	freed atomic.Pointer[chan struct{}]
}

// TryLock takes the lock if it is free.
func (m *Mutex) TryLock() bool { return !m.isHeld.Load() && m.isHeld.CompareAndSwap(false, true) }

// Lock takes the lock.
func (m *Mutex) Lock() {
	for range spins {
		if m.TryLock() {
			return
		}
	}
	if m.freed.Load() == nil {
		m.freed.CompareAndSwap(nil, new(make(chan struct{}, 1)))
	}
	m.waiters.Add(1)
	for !m.TryLock() {
		<-*m.freed.Load()
	}
	m.waiters.Add(-1)
}

// Unlock lets the lock go, and wakes one waiter to try for it.
func (m *Mutex) Unlock() {
	if !m.isHeld.Swap(false) {
		panic("barge: unlock of an unlocked mutex")
	}
	if m.waiters.Load() > 0 {
		select {
		case *m.freed.Load() <- struct{}{}:
		default:
		}
	}
}
