// Package turn has a lock that may be held across I/O. Unlike a mutex, it lets a simulation's time pass.
package turn

// A Turn is had by one goroutine at a time.
type Turn chan struct{}

// New makes one that nobody has.
func New() Turn { return make(Turn, 1) }

// Take waits for it.
func (t Turn) Take() (end func()) {
	t <- struct{}{}
	return func() { <-t }
}
