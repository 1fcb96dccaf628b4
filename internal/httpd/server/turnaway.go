package server

import (
	"bytes"
	"time"

	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/read/admission"
	"harborline.example/tidewater/internal/sys/socket"
)

const (
	// lineTime is how long a newcomer waits at a full port before it is told to go elsewhere.
	lineTime = 2 * time.Second
	// fullLine newcomers may wait there. So it refuses at most a thousand a second, which takes a few hundredths of a core.
	fullLine = 2048

	handshakeRecord = "\x16\x03"
	// internalErrorAlert is all that TLS can say without the work of a handshake.
	internalErrorAlert = "\x15\x03\x03\x00\x02\x02\x50"
)

var (
	notNow = reply.LastAnswer(admission.ErrShed)
	later  = reply.LastAnswer(admission.ErrSiteShed)
)

// isRetry looks for the usual spellings, and parses nothing. Such a client has been failed by a site-mate too.
func isRetry(request []byte) bool {
	return bytes.Contains(request, []byte("\n"+reply.HeaderTry+":")) || bytes.Contains(request, []byte("\ntidewater-try:"))
}

// refuse closes a newcomer whose client has given up, or that has waited for too long.
func (s *Server) refuse(n pendingConn, first []byte) (isRefused bool) {
	switch {
	case s.rounds.isFloodWrite(n, first):
		turnAway(n, first)
	case !needsItsClient(first):
		return false
	case time.Since(n.accepted) > staleTime && hasHungUp(n.tcp):
		n.slot.Close()
	case s.isOverdue(n):
		turnAway(n, first)
	default:
		return false
	}
	return true
}

// isOverdue reports whether a newcomer has waited for too long. A port that is not full has only a burst to get through, so it may take longer.
func (s *Server) isOverdue(n pendingConn) bool {
	limit := s.timeouts.Header
	if s.rounds.isFull.Load() {
		limit = s.lineTime
	}
	if time.Since(n.accepted) < limit {
		return false
	}
	conn, err := socket.New(n.tcp)
	return err == nil && conn.SinceData() >= limit // a browser may connect long before it speaks
}

// turnAway refuses a read or a handshake that has only been peeked at. Neither call can wait: those bytes have come, and nothing has been sent.
func turnAway(n pendingConn, peeked []byte) {
	answer := notNow
	if bytes.HasPrefix(peeked, []byte(handshakeRecord)) {
		answer = internalErrorAlert
	} else if isRetry(peeked) {
		answer = later
	}
	_, _ = n.tcp.Read(peeked) // or closing would reset the connection
	_, _ = n.tcp.Write([]byte(answer))
	n.slot.Close()
}
