package peertest

import "harborline.example/tidewater/internal/roster"

// SetSlow has a box stand aside until it is restarted, so that every Link to it is Slow. It delays no message.
func (w *World) SetSlow(box roster.Box, slow bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.boxes[box].slow = slow
}

// Straggled implements peer.Network. A World holds no trials: see SetSlow.
func (b *Box) Straggled(roster.Box, int) {}
