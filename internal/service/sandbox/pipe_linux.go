package sandbox

import (
	"io"
	"syscall"

	"golang.org/x/sys/unix"
)

// pipeBytes lets most calls and answers cross in one piece. Each further piece keeps the worker idle for a round of a busy
// box's scheduler. The pipes of mostWorkers come to a quarter of what Linux allows one user.
const pipeBytes = 256 << 10

// widen enlarges a pipe that package exec has made. If the kernel refuses, the pipe still works.
func widen(pipe io.Closer) {
	raw, err := pipe.(syscall.Conn).SyscallConn()
	if err == nil {
		_ = raw.Control(func(fd uintptr) { _, _ = unix.FcntlInt(fd, unix.F_SETPIPE_SZ, pipeBytes) })
	}
}
