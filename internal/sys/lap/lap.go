// Package lap waits for a round of the scheduler, in which every socket that has something to say is heard.
package lap

import (
	"errors"
	"fmt"
	"os"
	"syscall"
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
	var token [1]byte
	isSent := false
	raw, _ := l.pipeOut.SyscallConn() // fails only for a nil file
	_ = raw.Read(func(fd uintptr) (isDone bool) {
		if !isSent {
			isSent = true
			_, err := l.pipeIn.Write(token[:])
			return err != nil
		}
		_, _ = syscall.Read(int(fd), token[:]) // it is there
		return true
	})
}
