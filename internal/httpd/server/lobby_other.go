//go:build !linux

package server

// Without epoll, a silent connection is begun like any other.
type lobby struct{ spoke chan pendingConn }

func newLobby() (*lobby, error) { return new(lobby), nil }

func (*lobby) close() {}

func (*lobby) keep(pendingConn) bool { return false }
