//go:build !linux

package tune

// SlackenTimers does nothing here.
func SlackenTimers() {}
