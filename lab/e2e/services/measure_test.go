//go:build measure

// The figures in journal/services.md. They want a quiet machine:
//
//	go test -tags measure -run Measure -v ./lab/e2e/services

package services_test

import (
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/service/servicetest"
	"harborline.example/tidewater/lab/harness"
)

var cores = flag.String("cores", "0,1", "the two cores to which a measured box is confined")

var client = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256}}

// get reports whether the answer was a 200 with some text in it.
func get(url, text string) bool {
	_, ok := getFrom(url, text)
	return ok
}

// getFrom also gives the answer's Tidewater-Source.
func getFrom(url, text string) (source string, ok bool) {
	response, err := client.Get(url)
	if err != nil {
		return "", false
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return response.Header.Get("Tidewater-Source"), err == nil && response.StatusCode == http.StatusOK && strings.Contains(string(body), text)
}

// A shot is one request of an open loop. Its wait counts from when it was due.
type shot struct {
	due, wait time.Duration
	site, box int
	ok        bool
	// source is where a call ran.
	source string
}

// fire makes the shots, which must be in order, on time.
func fire(shots []shot, do func(*shot) bool) []shot {
	began := time.Now()
	var flying sync.WaitGroup
	for i := range shots {
		time.Sleep(shots[i].due - time.Since(began))
		flying.Go(func() {
			s := &shots[i]
			s.ok = do(s)
			s.wait = time.Since(began) - s.due
		})
	}
	flying.Wait()
	return shots
}

func steady(from, to time.Duration, perSecond int) (shots []shot) {
	for due := from; due < to; due += time.Second / time.Duration(perSecond) {
		shots = append(shots, shot{due: due})
	}
	return shots
}

// percentile is in ms, of the shots that keep picks. A failure waits for an hour.
func percentile(shots []shot, p int, keep func(shot) bool) float64 {
	var waits []time.Duration
	for _, s := range shots {
		if !s.ok {
			s.wait = time.Hour
		}
		if keep == nil || keep(s) {
			waits = append(waits, s.wait)
		}
	}
	slices.Sort(waits)
	return float64(waits[(len(waits)*p+99)/100-1].Microseconds()) / 1000
}

// confine keeps a box, and the workers that it will start, to some cores.
func confine(t *testing.T, box *harness.Box, cores string) {
	box.Stop()
	box.Argv = append([]string{"/usr/bin/taskset", "-c", cores}, box.Argv...)
	box.Start()
	box.AwaitReady()
	harness.Within(t, firstCompile, "it takes publishes", func() error { return box.Put("app/back", nil).Has(http.StatusCreated) })
}

func TestMeasureReadsBesideRunaways(t *testing.T) {
	n := harness.Start(t, 3, 1)
	box := n.Boxes[0]
	box.Publish("app/page", harness.Noise("page", 16_000))
	box.Publish("app/probe.wasm", servicetest.Probe(t))
	box.Publish("app/recursion.wasm", []byte(servicetest.Recursion))
	box.Publish("app/tables.wasm", []byte(servicetest.Tables))
	confine(t, box, *cores)
	harness.Within(t, firstCompile, "it answers", func() error { return box.Get("-/run/app/probe.wasm").Has(http.StatusOK) })
	for _, path := range []string{"", "probe.wasm/loop", "recursion.wasm", "probe.wasm/hog", "tables.wasm", "probe.wasm/flood", "probe.wasm/cat?/objects/../../etc/passwd", ""} {
		var done atomic.Bool
		var attackers sync.WaitGroup
		var mu sync.Mutex
		statuses := map[int]int{}
		var slowest time.Duration
		for range min(len(path), 1) * 16 {
			attackers.Go(func() {
				for !done.Load() {
					began := time.Now()
					a := box.Get("-/run/app/" + path)
					mu.Lock()
					statuses[a.Status]++
					slowest = max(slowest, time.Since(began))
					mu.Unlock()
				}
			})
		}
		reads := fire(steady(0, 6*time.Second, 500), func(*shot) bool { return get(box.URL+"/app/page", "") })
		done.Store(true)
		attackers.Wait()
		t.Logf("%-42q reads: p50 %.2f ms, p99 %.2f; calls: %v, the slowest %.1f s", path, percentile(reads, 50, nil), percentile(reads, 99, nil), statuses, slowest.Seconds())
	}
}

func residentMB(pid any) float64 {
	statm, _ := os.ReadFile(fmt.Sprintf("/proc/%v/statm", pid))
	var total, resident, shared float64
	fmt.Sscan(string(statm), &total, &resident, &shared)
	return (resident - shared) * float64(os.Getpagesize()) / 1e6
}

// processorTime is that of a box and its present workers.
func processorTime(pid int) (total time.Duration) {
	for _, process := range append(workers(pid), fmt.Sprint(pid)) {
		stat, _ := os.ReadFile("/proc/" + process + "/stat")
		if fields := strings.Fields(string(stat)); len(fields) > 14 {
			var user, system time.Duration
			fmt.Sscan(fields[13]+" "+fields[14], &user, &system)
			total += (user + system) * 10 * time.Millisecond
		}
	}
	return total
}

func TestMeasureTheExamples(t *testing.T) {
	n := harness.Start(t, 3, 1)
	box := n.Boxes[0]
	box.Publish("transit/timetable.csv", example(t, "departures/timetable.csv"))
	confine(t, box, *cores)
	t.Logf("with no service: %d workers, %.1f MB of the box's own", len(workers(box.PID)), residentMB(box.PID))
	for name, module := range map[string][]byte{
		"greeter": example(t, "greeter/greeter.wasm"), "departures": servicetest.Module(t, "harborline.example/tidewater/examples/departures"),
	} {
		began := time.Now()
		box.Publish("transit/"+name+".wasm", module)
		published := time.Since(began)
		url := box.URL + "/-/run/transit/" + name + ".wasm/harbor?after=08:00"
		before := workers(box.PID)
		call := func(*shot) bool { return get(url, "r") }
		cold := fire([]shot{{}}, call)
		warm := fire(steady(time.Second, 6*time.Second, 40), call)
		worker := slices.DeleteFunc(workers(box.PID), func(pid string) bool { return slices.Contains(before, pid) })[0]
		megabytes := residentMB(worker)

		var calls atomic.Int64
		var callers sync.WaitGroup
		const span = 5 * time.Second
		spent := processorTime(box.PID)
		for range 16 {
			callers.Go(func() {
				for end := time.Now().Add(span); time.Now().Before(end) && call(nil); {
					calls.Add(1)
				}
			})
		}
		callers.Wait()
		t.Logf("%s: %v of processor time a call, box and workers together", name, (processorTime(box.PID)-spent)/time.Duration(calls.Load()))
		t.Logf("%s, %d bytes: published in %v; cold %.0f ms; warm p50 %.2f, p99 %.2f; %.0f calls/s a core; %.0f MB a worker", name, len(module),
			published.Round(time.Millisecond), percentile(cold, 50, nil), percentile(warm, 50, nil), percentile(warm, 99, nil), float64(calls.Load())/span.Seconds()/2, megabytes)
	}
}
