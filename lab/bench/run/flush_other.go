//go:build !linux

package run

import "syscall"

func flush(string) error { return syscall.Sync() }
