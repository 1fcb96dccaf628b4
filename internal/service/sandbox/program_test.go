package sandbox

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/service/guest"
	"harborline.example/tidewater/internal/service/servicetest"
)

func newSandbox(t *testing.T) *Sandbox {
	s := New(servicetest.Worker(t), t.TempDir())
	t.Cleanup(s.Stop)
	return s
}

func compileProbe(t *testing.T) *Program {
	module := servicetest.Probe(t)
	p, err := newSandbox(t).Compile(t.Context(), "app", func(context.Context) ([]byte, error) { return module, nil })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Close)
	return p
}

func expectAnswer(t *testing.T, p *Program) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	outcome, err := p.Run(ctx, guest.Run{Env: []byte("REQUEST_METHOD=GET\x00SERVER_PROTOCOL=HTTP/1.1\x00PATH_INFO=/state\x00")}, nil)
	if err != nil || !strings.Contains(string(outcome.Stdout), "call 1") {
		t.Errorf("the next call gave %q, %v", outcome.Stdout, err)
	}
}

func stopLastWorker(t *testing.T, p *Program) {
	t.Helper()
	p.idle[0].idleSince = time.Time{}
	p.Resize(true)
	if !p.HasWorker() {
		t.Fatal("the last worker was stopped though a call was expected")
	}
	p.Resize(false)
	if p.HasWorker() {
		t.Fatal("the last worker stayed though no call was expected")
	}
}

func TestAWorkerStartsFromDiskUnlessTheModuleThereHasRotted(t *testing.T) {
	t.Parallel()
	p := compileProbe(t)
	fetches := 0
	fetch := p.module
	p.module = func(ctx context.Context) ([]byte, error) {
		fetches++
		return fetch(ctx)
	}
	stopLastWorker(t, p)
	expectAnswer(t, p)
	if fetches != 0 {
		t.Error("it fetched a module that it had")
	}

	stopLastWorker(t, p)
	path := filepath.Join(p.dir, "module")
	module, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, bytes.ReplaceAll(module, []byte("call"), []byte("fall")), 0o600); err != nil {
		t.Fatal(err)
	}
	expectAnswer(t, p)
}

func TestAWorkerThatIsKilledWhileIdleCostsNoCall(t *testing.T) {
	t.Parallel()
	p := compileProbe(t)
	worker := p.idle[0].process.Process
	if err := worker.Kill(); err != nil {
		t.Fatal(err)
	}
	_, _ = worker.Wait() // it only has to be over
	expectAnswer(t, p)
}

func TestNoWorkerIsStillStartingOnceTheSandboxHasStopped(t *testing.T) {
	t.Parallel()
	p := compileProbe(t)
	stopLastWorker(t, p)
	if err := os.RemoveAll(p.dir); err != nil {
		t.Fatal(err)
	}
	fetching := make(chan struct{})
	p.module = func(ctx context.Context) ([]byte, error) {
		close(fetching)
		<-ctx.Done()
		return nil, ctx.Err()
	}
	p.Resize(true)
	<-fetching
	p.sandbox.Stop()
	if p.HasWorker() {
		t.Error("a worker is still starting")
	}
	if _, err := p.sandbox.Compile(t.Context(), "app", nil); err == nil {
		t.Error("another module was compiled")
	}
}

func TestNothingIsCompiledWhileItsVolumeIsAway(t *testing.T) {
	data := t.TempDir()
	s := New(servicetest.Worker(t), filepath.Join(data, "compiled"))
	defer s.Stop()
	if err := errors.Join(os.Rename(data, data+".away"), os.Mkdir(data, 0o700)); err != nil {
		t.Fatal(err)
	}
	_, err := s.Compile(t.Context(), "app", func(context.Context) ([]byte, error) { return nil, nil })
	if made, _ := os.ReadDir(data); err == nil || len(made) > 0 {
		t.Errorf("compiling gave %v, and made %v", err, made)
	}
}

func TestAProgramThatIsHeldRunsUntilItIsReleased(t *testing.T) {
	t.Parallel()
	p := compileProbe(t)
	release := p.Hold()
	p.Close()
	expectAnswer(t, p)
	release()
	if _, err := p.Run(t.Context(), guest.Run{}, nil); !errors.Is(err, ErrBusy) {
		t.Errorf("once released, it gave %v", err)
	}
}
