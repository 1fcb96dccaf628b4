package durable

import (
	"os"

	"golang.org/x/sys/unix"
)

// SyncData makes a file's bytes and length durable, but not its times.
func SyncData(file *os.File) error {
	conn, err := file.SyscallConn()
	var result error = unix.EINTR
	for err == nil && result == unix.EINTR {
		err = conn.Control(func(fd uintptr) { result = unix.Fdatasync(int(fd)) })
	}
	if err == nil && result != nil {
		return &os.PathError{Op: "sync", Path: file.Name(), Err: result}
	}
	return err
}
