//go:build !linux

package poll

import "syscall"

// Without epoll no watch can be armed, and each socket keeps a goroutine.
type kernel struct{}

func (kernel) start(func(ticket uint64)) error { return nil }

// Close ends the Poller.
func (kernel) Close() {}

func (kernel) listenOnce(syscall.RawConn, uint64) bool { return false }
