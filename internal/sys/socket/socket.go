// Package socket reads and writes TCP connections as cheaply as the system allows. A box
// handles many small messages with pauses between, so waking threads costs it more than moving bytes.
package socket

import "net"

// A Conn is a TCP connection. It allows one Read and one write at a time.
type Conn struct {
	*net.TCPConn
	calls
}

// Cheapen wraps a connection if it is TCP.
func Cheapen(conn net.Conn) net.Conn {
	if tcp, ok := conn.(*net.TCPConn); ok {
		if s, err := New(tcp); err == nil {
			return s
		}
	}
	return conn
}
