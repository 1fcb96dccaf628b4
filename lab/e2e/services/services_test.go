// Package services_test drives services on real boxes. measure_test.go has the measurements.
package services_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/service/servicetest"
	"harborline.example/tidewater/lab/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const (
	idleAfter = 10 * time.Second
	// drawnIn is promised for that idleAfter. firstCompile only has to allow for a busy machine.
	drawnIn      = 30 * time.Second
	firstCompile = 90 * time.Second
	board        = "-/run/transit/departures.wasm/harbor?after=08:00"
)

func example(t *testing.T, path string) []byte {
	content, err := os.ReadFile(filepath.Join("..", "..", "..", "examples", path))
	harness.Must(t, err)
	return content
}

// workers lists a process's children, which for a box are its workers.
func workers(pid int) (children []string) {
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
	for _, list := range lists {
		text, _ := os.ReadFile(list)
		children = append(children, strings.Fields(string(text))...)
	}
	return children
}

func runsOn(n *harness.Network, want ...string) func() error {
	return func() error {
		var got []string
		for _, b := range n.Where(func(b *harness.Box) bool { return len(workers(b.PID)) > 0 }) {
			got = append(got, b.Name)
		}
		if !slices.Equal(got, want) {
			return fmt.Errorf("there are workers on %v", got)
		}
		return nil
	}
}

func says(a harness.Answer, text string) error {
	if err := a.Has(http.StatusOK); err != nil || strings.Contains(string(a.Body), text) {
		return err
	}
	return fmt.Errorf("%s: %.300q lacks %q", a.Request, a.Body, text)
}

func TestTheDepartureBoardFollowsItsCallersAndThenDissolves(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 3, 1, "--idle-after", idleAfter.String())
	near := n.Box("s0-0")
	far := n.Box("s2-0")
	near.Publish("transit/script.wasm", []byte("#!/bin/sh"))
	harness.Must(t, near.Get("-/run/transit/script.wasm").Refuses(http.StatusNotFound))
	near.Publish("transit/timetable.csv", example(t, "departures/timetable.csv"))
	service := near.Publish("transit/departures.wasm", servicetest.Module(t, "harborline.example/tidewater/examples/departures"))
	harness.Must(t, runsOn(n)())
	harness.Within(t, firstCompile, "it answers", func() error { return says(near.Get(board), `{"time":"08:05","destination":"Airport"`) })

	harness.Within(t, drawnIn, "it runs where it is called", func() error {
		a := far.Get(board)
		harness.Must(t, says(a, "08:05"))
		if source := a.Header.Get("Tidewater-Source"); source != "box" || a.Version() != service.Version {
			return fmt.Errorf("version %d ran at %q", a.Version(), source)
		}
		return nil
	})
	near.Publish("transit/timetable.csv", []byte("harbor,09:09,Lighthouse,1\n"))
	harness.Within(t, harness.VisibleIn, "it reads the new timetable", func() error { return says(far.Get(board), "Lighthouse") })
	near.Publish("transit/departures.wasm", example(t, "greeter/greeter.wasm"))
	harness.Within(t, harness.VisibleIn, "the new version runs", func() error { return says(far.Get(board), "Hello, rider") })
	harness.Within(t, idleAfter, "it runs nowhere", runsOn(n))
}

func TestCallsOutliveTheirHost(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 3, 2)
	const hello = "-/run/app/hello.wasm"
	harness.AwaitVisible(t, n.Boxes, n.Boxes[0].Publish("app/hello.wasm", example(t, "greeter/greeter.wasm")), time.Now())
	call := func(box string) {
		t.Helper()
		harness.Must(t, says(n.Box(box).Get(hello), "Hello"))
	}
	call("s0-0")
	call("s1-0")
	n.Box("s0-0").Pause()
	call("s1-0")
	n.Box("s0-0").Resume()
	call("s2-0")
	for _, host := range n.Where(func(b *harness.Box) bool { return len(workers(b.PID)) > 0 && b.Name != "s2-0" }) {
		host.Kill()
	}
	call("s2-0")
}

func TestRunawaysAreContainedAndDieWithTheirBox(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 3, 1)
	box := n.Boxes[0]
	page := box.Publish("app/page", harness.Noise("page", 4000))
	box.Publish("app/probe.wasm", servicetest.Probe(t))
	box.Publish("app/recursion.wasm", []byte(servicetest.Recursion))
	harness.Within(t, firstCompile, "it answers", func() error { return box.Get("-/run/app/probe.wasm").Has(http.StatusOK) })

	var runaways sync.WaitGroup
	for _, path := range []string{"probe.wasm/loop", "probe.wasm/hog", "probe.wasm/flood", "recursion.wasm"} {
		runaways.Go(func() {
			began := time.Now()
			a := box.Get("-/run/app/" + path)
			if a.Refuses(http.StatusBadGateway) != nil && a.Refuses(http.StatusGatewayTimeout) != nil || time.Since(began) > 10*time.Second {
				t.Errorf("%s gave %d after %v: %.200s", path, a.Status, time.Since(began), a.Body)
			}
		})
	}
	for range 20 {
		time.Sleep(100 * time.Millisecond)
		harness.Must(t, box.Get(page.Name).Is(page))
	}
	runaways.Wait()
	harness.Within(t, harness.VisibleIn, "the publisher reads standard error at another box", func() error {
		return says(n.Boxes[2].Get("-/stderr/app/probe.wasm", "Authorization", "Bearer "+n.Token), "longer than the limit")
	})

	go box.Get("-/run/app/recursion.wasm")
	time.Sleep(time.Second)
	orphans := workers(box.PID)
	box.Kill()
	harness.Within(t, harness.VisibleIn, "its workers are gone", func() error {
		for _, pid := range orphans {
			if command, _ := os.ReadFile("/proc/" + pid + "/cmdline"); len(command) > 0 {
				return fmt.Errorf("process %s is still there", pid)
			}
		}
		return nil
	})
}
