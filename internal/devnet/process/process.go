// Package process runs child processes that can be killed and paused, and that do not
// outlive their parent.
package process

import (
	"bytes"
	"errors"
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"
)

// A Process is a running or finished child, together with any children of its own.
type Process struct {
	pid    int
	log    string
	exited chan struct{}
	err    error // set before exited is closed
}

// Start runs argv, with env added to this process's environment, and appends its output to
// the file log. On Linux the kernel kills it, even while paused, if this process dies.
func Start(argv, env []string, log string) (*Process, error) {
	return Host(nil).Start(argv, env, log)
}

// StartManager is Start for a program whose workers would outlive a SIGKILL of their manager,
// as nginx's do. If this process dies it gets a SIGTERM, and takes them with it.
func StartManager(argv, env []string, log string) (*Process, error) {
	return Host(nil).StartManager(argv, env, log)
}

// A Host moves the calling thread, for good, to the namespaces that a child is to have. Nil leaves it in this process's.
type Host func() error

// Start is the function Start, on a host.
func (enter Host) Start(argv, env []string, log string) (*Process, error) {
	return enter.start(argv, env, log, syscall.SIGKILL)
}

// StartManager is the function StartManager, on a host.
func (enter Host) StartManager(argv, env []string, log string) (*Process, error) {
	return enter.start(argv, env, log, syscall.SIGTERM)
}

func (enter Host) start(argv, env []string, log string, orphaned syscall.Signal) (*Process, error) {
	output, err := os.OpenFile(log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer output.Close()
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Env = append(os.Environ(), env...)
	cmd.Stdout = output
	cmd.Stderr = output
	cmd.SysProcAttr = attributes(orphaned)

	p := &Process{log: log, exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// The kernel takes the thread that forked for the parent, so that thread must last.
		runtime.LockOSThread()
		if enter == nil {
			defer runtime.UnlockOSThread()
		} else if err := enter(); err != nil { // the thread stays locked, and so ends with this goroutine
			started <- err
			return
		}
		if err := cmd.Start(); err != nil {
			started <- err
			return
		}
		p.pid = cmd.Process.Pid
		started <- nil
		p.err = cmd.Wait()
		close(p.exited)
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return p, nil
}

// PID is the process's id.
func (p *Process) PID() int { return p.pid }

// Exited is closed when the process has ended.
func (p *Process) Exited() <-chan struct{} { return p.exited }

// Alive reports whether the process is running or paused.
func (p *Process) Alive() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// Err waits for the process to end, and says how it did.
func (p *Process) Err() error {
	<-p.exited
	return p.err
}

// Kill sends SIGKILL, and waits for the end.
func (p *Process) Kill() error {
	if err := p.signal(syscall.SIGKILL); err != nil {
		return err
	}
	<-p.exited
	return nil
}

// Pause sends SIGSTOP.
func (p *Process) Pause() error { return p.signal(syscall.SIGSTOP) }

// Resume sends SIGCONT.
func (p *Process) Resume() error { return p.signal(syscall.SIGCONT) }

// Stop asks the process to end, and kills it if it has not within grace.
func (p *Process) Stop(grace time.Duration) error {
	if p.signal(syscall.SIGTERM) == nil && p.Resume() == nil {
		select {
		case <-p.exited:
		case <-time.After(grace):
		}
	}
	return p.Kill()
}

// signal reaches the whole process group.
func (p *Process) signal(s syscall.Signal) error {
	if !p.Alive() {
		return nil
	}
	if err := syscall.Kill(-p.pid, s); !errors.Is(err, syscall.ESRCH) {
		return err
	}
	return nil
}

// LastWords gives the end of the log, for an error message.
func (p *Process) LastWords() string {
	const (
		tailBytes = 4096
		tailLines = 8
	)
	f, err := os.Open(p.log)
	if err != nil {
		return ""
	}
	defer f.Close()
	f.Seek(-tailBytes, io.SeekEnd) // a shorter log is read from its start
	tail, _ := io.ReadAll(f)
	lines := bytes.Split(bytes.TrimSpace(tail), []byte("\n"))
	return string(bytes.Join(lines[max(0, len(lines)-tailLines):], []byte("\n")))
}
