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

	"harborline.example/tidewater/internal/service/guest"
)

const (
	pageBytes = 64 << 10
	// compileThreads shortens a cold start on a large box. More gained little.
	compileThreads = 4
)

var errNotCommand = errors.New("it is not a WASI preview 1 command that can run here")

type worker struct {
	orders  guest.Receiver
	reports guest.Sender
	runtime wazero.Runtime
	module  wazero.CompiledModule
	memory  memory
}

// Serve carries out the orders on in, and reports on out, until in ends.
func Serve(in io.Reader, out io.Writer) error {
	w := &worker{orders: guest.NewReceiver(in), reports: guest.Sender{To: out}}
	for {
		var order guest.Order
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
			done.Stdout, err = w.run(*order.Run)
		default:
			return errors.New("an order came out of turn")
		}
		if err != nil {
			done = guest.Done{Failure: err.Error(), NotCommand: errors.Is(err, errNotCommand)}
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
	path := filepath.Join(load.Dir, "module")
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

func (w *worker) load(load guest.Load, binary []byte) error {
	cache, err := wazero.NewCompilationCacheWithDir(load.Dir)
	if err != nil {
		return err
	}
	config := wazero.NewRuntimeConfig().WithCompilationCache(cache)
	ctx := experimental.WithCompilationWorkers(context.Background(), min(compileThreads, runtime.GOMAXPROCS(0)))
	w.runtime = wazero.NewRuntimeWithConfig(ctx, config.WithMemoryLimitPages(guest.MaxMemoryBytes/pageBytes))
	if _, err := wasi_snapshot_preview1.Instantiate(ctx, w.runtime); err != nil {
		return err
	}
	module, err := w.runtime.CompileModule(ctx, binary)
	if err != nil {
		return fmt.Errorf("%w: %w", errNotCommand, err)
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

func (w *worker) run(run guest.Run) ([]byte, error) {
	out := &output{reports: w.reports}
	config := wazero.NewModuleConfig().WithName("").WithArgs("service").
		WithStdin(bytes.NewReader(run.Stdin)).WithStdout(writerFunc(out.stdout)).WithStderr(writerFunc(out.stderr)).
		WithSysWalltime().WithSysNanotime().WithSysNanosleep().WithRandSource(rand.Reader).
		WithFSConfig(wazero.NewFSConfig().(sysfs.FSConfig).WithSysFSMount(&objects{ask: w.ask}, "/objects"))
	for _, variable := range run.Env {
		name, value, _ := strings.Cut(variable, "=")
		config = config.WithEnv(name, value)
	}
	ctx := experimental.WithMemoryAllocator(context.Background(), &w.memory)
	instance, err := w.runtime.InstantiateModule(ctx, w.module, config)
	if instance != nil {
		err = errors.Join(err, instance.Close(ctx))
	}
	switch {
	case err == nil:
		return out.answer, nil
	case out.total > guest.MaxOutputBytes:
		return nil, errOutputLimit
	default:
		return nil, err
	}
}

func (w *worker) ask(question guest.FileQuestion) guest.FileAnswer {
	var order guest.Order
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
