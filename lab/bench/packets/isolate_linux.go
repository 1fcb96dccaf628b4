package packets

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

const isolatedMark = "TIDEWATER_LAB_ISOLATED"

// Isolated reports whether this process was started by Isolate, or by one that was. Only then can it Start a network.
func Isolated() bool { return os.Getenv(isolatedMark) != "" }

// Isolate runs this program again with args, in a user and a network namespace of its own, and returns its exit
// status. There it may build any network, and can reach no other. Only a new process can enter a user namespace.
func Isolate(ctx context.Context, args ...string) (status int, err error) {
	self, err := os.Executable()
	if err != nil {
		return 0, err
	}
	// Root gets another number inside, or every program that it starts would have privileges there.
	same := func(id int) []syscall.SysProcIDMap {
		return []syscall.SysProcIDMap{{ContainerID: cmp.Or(id, 1), HostID: id, Size: 1}}
	}
	cmd := exec.CommandContext(ctx, self, args...)
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.Env = append(os.Environ(), isolatedMark+"=1")
	cmd.Stdout = os.Stdout
	cmd.Stderr = os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  unix.CLONE_NEWUSER | unix.CLONE_NEWNET,
		UidMappings: same(os.Geteuid()), GidMappings: same(os.Getegid()),
		Credential:  &syscall.Credential{Uid: uint32(cmp.Or(os.Geteuid(), 1)), Gid: uint32(cmp.Or(os.Getegid(), 1)), NoSetGroups: true},
		AmbientCaps: []uintptr{unix.CAP_SYS_ADMIN, unix.CAP_NET_ADMIN, unix.CAP_NET_RAW},
		Pdeathsig:   syscall.SIGKILL,
	}
	runtime.LockOSThread() // the kernel takes the thread that forked for the parent
	defer runtime.UnlockOSThread()
	if err := cmd.Start(); err != nil {
		return 0, fmt.Errorf("packet links need user and network namespaces, which this machine refuses: %w", err)
	}
	err = cmd.Wait()
	if cmd.ProcessState == nil || !cmd.ProcessState.Exited() {
		return 0, err
	}
	return cmd.ProcessState.ExitCode(), nil
}
