//go:build !linux

package server

import "net"

// Without epoll, a silent connection is begun like any other.
type lobby struct{ spoke chan pendingConn }

func newLobby() (*lobby, error) { return new(lobby), nil }

func (*lobby) close() {}

func (*lobby) keep(pendingConn) bool { return false }

func peek(*net.TCPConn, []byte) (first []byte, isSilent bool) { return nil, false }
