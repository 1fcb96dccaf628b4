// Package slowdown makes another process's processor or disk slow, from outside it.
package slowdown

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"

	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// period is how often a process that is short of CPU gets to run, as under a cgroup's quota.
	period = 100 * time.Millisecond
	// diskCalls are those by which a server reads a file, or waits for it to be written.
	diskCalls = "pread64,preadv,preadv2,sendfile,fsync,fdatasync"
	// attachPoll is how often strace is checked for having taken hold.
	attachPoll = 5 * time.Millisecond
)

// An End ends a slowdown, and returns when the process runs freely. Call it once.
type End func() error

// CPU lets a process run for only a percentage of the time.
func CPU(percent float64, pause, resume func() error) End {
	running := time.Duration(float64(period) * percent / 100)
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error, 1)
	go func() {
		var err error
		for err == nil && ctx.Err() == nil {
			err = pause()
			sleep.For(ctx, period-running)
			err = errors.Join(err, resume())
			sleep.For(ctx, running)
		}
		ended <- err
	}()
	return func() error {
		cancel()
		return <-ended
	}
}

// Disk delays each read of a file, and each sync, by some processes and their children. It needs Linux, strace, and the right to trace them.
func Disk(delay time.Duration, pids ...int) (End, error) {
	argv := []string{"-f", "-qq", "-o", os.DevNull, "-e", "trace=" + diskCalls, "-e", fmt.Sprintf("inject=%s:delay_enter=%d", diskCalls, delay.Microseconds())}
	for _, pid := range pids {
		children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%d/children", pid, pid))
		for _, traced := range append(strings.Fields(string(children)), strconv.Itoa(pid)) {
			argv = append(argv, "-p", traced)
		}
	}
	var complaint bytes.Buffer
	tracer := exec.Command("strace", argv...)
	tracer.Stderr = &complaint
	if err := tracer.Start(); err != nil {
		return nil, fmt.Errorf("slow a disk: %w", err)
	}
	exited := make(chan error, 1)
	go func() { exited <- tracer.Wait() }()
	for !isTracing(tracer.Process.Pid, pids[len(pids)-1]) {
		select {
		case err := <-exited:
			return nil, fmt.Errorf("slow a disk: strace ended (%v): %s", err, bytes.TrimSpace(complaint.Bytes()))
		case <-time.After(attachPoll):
		}
	}
	return func() error {
		_ = tracer.Process.Signal(syscall.SIGTERM) // it has gone already if the processes have
		<-exited
		return nil
	}, nil
}

func isTracing(tracer, pid int) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	return bytes.Contains(status, fmt.Appendf(nil, "TracerPid:\t%d\n", tracer))
}
