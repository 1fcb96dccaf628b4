package sandbox

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/service/guest"
	"harborline.example/tidewater/internal/service/servicetest"
)

func TestWhoTakesABusyWorkersPlace(t *testing.T) {
	type workers map[string]int // by owner/program. All have calls waiting.
	for what, c := range map[string]struct {
		have      workers
		waited    time.Duration
		successor string // to a worker of kiosk/a
	}{
		"nobody, while there is room":           {have: workers{"kiosk/a": 6, "menus/a": 0}},
		"a bucket that has none":                {have: workers{"kiosk/a": 4, "kiosk/b": 4, "menus/a": 0}, successor: "menus/a"},
		"a bucket with fewer, by all its own":   {have: workers{"kiosk/a": 2, "kiosk/b": 2, "kiosk/c": 2, "menus/a": 2}, successor: "menus/a"},
		"nobody, for a bucket with its share":   {have: workers{"kiosk/a": 4, "menus/a": 2, "menus/b": 2}},
		"the same bucket's poorer program":      {have: workers{"kiosk/a": 3, "kiosk/b": 1, "menus/a": 4}, successor: "kiosk/b"},
		"nobody, if they would only swap":       {have: workers{"kiosk/a": 1, "maps/a": 7, "menus/a": 0}},
		"one that has waited with none, anyway": {have: workers{"kiosk/a": 1, "maps/a": 7, "menus/a": 0}, waited: turnAfter, successor: "menus/a"},
	} {
		now := time.Now()
		s := &Sandbox{maxWorkers: 8, programs: map[*Program]bool{}}
		named := map[string]*Program{}
		for name, count := range c.have {
			owner, _, _ := strings.Cut(name, "/")
			named[name] = &Program{sandbox: s, owner: owner, workers: count, waiting: []waiter{{since: now.Add(-c.waited)}}}
			s.programs[named[name]] = true
		}
		if got := s.successorLocked(named["kiosk/a"], now); got != named[c.successor] {
			t.Errorf("%s: got %+v", what, got)
		}
	}
}

func TestProgramsWithAStandingQueueLeaveAnotherItsTurn(t *testing.T) {
	t.Parallel()
	module := servicetest.Probe(t)
	s := newSandbox(t)
	s.maxWorkers = 2
	compile := func(owner string) *Program {
		p, err := s.Compile(t.Context(), owner, func(context.Context) ([]byte, error) { return module, nil })
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(p.Close)
		return p
	}
	quiet := compile("menus")
	stopLastWorker(t, quiet)

	rush, end := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	defer callers.Wait()
	defer end()
	for range s.maxWorkers {
		busy := compile("kiosk")
		answered := make(chan struct{})
		noteAnswer := sync.OnceFunc(func() { close(answered) })
		for range 8 {
			callers.Go(func() {
				for rush.Err() == nil {
					_, _ = busy.Run(rush, guest.Run{Env: []byte("PATH_INFO=/sleep\x00QUERY_STRING=20\x00")}, nil)
					noteAnswer()
				}
			})
		}
		<-answered
	}
	expectAnswer(t, quiet)
}

func TestOneOwnersSlowModulesLeaveAnotherTheCompilers(t *testing.T) {
	t.Parallel()
	module := servicetest.Probe(t)
	s := newSandbox(t)
	slow, end := context.WithCancel(t.Context())
	var loads sync.WaitGroup
	defer loads.Wait()
	defer end()
	const modules = 8
	fetching := make(chan struct{}, modules)
	for range modules {
		loads.Go(func() {
			_, _ = s.Compile(slow, "kiosk", func(ctx context.Context) ([]byte, error) {
				fetching <- struct{}{}
				<-ctx.Done()
				return nil, ctx.Err()
			})
		})
	}
	for range maxCompiles {
		<-fetching
	}
	patient, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	p, err := s.Compile(patient, "menus", func(context.Context) ([]byte, error) { return module, nil })
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	expectAnswer(t, p)
	if len(fetching) > 0 {
		t.Errorf("%d more of one owner's modules were fetched at once", len(fetching))
	}
}
