package server

import (
	"context"
	"time"
)

// keepInLobby has a connection that has yet to send a byte wait with no goroutine or buffer, and join the line again when it speaks.
// Were those begun at once, a crowd of them would use up the port's memory, and evict a rider whose request is only a lost packet behind.
// It closes one that stays silent for headerTimeout, and reports false for one that can't be watched.
func (q *queue) keepInLobby(n pendingConn) bool {
	raw, err := n.tcp.SyscallConn()
	if err != nil {
		return false
	}
	silence, endSilence := context.WithCancel(n.slot.Kept)
	timeout := time.AfterFunc(headerTimeout, func() { n.slot.Close() })
	watch := q.poller.Watch(raw, func() {
		timeout.Stop()
		if silence.Err() == nil {
			endSilence()
			q.line.join(n)
		}
	})
	if !watch.Arm() {
		timeout.Stop()
		endSilence()
		return false
	}
	context.AfterFunc(silence, watch.Fire)
	return true
}
