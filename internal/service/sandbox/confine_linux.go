package sandbox

import (
	"fmt"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// confinement makes a worker die with its box, even in the middle of an endless loop.
func confinement() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// startUnprivileged starts a worker without the ambient capabilities that the box was given for its ports and addresses.
// Each thread has its own set, so this one's is lowered for the moment.
func startUnprivileged(worker *exec.Cmd) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for capability := range uintptr(unix.CAP_LAST_CAP + 1) {
		isSet, err := unix.PrctlRetInt(unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_IS_SET, capability, 0, 0)
		if err != nil || isSet == 0 { // it fails for one that the kernel doesn't have
			continue
		}
		if err := unix.Prctl(unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_LOWER, capability, 0, 0); err != nil {
			return fmt.Errorf("keep capability %d from a worker: %w", capability, err)
		}
		defer unix.Prctl(unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_RAISE, capability, 0, 0)
	}
	return worker.Start()
}
