package launch

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	// TrialTime is how long a new program has to be well, and then to send each pulse. It allows for a large catalogue on a slow disk.
	TrialTime = 2 * time.Minute
	// ProbationTime is how long after that its crash or hang still takes the box back. A trial is over in seconds, before most chores have run once.
	ProbationTime = 10 * time.Minute
	// stopTime is how long a child has to end after SIGTERM. It is within the 40 s that systemd gives.
	stopTime = 35 * time.Second
	// TakeBackTime is the longest from a program's hang until the one before is well in its place.
	TakeBackTime = TrialTime + stopTime + TrialTime
	// A program that was launched finds its own Digest in programVariable. installedVariable has the path of the
	// installed program, if that has been replaced in its process, and is not waiting as its parent.
	programVariable   = "TIDEWATER_PROGRAM"
	installedVariable = "TIDEWATER_INSTALLED"
)

// Config is how a box is launched.
type Config struct {
	// Dir is where the programs are kept, and Key is as --upgrade-key has it.
	Dir, Key  string
	TrialTime time.Duration
	Log       *slog.Logger
}

// Run has the right program run the box until ctx ends. If that is this one, it calls serve.
// It may replace the process.
func Run(ctx context.Context, cfg Config, serve func(context.Context, *Running) error) error {
	key, err := parseKey(cfg.Key)
	if err != nil {
		return err
	}
	l := launcher{Config: cfg, store: store{dir: cfg.Dir, key: key}}
	program := os.Getenv(programVariable)
	installed := os.Getenv(installedVariable)
	if program == "" {
		l.installed, err = os.Executable()
		if err != nil {
			return fmt.Errorf("find the installed program: %w", err)
		}
		installed = l.installed
		isOwnTurn, err := l.launch(ctx)
		if !isOwnTurn {
			return err
		}
	}
	serving, stop := context.WithCancel(ctx)
	defer stop()
	running := &Running{store: l.store, program: program, stop: stop}
	if installed == "" {
		running.pulse = inheritPulse()
	}
	running.state, _ = l.store.load()                                // the installed program has said what is wrong with it
	if running.state.Trial != "" && running.state.Trial != program { // that has failed, on a disk that could not record it
		running.state = state{Installed: running.state.Installed, Order: running.state.Order, Failure: "its disk could not record the trial"}
	}
	err = serve(serving, running)
	if ctx.Err() != nil || !running.isSwitching() {
		return err
	}
	if installed == "" {
		return nil // its parent begins the trial
	}
	return syscall.Exec(installed, os.Args, environment())
}

// environment is this process's, with only these of the launcher's variables.
func environment(own ...string) []string {
	isOwn := func(v string) bool {
		return strings.HasPrefix(v, programVariable+"=") || strings.HasPrefix(v, installedVariable+"=")
	}
	return append(slices.DeleteFunc(os.Environ(), isOwn), own...)
}

// A launcher is the installed program.
type launcher struct {
	Config
	store     store
	installed string
}

// launch runs the programs that the state names, and reports whether the installed one is to run the box.
func (l launcher) launch(ctx context.Context) (isOwnTurn bool, _ error) {
	st := l.adopt()
	for st.Trial != "" || st.IsOnProbation {
		tried := st
		if st.IsOnProbation { // the box has been restarted since the trial, and its probation begins again
			tried = state{Installed: st.Installed, Current: st.Former, Trial: st.Current, Order: st.Order}
		}
		failure := "the box was stopped during the trial"
		if !st.HasBegun {
			var ended error
			failure, ended = l.try(ctx, st)
			st = l.adopt()
			hasPassed := st.Current == tried.Trial
			switch {
			case ctx.Err() != nil:
				return false, ended
			case !hasPassed:
			case st.Trial != "" && !st.HasBegun: // it has since asked for the next trial
				continue
			case st.IsOnProbation && ended != nil:
				failure = "it ended soon after its trial: " + ended.Error()
			default:
				return false, ended
			}
		}
		l.Log.Warn("the new program has failed, so the box goes back", "why", failure)
		st = state{Installed: tried.Installed, Current: tried.Current, Order: tried.Order, Failure: failure}
		if tried.WasOnProbation {
			st.IsOnProbation = true
			st.Former = tried.Former
		}
		if err := l.store.save(st); err != nil {
			l.Log.Warn("can't record that", "err", err)
		}
	}
	if st.Current == "" {
		return true, nil
	}
	path, err := l.store.runnable(st.Current)
	if err == nil {
		err = syscall.Exec(path, os.Args, environment(programVariable+"="+st.Current, installedVariable+"="+l.installed))
	}
	l.Log.Warn("can't run the program of the last upgrade, so the installed one runs", "err", err)
	return true, nil
}

// adopt gives the state, unless it was written under another installed program. An operator who installs a package means that to run.
func (l launcher) adopt() state {
	st, err := l.store.load()
	if err != nil {
		l.Log.Warn("the installed program runs", "err", err)
	}
	if st.Current == "" && st.Trial == "" {
		return st
	}
	program, err := os.ReadFile(l.installed)
	if err != nil {
		return st
	}
	digest := Digest(program)
	if cmp.Or(st.Installed, digest) == digest {
		st.Installed = digest
		return st
	}
	l.Log.Info("another program has been installed, and takes the place of the last upgrade's")
	if err := l.store.save(state{}); err != nil {
		l.Log.Warn("can't record that", "err", err)
	}
	return state{}
}

// try runs the Trial, or the program on probation, until it ends, which is only at its next stop if it passes. failure is for if it has not.
func (l launcher) try(ctx context.Context, st state) (failure string, ended error) {
	program := cmp.Or(st.Trial, st.Current)
	path, err := l.store.runnable(program)
	if err == nil && st.Trial != "" {
		st.HasBegun = true
		err = l.store.save(st)
	}
	if err != nil {
		return "it could not be started: " + err.Error(), err
	}
	pulses, childsEnd, err := os.Pipe()
	if err != nil {
		return "it could not be started: " + err.Error(), err
	}
	defer pulses.Close()
	defer childsEnd.Close()
	// The child is killed when the thread that started it ends.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	child := exec.CommandContext(ctx, path)
	child.Args = os.Args
	child.Env = environment(programVariable + "=" + program)
	child.Stdout = os.Stdout
	child.Stderr = os.Stderr
	child.ExtraFiles = []*os.File{childsEnd}
	child.SysProcAttr = endsWithParent()
	child.Cancel = func() error { return child.Process.Signal(syscall.SIGTERM) }
	child.WaitDelay = stopTime
	late := fmt.Errorf("it was not ready within %v", l.TrialTime)
	hung := fmt.Errorf("it hung for %v", l.TrialTime)
	go func() {
		if !awaitSilence(ctx, pulses, l.TrialTime) {
			return
		}
		now, _ := l.store.load()
		if now.HasBegun {
			stop(late)
		} else if now.IsOnProbation {
			stop(hung)
		}
	}()
	debug.FreeOSMemory() // of the programs that were read, since this process may now wait for months
	ended = child.Run()
	switch cause := context.Cause(ctx); {
	case cause == late || cause == hung:
		return cause.Error(), cause
	case child.ProcessState == nil:
		return "it could not be started: " + ended.Error(), ended
	case child.ProcessState.Success():
		ended = nil // and not the context's error
	}
	return "it ended before it was ready, with " + child.ProcessState.String(), ended
}

// Running is what a box knows of its own program, and how it changes that. It is safe for concurrent use.
type Running struct {
	store   store
	program string
	stop    func()
	pulse   io.Writer // nil unless the installed program is this one's parent

	// A change of state holds both locks, but only saving while it waits for the disk, since the box's Health takes mu.
	saving, mu sync.Mutex
	state      state
}

// Program is its Digest, or empty for the installed one. isOnTrial is set until Pass.
func (r *Running) Program() (digest string, isOnTrial bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.program, r.program != "" && r.state.HasBegun
}

// Failure says why the box went back, if it did so in an upgrade.
func (r *Running) Failure() (order, why string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.state.Failure == "" {
		return "", ""
	}
	return r.state.Order, r.state.Failure
}

// MayGoBack reports whether this program is on trial or on probation. A nil Running is on neither.
func (r *Running) MayGoBack() bool {
	if r == nil {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.program != "" && (r.state.HasBegun || r.state.IsOnProbation)
}

// Pass ends this program's trial, if it is on one, and begins its probation.
func (r *Running) Pass() error {
	return r.change(func(st state) state {
		if !st.HasBegun {
			return st
		}
		proven := st.Current
		if st.WasOnProbation {
			proven = st.Former
		}
		return state{Installed: st.Installed, Current: r.program, IsOnProbation: true, Former: proven, Order: st.Order}
	})
}

// Settle ends any trial or probation. The box does not go back after that.
func (r *Running) Settle() error {
	if !r.MayGoBack() {
		return nil
	}
	return r.change(func(st state) state {
		if !st.HasBegun && !st.IsOnProbation { // a Switch has come first
			return st
		}
		return state{Installed: st.Installed, Current: r.program}
	})
}

// Keep saves a program for Switch. It refuses one with ErrUnsigned.
func (r *Running) Keep(program, signature []byte) error { return r.store.add(program, signature) }

// Switch stops the box in good order, and has it start again with a program that was kept, on trial.
func (r *Running) Switch(order, digest string) error {
	err := r.change(func(st state) state {
		return state{Installed: st.Installed, Current: r.program, Trial: digest, Order: order, WasOnProbation: st.IsOnProbation, Former: st.Former}
	})
	if err == nil {
		r.stop()
	}
	return err
}

func (r *Running) change(next func(state) state) error {
	r.saving.Lock()
	defer r.saving.Unlock()
	st := next(r.state)
	if err := r.store.save(st); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.state = st
	return nil
}

func (r *Running) isSwitching() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.state.Trial != "" && !r.state.HasBegun
}
