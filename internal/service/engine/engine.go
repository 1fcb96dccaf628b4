// Package engine is a worker process's whole life: it loads one WebAssembly module and runs
// it, one call at a time. It is the only package that knows which engine is used.
//
// Nothing here keeps time. Compiled guest code can't be interrupted from inside the
// process that runs it, so the box ends a runaway by killing its worker.
package engine

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"strings"
	"syscall"
	"time"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/experimental"
	"github.com/tetratelabs/wazero/experimental/sysfs"
	"github.com/tetratelabs/wazero/imports/wasi_snapshot_preview1"
	"github.com/tetratelabs/wazero/sys"

	"harborline.example/tidewater/internal/service/guest"
)

const (
	pageBytes = 64 << 10
	// compileThreads shortens a cold start on a large box. More gained little.
	compileThreads = 4
	// moduleFile is where the first worker leaves the module, beside its machine code.
	moduleFile = "module"
)

var errNotCommand = errors.New("it is not a WASI preview 1 command that can run here")

type worker struct {
	orders  guest.Receiver
	reports guest.Sender
	runtime wazero.Runtime
	module  wazero.CompiledModule
	memory  memory
	// env is that of the Run in hand.
	env []byte
}

// ServeStandardStreams is Serve on the process's standard input and output, which are pipes to the box.
func ServeStandardStreams() error {
	var pipes [2]io.ReadWriter
	for fd := range pipes {
		if err := syscall.SetNonblock(fd, true); err != nil {
			return fmt.Errorf("prepare the pipes to the box: %w", err)
		}
		pipes[fd] = guest.Cheapen(os.NewFile(uintptr(fd), "pipe"))
	}
	return Serve(pipes[0], pipes[1])
}

// Serve carries out the orders on in, and reports on out, until in ends.
func Serve(in io.Reader, out io.Writer) error {
	w := &worker{orders: guest.NewReceiver(in, guest.MaxBoxMessageBytes), reports: guest.Sender{To: out}}
	for {
		var order guest.BoxMessage
		err := w.orders.Receive(&order)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return fmt.Errorf("read an order from the box: %w", err)
		}
		var done guest.Done
		switch {
		case order.Load != nil && w.module == nil:
			var module []byte
			module, err = moduleFor(*order.Load)
			if err == nil {
				err = w.load(*order.Load, module)
				done.Checksum = crc32.ChecksumIEEE(module)
			}
			done.CPU = processorTime()
		case order.Run != nil && w.module != nil:
			done, err = w.run(order.Run)
		default:
			return errors.New("an order came out of turn")
		}
		if err != nil {
			failure := err.Error()
			failure = strings.ToValidUTF8(failure[:min(len(failure), guest.MaxFailureBytes)], "?")
			done = guest.Done{Failure: failure, NotCommand: errors.Is(err, errNotCommand)}
		}
		if err := w.reports.Send(guest.Report{Done: &done}); err != nil {
			return err
		}
		// Tidy up after reporting, when nobody is waiting.
		if order.Load != nil {
			debug.FreeOSMemory()
			runtime.GOMAXPROCS(1)
		}
		w.memory.wipe()
	}
}

// moduleFor gives the module as the engine should see it, and keeps that on disk for later workers.
func moduleFor(load guest.Load) ([]byte, error) {
	path := filepath.Join(load.Dir, moduleFile)
	if load.Module == nil {
		module, err := os.ReadFile(path)
		if err == nil && crc32.ChecksumIEEE(module) != load.Checksum {
			return nil, errors.New("the module on disk is damaged")
		}
		return module, err
	}
	module := mergeSegments(load.Module)
	_ = os.WriteFile(path, module, 0o600) // without it, the next worker compiles afresh
	return module, nil
}

// compile makes the module's machine code, or finds it on disk. The engine reports its cache's troubles as it does a module's
// faults, so only a failure without the cache is the module's.
func (w *worker) compile(load guest.Load, binary []byte) (module wazero.CompiledModule, err error) {
	cache, err := wazero.NewCompilationCacheWithDir(load.Dir)
	if err == nil {
		module, err = w.compileWith(wazero.NewRuntimeConfig().WithCompilationCache(cache), binary)
	}
	if err == nil || load.Module == nil { // only the first worker has a compiler's place
		return module, err
	}
	_ = os.Remove(filepath.Join(load.Dir, moduleFile)) // so that the next worker waits for such a place too
	if cache != nil {
		_ = cache.Close(context.Background()) // which only frees memory
	}
	debug.FreeOSMemory()
	module, err = w.compileWith(wazero.NewRuntimeConfig(), binary)
	if _, ofMachine := errors.AsType[syscall.Errno](err); err == nil || ofMachine {
		return module, err
	}
	return nil, fmt.Errorf("%w: %w", errNotCommand, err)
}

func (w *worker) compileWith(config wazero.RuntimeConfig, binary []byte) (wazero.CompiledModule, error) {
	ctx := experimental.WithCompilationWorkers(context.Background(), min(compileThreads, runtime.GOMAXPROCS(0)))
	w.runtime = wazero.NewRuntimeWithConfig(ctx, config.WithMemoryLimitPages(guest.MaxMemoryBytes/pageBytes))
	if err := w.provideWASI(ctx); err != nil {
		return nil, err
	}
	return w.runtime.CompileModule(ctx, binary)
}

func (w *worker) load(load guest.Load, binary []byte) error {
	module, err := w.compile(load, binary)
	if err != nil {
		return err
	}
	start := module.ExportedFunctions()["_start"]
	if start == nil || len(start.ParamTypes())+len(start.ResultTypes()) > 0 {
		return fmt.Errorf("%w: it must export a function _start, without parameters or results", errNotCommand)
	}
	provided := w.runtime.Module(wasi_snapshot_preview1.ModuleName).ExportedFunctionDefinitions()
	for _, f := range module.ImportedFunctions() {
		if from, name, _ := f.Import(); from != wasi_snapshot_preview1.ModuleName || provided[name] == nil {
			return fmt.Errorf("%w: it imports %s from %s", errNotCommand, name, from)
		}
	}
	w.module = module
	return nil
}

func (w *worker) run(run *guest.Run) (done guest.Done, _ error) {
	date := newClock(run.ClockError)
	mounts, written := w.mounts(run, date)
	out := &output{reports: w.reports}
	config := wazero.NewModuleConfig().WithName("").WithArgs("service").
		WithStdin(bytes.NewReader(run.Stdin)).WithStdout(writerFunc(out.stdout)).WithStderr(writerFunc(out.stderr)).
		WithWalltime(date.walltime, sys.ClockResolution(time.Microsecond)).WithSysNanotime().WithSysNanosleep().WithRandSource(rand.Reader).
		WithFSConfig(mounts)
	w.env = run.Env
	ctx := experimental.WithMemoryAllocator(context.Background(), &w.memory)
	instance, err := w.runtime.InstantiateModule(ctx, w.module, config)
	if instance != nil {
		err = errors.Join(err, instance.Close(ctx))
	}
	switch {
	case err == nil:
		done.Stdout = out.answer
		if written != nil {
			written.report(&done)
		}
		return done, nil
	case out.total > guest.MaxOutputBytes:
		return done, errOutputLimit
	default:
		return done, err
	}
}

// mounts is what a guest sees of the box. written is nil if it has no powers.
func (w *worker) mounts(run *guest.Run, date clock) (_ wazero.FSConfig, written *drafts) {
	config := wazero.NewFSConfig().(sysfs.FSConfig)
	if !run.HasPowers {
		return config.WithSysFSMount(&objects{ask: w.ask}, "/objects"), nil
	}
	written = newDrafts(run.Writable, date, w.ask)
	return config.WithSysFSMount(written, "/objects").(sysfs.FSConfig).WithSysFSMount(newRoot(written), "/"), written
}

func (w *worker) ask(question guest.FileQuestion) guest.FileAnswer {
	var order guest.BoxMessage
	if w.reports.Send(guest.Report{Ask: &question}) != nil || w.orders.Receive(&order) != nil || order.File == nil {
		return guest.FileAnswer{Failed: true}
	}
	return *order.File
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) != nil {
		return 0
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
