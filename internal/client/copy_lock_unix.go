// Code generated from client/lock_unix.go. DO NOT EDIT.

//go:build linux || darwin || freebsd || netbsd || openbsd

package client

import (
	"os"
	"syscall"
)

// lockToWrite locks a file until it is closed.
func lockToWrite(file *os.File) error { return syscall.Flock(int(file.Fd()), syscall.LOCK_EX) }

// isUnlocked reports whether a file exists, and nobody has lockToWrite's lock on it.
func isUnlocked(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	return syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB) == nil
}
