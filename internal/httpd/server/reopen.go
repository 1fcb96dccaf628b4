package server

import (
	"context"
	"net"
)

// listenTCP opens a port.
func listenTCP(addr string) (*net.TCPListener, error) {
	config := listenConfig()
	config.SetMultipathTCP(false)
	listener, err := config.Listen(context.Background(), "tcp", addr)
	if err != nil {
		return nil, err
	}
	return listener.(*net.TCPListener), nil
}

// Reopen takes a port that was only prepared, or closed before it served. Call it before Serve.
func (s *Server) Reopen() error {
	s.listener.advancing.Lock()
	defer s.listener.advancing.Unlock()
	s.listener.emptyAt = s.fences.Position() // no connection can have been opened yet
	listener, err := listenTCP(s.addr.String())
	if err != nil {
		return err
	}
	s.listener.TCPListener = listener
	return nil
}
