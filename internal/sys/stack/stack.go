// Package stack spares short-lived goroutines the cost of growing.
package stack

// roomBytes brings a stack to 16 KiB, which is enough to find, encrypt and send a chunk.
const roomBytes = 10 << 10

// Grow is for the first line of a goroutine that will go deep. A stack doubles by being copied, at a cost
// for each frame on it, so growing once while it is empty is far cheaper than twice when it is full.
//
//go:noinline
func Grow() { reserve(false) }

//go:noinline
func reserve(touch bool) {
	if touch { // never, but the frame is as large either way
		var room [roomBytes]byte
		use(room[:])
	}
}

//go:noinline
func use([]byte) {}
