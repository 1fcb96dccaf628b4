// Code generated from client/owner_unix.go. DO NOT EDIT.

//go:build unix

package client

import (
	"os"
	"syscall"
)

// keepOwner gives a file the owner and group of the one that it will replace. Only root may give a file
// away, but others may still set its group, so each is tried alone.
func keepOwner(file *os.File, replaced os.FileInfo) {
	if was, ok := replaced.Sys().(*syscall.Stat_t); ok {
		_ = file.Chown(-1, int(was.Gid))
		_ = file.Chown(int(was.Uid), -1)
	}
}
