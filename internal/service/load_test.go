package service

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/service/servicetest"
	"harborline.example/tidewater/internal/sys/knownbug"
	"harborline.example/tidewater/internal/transport/peer/peertest"
)

// A library is a reader that has the same module under each of its names.
type library struct {
	module []byte
	// If slow is set, a fetch of a whole module lasts until it is given up.
	slow              bool
	fetched, fetching atomic.Int64
}

func nameInLibrary(n int) object.Name { return object.Name(fmt.Sprintf("site/%d.wasm", n)) }

func (l *library) Open(ctx context.Context, q api.Query) (api.Answer, error) {
	record := object.Record{Name: q.Name, Size: int64(len(l.module))}
	if _, err := fmt.Sscanf(string(q.Name), "site/%d.wasm", &record.Version); err != nil {
		return api.Answer{}, err
	}
	if q.Span != nil {
		return api.Answer{Record: record, First: l.module[:q.Span(record).Length]}, nil
	}
	l.fetched.Add(1)
	l.fetching.Add(1)
	defer l.fetching.Add(-1)
	if l.slow {
		<-ctx.Done()
	}
	return api.Answer{Record: record, First: l.module}, ctx.Err()
}

func greeterWith(t *testing.T, old, new string) []byte {
	module, err := os.ReadFile("../../examples/greeter/greeter.wasm")
	if err != nil {
		t.Fatal(err)
	}
	return bytes.Replace(module, []byte(old), []byte(new), 1)
}

func loneBox(t *testing.T, modules api.Reader, worker []string) *Services {
	world := peertest.New(1)
	s := New(Config{
		Net: world.Add(roster.Member{Box: "north-0", Site: "north"}), Reader: modules, Catalog: rosterOnly{},
		Worker: worker, Dir: t.TempDir(), IdleAfter: time.Hour, Decided: func(placement.Decision) {}, Log: slog.New(slog.DiscardHandler),
	})
	t.Cleanup(world.Close)
	t.Cleanup(s.stopAll)
	return s
}

// knock calls a service, and hangs up after a while.
func knock(s *Services, name object.Name, patience time.Duration) result {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	return s.run(ctx, s.Net.Self(), call{Name: name, Start: true})
}

func TestCallsThatHangUpLeaveNoLoadsPilingUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		modules := &library{module: greeterWith(t, "", ""), slow: true}
		s := loneBox(t, modules, nil)
		for n := range 10 * maxHosted {
			knock(s, nameInLibrary(1+n), time.Millisecond)
		}
		synctest.Wait()
		if held := modules.fetching.Load(); held > 2 {
			t.Errorf("%d modules are being read into memory for two compilers", held)
		}
		if loads, _ := os.ReadDir(s.Dir); len(loads) > maxHosted {
			t.Errorf("%d loads go on for %d services", len(loads), maxHosted)
		}
	})
}

func TestAModuleThatIsNoServiceIsCompiledOnceAtMost(t *testing.T) {
	t.Parallel()
	worker := servicetest.Worker(t)
	for what, c := range map[string]struct {
		module   []byte
		compiles int64
	}{
		"with no entry point":    {greeterWith(t, "_start", "_other"), 0},
		"with an unknown import": {greeterWith(t, "fd_read", "fd_reed"), 1},
	} {
		modules := &library{module: c.module}
		s := loneBox(t, modules, worker)
		for range 3 {
			if r := knock(s, nameInLibrary(1), loadTimeout); r.Reason != object.NotFound {
				t.Fatalf("a module %s gave %+v", what, r)
			}
			s.tick(time.Now()) // which dissolves the copy
		}
		if got := modules.fetched.Load(); got != c.compiles {
			t.Errorf("a module %s was compiled %d times, want %d", what, got, c.compiles)
		}
	}
}

// A release is a reader whose names all have one version number, as those of a deploy do.
type release []*library

func (r release) Open(ctx context.Context, q api.Query) (api.Answer, error) {
	var file int
	if _, err := fmt.Sscanf(string(q.Name), "site/%d.wasm", &file); err != nil {
		return api.Answer{}, err
	}
	answer, err := r[file-1].Open(ctx, q)
	answer.Record.Stored = answer.Record.Version
	answer.Record.Version = object.Version(len(r) + 1)
	return answer, err
}

func TestAFileThatIsNoServiceSaysNothingOfTheOthersInItsRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		forBrowsers := &library{module: greeterWith(t, "_start", "_other")}
		service := &library{module: greeterWith(t, "", ""), slow: true}
		s := loneBox(t, release{forBrowsers, service}, nil)
		knock(s, nameInLibrary(1), time.Second)
		knock(s, nameInLibrary(2), time.Second)
		if forBrowsers.fetched.Load() != 0 || service.fetched.Load() != 1 {
			t.Errorf("the browsers' file was loaded %d times, and the service %d", forBrowsers.fetched.Load(), service.fetched.Load())
		}
	})
}

// A releases is a library with one name, whose newest version is a release's.
type releases struct {
	library
	newest object.Version
}

func (r *releases) Open(ctx context.Context, q api.Query) (api.Answer, error) {
	answer, err := r.library.Open(ctx, q)
	answer.Record.Version = r.newest
	answer.Record.Stored = r.newest
	answer.Record.Previous = r.newest - 1
	return answer, err
}

func (rosterOnly) At(object.Name, object.Version) (object.Record, bool) {
	return object.Record{}, false
}

func TestACallThatAReleasesRuleHasLedToWaitsForThatReleasesModule(t *testing.T) {
	name := nameInLibrary(1)
	s := loneBox(t, &releases{library: library{module: greeterWith(t, "", ""), slow: true}, newest: 2}, nil)
	old := &version{record: object.Record{Name: name, Version: 1}}
	for release, want := range map[object.Version]*version{0: old, 2: nil} {
		ctx, cancel := context.WithTimeout(t.Context(), 2*quickLoad)
		got, _, _ := s.versionFor(ctx, &hosted{name: name, alive: t.Context(), current: old}, call{Name: name, Release: release}, api.Query{Name: name})
		cancel()
		if got != want {
			t.Errorf("led by release %d, a call runs %v", release, got)
		}
	}
}

func TestACallIsAnsweredHoweverLongItsServiceTakesToCompile(t *testing.T) {
	s := loneBox(t, &library{module: greeterWith(t, "", ""), slow: true}, nil)
	var symptom error
	if r := knock(s, nameInLibrary(1), quickLoad); r.Reason == object.NotNow {
		symptom = fmt.Errorf("it got %q", r.Detail)
	}
	knownbug.Expect(t, "call-is-refused-while-its-service-compiles", symptom)
}
