package peertest

import (
	"time"

	"harborline.example/tidewater/internal/roster"
)

// slowFor is about how long a mesh takes to clear a box that has recovered.
const slowFor = 10 * time.Second

// SetSlow has a box stand aside until it is restarted, so that every Link to it is Slow. It delays no message.
func (w *World) SetSlow(box roster.Box, slow bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.boxes[box].slow = slow
}

// SetLate has every Link to a box say that it is Late, until it is restarted. It delays no message.
func (w *World) SetLate(box roster.Box) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.boxes[box].late = true
}

// SetStalling is SetLate for Stalling.
func (w *World) SetStalling(box roster.Box) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.boxes[box].stalling = true
}

// Straggled implements peer.Network. A World holds no trials, so a box of another site that answers is Slow for slowFor.
func (b *Box) Straggled(to roster.Box, _ int) {
	w := b.world
	w.mu.Lock()
	defer w.mu.Unlock()
	if b.answersLocked(to) && w.boxes[to].self.Site != b.self.Site {
		b.slowUntil[to] = time.Now().Add(slowFor)
	}
}

func (b *Box) findsSlowLocked(box roster.Box) bool {
	until, straggled := b.slowUntil[box]
	return straggled && time.Now().Before(until)
}
