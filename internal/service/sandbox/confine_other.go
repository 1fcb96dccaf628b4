//go:build !linux

package sandbox

import (
	"os/exec"
	"syscall"
)

// confinement can't tie a worker's life to its box's here. A worker ends when it finds its pipe closed.
func confinement() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func startUnprivileged(worker *exec.Cmd) error { return worker.Start() }
