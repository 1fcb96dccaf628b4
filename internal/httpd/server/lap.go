package server

import (
	"fmt"
	"os"
	"syscall"
)

// A lap times rounds. A byte from pipeIn to pipeOut waits in the runtime's poller behind every socket that was ready before it.
type lap struct{ pipeIn, pipeOut *os.File }

func newLap() (lap, error) {
	out, in, err := os.Pipe()
	if err != nil {
		return lap{}, fmt.Errorf("make a pipe to time the port's rounds: %w", err)
	}
	return lap{pipeIn: in, pipeOut: out}, nil
}

func (l lap) close() {
	l.pipeIn.Close()
	l.pipeOut.Close()
}

// passByte lets one round go by.
func (l lap) passByte() {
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
