package replica

import "time"

// A timedMutex is a mutex for which a caller may stop waiting. Make it with room for one.
type timedMutex chan struct{}

func (m timedMutex) Lock()   { m <- struct{}{} }
func (m timedMutex) Unlock() { <-m }

// LockWithin reports whether it got the lock in time.
func (m timedMutex) LockWithin(wait time.Duration) bool {
	select {
	case m <- struct{}{}:
		return true // the usual case, which needs no timer
	default:
	}
	select {
	case m <- struct{}{}:
		return true
	case <-time.After(wait):
		return false
	}
}
