//go:build !linux

package server

import "net"

// Elsewhere than on Linux, a silent connection is begun like any other.
func peek(*net.TCPConn, []byte) (first []byte, isSilent bool) { return nil, false }
