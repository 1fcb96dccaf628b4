package sandbox

import (
	"context"
	"runtime"
	"syscall"
	"testing"
	"time"

	"harborline.example/tidewater/internal/service/guest"
	"harborline.example/tidewater/internal/service/servicetest"
)

func TestWorkersMayUseAQuarterOfTheCoresAtTheBoxsPriority(t *testing.T) {
	for perSecond, wantSeconds := range map[time.Duration]int{500 * time.Millisecond: 100, 2 * time.Second: 1} {
		a := allowance{cores: 2}
		seconds := 0
		for now := time.Now(); seconds < 100 && a.spend(perSecond, now); now = now.Add(time.Second) {
			seconds++
		}
		if seconds != wantSeconds {
			t.Errorf("%v of CPU a second was allowed for %d s, want %d", perSecond, seconds, wantSeconds)
		}
	}
}

func TestAWorkerThatSpinsIsLoweredInTheMiddleOfItsOrder(t *testing.T) {
	w, err := startWorker([]string{"/bin/sh", "-c", "while :; do :; done"}, &allowance{cores: 1, earnedBy: time.Now().Add(time.Hour)})
	if err != nil {
		t.Fatal(err)
	}
	defer w.stop()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	go w.exchange(ctx, guest.BoxMessage{}, maxRunResidentBytes, nil)
	for ; ctx.Err() == nil; time.Sleep(watchEvery) {
		priority, err := syscall.Getpriority(syscall.PRIO_PROCESS, w.process.Process.Pid)
		if err == nil && 20-priority >= niceness {
			return
		}
	}
	t.Error("it kept the box's priority")
}

func TestACompilerKeepsTheBoxsPriorityWhileTheAllowanceLasts(t *testing.T) {
	s := newSandbox(t)
	s.allowance.cores = 1000
	module := servicetest.Probe(t)
	p, err := s.Compile(t.Context(), "app", func(context.Context) ([]byte, error) { return module, nil })
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	if p.idle[0].isLowered.Load() {
		t.Error("it was lowered")
	}
}

func TestWorkersKeepToTheCoresOfABoxThatIsHeldToFew(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	s := New(nil, t.TempDir())
	defer s.Stop()
	w, err := startWorker([]string{"/bin/sh", "-c", `test "$GOMAXPROCS" = 1`}, &s.allowance)
	if err != nil {
		t.Fatal(err)
	}
	if err := w.process.Wait(); err != nil || s.allowance.cores != 1 {
		t.Errorf("services may use a share of %d cores, and a worker that looked for its one thread gave %v", s.allowance.cores, err)
	}
}
