package service

import (
	"context"
	"sync"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

var errStopping = object.Refuse(object.NotNow, "this box is stopping")

// forwardedCalls counts those that other boxes have given this one. No port waits for them.
type forwardedCalls struct {
	mu        sync.Mutex
	inHand    int
	lastEnded time.Time
	isClosed  bool
}

func (f *forwardedCalls) enter() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.isClosed {
		f.inHand++
	}
	return !f.isClosed
}

func (f *forwardedCalls) leave() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.inHand--
	f.lastEnded = time.Now()
}

// close refuses further calls, and reports whether any is running, or may have its answer on the way.
func (f *forwardedCalls) close() (isBusy bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.isClosed = true
	return f.inHand > 0 || time.Since(f.lastEnded) < returnTime
}

// Drain turns other boxes' calls away, as not run, and returns once those in hand have been answered.
func (s *Services) Drain() {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout+returnTime)
	defer cancel()
	wasSending := false
	for {
		isSending := !s.long.isEmpty()
		if isBusy := s.forwarded.close() || isSending || wasSending; !isBusy || !sleep.For(ctx, returnTime) {
			return
		}
		wasSending = isSending
	}
}
