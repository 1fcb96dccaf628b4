package server

import (
	"net"
	"sync"
)

// A handoffListener is the listener from which net/http takes the connections that the port has already accepted.
type handoffListener struct {
	net.Listener
	passed chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func newHandoffListener(port net.Listener) *handoffListener {
	return &handoffListener{Listener: port, passed: make(chan net.Conn), closed: make(chan struct{})}
}

// pass reports whether net/http took the connection.
func (h *handoffListener) pass(conn net.Conn) bool {
	select {
	case h.passed <- conn:
		return true
	case <-h.closed:
		return false
	}
}

func (h *handoffListener) Accept() (net.Conn, error) {
	select {
	case conn := <-h.passed:
		return conn, nil
	case <-h.closed:
		return nil, net.ErrClosed
	}
}

// Close closes the port too.
func (h *handoffListener) Close() error {
	h.once.Do(func() {
		close(h.closed)
		h.Listener.Close()
	})
	return nil
}
