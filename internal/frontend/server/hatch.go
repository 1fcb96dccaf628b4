package server

import (
	"net"
	"sync"
)

// A hatch is the listener from which net/http takes the connections that the port has already accepted.
type hatch struct {
	net.Listener
	passed chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func newHatch(port net.Listener) *hatch {
	return &hatch{Listener: port, passed: make(chan net.Conn), closed: make(chan struct{})}
}

// pass reports whether net/http took the connection.
func (h *hatch) pass(conn net.Conn) bool {
	select {
	case h.passed <- conn:
		return true
	case <-h.closed:
		return false
	}
}

func (h *hatch) Accept() (net.Conn, error) {
	select {
	case conn := <-h.passed:
		return conn, nil
	case <-h.closed:
		return nil, net.ErrClosed
	}
}

// Close closes the port too.
func (h *hatch) Close() error {
	h.once.Do(func() {
		close(h.closed)
		h.Listener.Close()
	})
	return nil
}
