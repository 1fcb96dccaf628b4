//go:build !linux

package wire

import "syscall"

func receiveAhead(syscall.Conn) {}
