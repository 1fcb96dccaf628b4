// Package lap waits for a round of the scheduler, in which every socket that has something to say is heard.
package lap

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"unsafe"
)

// A Lap is for one goroutine at a time. A byte from pipeIn to pipeOut waits in the runtime's poller behind every socket that was ready before it.
type Lap struct{ pipeIn, pipeOut *os.File }

// New opens a pipe.
func New() (Lap, error) {
	out, in, err := os.Pipe()
	if err != nil {
		return Lap{}, fmt.Errorf("make a pipe to time rounds: %w", err)
	}
	return Lap{pipeIn: in, pipeOut: out}, nil
}

// Close closes it. Pass then returns at once.
func (l Lap) Close() error { return errors.Join(l.pipeIn.Close(), l.pipeOut.Close()) }

// Pass lets one round go by.
func (l Lap) Pass() {
	isSent := false
	in, _ := l.pipeIn.SyscallConn() // which fails only for a nil file
	out, _ := l.pipeOut.SyscallConn()
	_ = out.Read(func(fd uintptr) (isDone bool) {
		if !isSent {
			isSent = true
			isPut := false
			_ = in.Control(func(fd uintptr) { isPut = moveByte(syscall.SYS_WRITE, fd) })
			return !isPut
		}
		moveByte(syscall.SYS_READ, fd) // it is there
		return true
	})
}

// moveByte can't block, so the scheduler is not told of it. That would wake the runtime's monitor thread.
func moveByte(call, fd uintptr) bool {
	var token byte
	_, _, errno := syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(&token)), 1)
	return errno == 0
}
