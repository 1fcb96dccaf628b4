// Package faults breaks real networks under load. It records what clients send and get back, what was
// broken when, and what lies on the disks, and has package judge check that record against every promise.
//
// One short storm runs with the other tests. For the whole check, run lab/faults/check.
package faults

import (
	"cmp"
	"crypto/tls"
	"encoding/json"
	"flag"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/lab/faults/judge"
	"harborline.example/tidewater/lab/harness"
)

var (
	seed     = flag.Uint64("seed", 1, "chooses the load and the faults")
	evidence = flag.String("evidence", "", "a `folder` for the record and the logs of each test that fails")
)

func TestMain(m *testing.M) {
	http.DefaultTransport.(*http.Transport).TLSClientConfig = &tls.Config{InsecureSkipVerify: true} // nobody has signed the boxes' certificates
	harness.MainWithClocks(m)
}

// A trial is one network, its load and its record. Faults are made from the test's own goroutine.
type trial struct {
	*harness.Network
	t            *testing.T
	began        time.Time
	seed         uint64
	random       *rand.Rand // for the faults
	audit        *audit
	workerGroups []*workers
	// backups has each box's old disk.
	backups map[*harness.Box]string
	clients atomic.Int64
	// writeTransport is nil for net/http's own.
	transport, writeTransport http.RoundTripper
	hasSmallParts             bool

	mu     sync.Mutex
	record judge.Record
	bodies map[string][]body // by name, in the order sent
	saved  []saved           // the publishes that were acknowledged
	unread []saved           // more of them, which the load must not read
	parts  map[int][]part    // of each large write
	down   map[*harness.Box]string
	// stalls are the times for which the test itself could not run, which tell a busy machine from a slow box.
	stalls     []judge.Span
	clockJumps int
}

// begin starts a network. The record is judged when the test ends, however it ends.
func begin(t *testing.T, sites, boxes int, flags ...string) *trial {
	t.Parallel()
	return newTrial(t, sites, boxes, flags...).watch()
}

// beginWithSmallParts is begin for boxes that keep any version of over harness.SmallFileBytes as parts.
func beginWithSmallParts(t *testing.T, sites, boxes int, flags ...string) *trial {
	t.Parallel()
	tr := newTrialOf(t, harness.SmallPartsBinary(t), sites, boxes, flags...)
	tr.hasSmallParts = true
	return tr.watch()
}

// watch has a new trial audited, and judged in the end.
func (tr *trial) watch() *trial {
	watchers := &workers{stopping: make(chan struct{})}
	watchers.every(auditInterval, tr.audit.look)
	watchers.every(0, tr.watchForStalls)
	tr.t.Cleanup(func() {
		tr.stopLoad()
		watchers.stop()
		tr.conclude()
	})
	return tr
}

// newTrial starts a network that nobody watches or judges.
func newTrial(t *testing.T, sites, boxes int, flags ...string) *trial {
	return newTrialOf(t, harness.Binary(t), sites, boxes, flags...)
}

func newTrialOf(t *testing.T, binary string, sites, boxes int, flags ...string) *trial {
	name := fnv.New64a()
	name.Write([]byte(t.Name()))
	tr := &trial{t: t, seed: *seed ^ name.Sum64(), bodies: map[string][]body{}, down: map[*harness.Box]string{}, backups: map[*harness.Box]string{}}
	tr.parts = map[int][]part{}
	tr.Network = harness.StartOf(t, binary, sites, boxes, append([]string{"--idle-after", "10s"}, flags...)...)
	tr.record.Routed = tr.Routed
	tr.began = time.Now()
	tr.random = rand.New(rand.NewPCG(tr.seed, 0))
	tr.audit = newAudit(tr)
	tr.transport = &http.Transport{MaxIdleConnsPerHost: 8}
	return tr
}

func (tr *trial) now() time.Duration { return time.Since(tr.began) }

// workers are some goroutines that repeat their work until they are stopped.
type workers struct {
	stopping chan struct{}
	once     sync.Once
	workers  sync.WaitGroup
}

func (tr *trial) newWorkers() *workers {
	c := &workers{stopping: make(chan struct{})}
	tr.workerGroups = append(tr.workerGroups, c)
	return c
}

func (c *workers) every(pause time.Duration, work func()) {
	c.workers.Go(func() {
		for {
			select {
			case <-c.stopping:
				return
			case <-time.After(pause):
				work()
			}
		}
	})
}

func (c *workers) dismiss() { c.once.Do(func() { close(c.stopping) }) }

func (c *workers) stop() {
	c.dismiss()
	c.workers.Wait()
}

func (tr *trial) stopLoad() {
	for _, c := range tr.workerGroups {
		c.dismiss()
	}
	for _, c := range tr.workerGroups {
		c.stop()
	}
}

func (tr *trial) watchForStalls() {
	if stall, stalled := napForStall(tr.began); stalled {
		tr.mu.Lock()
		defer tr.mu.Unlock()
		tr.stalls = append(tr.stalls, stall)
	}
}

// napForStall sleeps briefly, and reports whether the test was kept from running for much longer.
func napForStall(began time.Time) (stall judge.Span, stalled bool) {
	const (
		nap        = 50 * time.Millisecond
		noticeable = 250 * time.Millisecond
	)
	stall.From = time.Since(began)
	time.Sleep(nap)
	stall.To = time.Since(began)
	return stall, stall.To-stall.From > nap+noticeable
}

// conclude has the record judged, and prints one line of counts.
func (tr *trial) conclude() {
	const shownOfEach = 8
	tr.audit.close(&tr.record)
	verdict := judge.Judge(tr.record)
	shown := map[judge.Promise]int{}
	for _, v := range verdict.Violations {
		shown[v.Promise]++
		if shown[v.Promise] <= shownOfEach {
			tr.t.Errorf("%s: %s", v.Promise, v.What)
		}
	}
	counts := map[string]int{"violations": len(verdict.Violations), "seconds": int(tr.now().Seconds()),
		"reads": len(tr.record.Reads) + len(tr.record.Visits), "deploys_and_rollbacks": len(tr.record.Orders), "writes": len(tr.record.Writes), "stalls": len(tr.stalls), "clock_jumps": tr.clockJumps}
	for _, w := range tr.record.Writes {
		if w.PartOf != 0 {
			counts["parts"]++
		} else if w.Acknowledged() {
			counts[strings.TrimSuffix("acknowledged_"+w.Door, "_")]++
		}
	}
	var faultyUntil, faulty time.Duration
	for _, o := range tr.record.Outages {
		counts[o.What]++
		end := min(o.To, tr.now())
		faulty += max(0, end-max(o.From, faultyUntil))
		faultyUntil = max(faultyUntil, end)
	}
	counts["fault_seconds"] = int(faulty.Seconds())
	for promise, n := range verdict.Tested {
		counts["tested_"+string(promise)] = n
	}
	for bug, found := range verdict.Expected {
		tr.t.Logf("EXPECTED FAILURE: known bug %s, %d times; first: %s", bug, len(found), found[0].What)
	}
	tr.t.Logf("counts: %s", strings.Trim(fmt.Sprint(counts)[len("map"):], "[]"))
	if tr.t.Failed() {
		tr.t.Logf("seed %d; began at %s; violations %v; the test itself stalled at %v", *seed, tr.began.Format(time.StampMilli), shown, tr.stalls)
		tr.keepEvidence(verdict)
	}
}

func (tr *trial) keepEvidence(verdict judge.Verdict) {
	if *evidence == "" {
		return
	}
	dir := filepath.Join(*evidence, strings.ReplaceAll(tr.t.Name(), "/", "-"))
	harness.Must(tr.t, os.MkdirAll(dir, 0o755))
	text, err := json.Marshal(struct {
		Began time.Time
		judge.Record
		judge.Verdict
	}{
		Began:   tr.began,
		Record:  tr.record,
		Verdict: verdict,
	})
	harness.Must(tr.t, cmp.Or(err, os.WriteFile(filepath.Join(dir, "record.json"), text, 0o644)))
	for _, b := range tr.Boxes {
		log, _ := os.ReadFile(b.Log)
		harness.Must(tr.t, os.WriteFile(filepath.Join(dir, b.Name+".log"), log, 0o644))
	}
}

// running lists the boxes that are neither killed nor paused.
func (tr *trial) running() []*harness.Box {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	return tr.Where(func(b *harness.Box) bool { return tr.down[b] == "" })
}

// voters asks who votes. The leader comes first.
func (tr *trial) voters() (voters []*harness.Box) {
	var status struct {
		Leader string
		Voters []string
	}
	asked := pick(tr.random, tr.running())
	if mate := tr.trustedNear(asked); tr.state(mate) == "" {
		asked = mate // an ordinary box doesn't know the token
	}
	if asked.Admin("/v1/status?site="+asked.Site, &status) != nil || !slices.Contains(status.Voters, status.Leader) {
		return []*harness.Box{asked} // it has only just started
	}
	for _, name := range status.Voters {
		if name != status.Leader {
			voters = append(voters, tr.Box(name))
		}
	}
	return slices.Insert(voters, 0, tr.Box(status.Leader))
}

// metric sums a counter over the boxes that are running.
func (tr *trial) metric(name string) (sum float64) {
	for _, b := range tr.running() {
		for line := range strings.Lines(string(harness.Do("GET", b.AdminURL+"/metrics", nil).Body)) {
			if value, ok := strings.CutPrefix(strings.TrimSpace(line), "tidewater_"+name+" "); ok {
				n, _ := strconv.ParseFloat(value, 64)
				sum += n
			}
		}
	}
	return sum
}

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

func shuffled[T any](random *rand.Rand, all []T) []T {
	all = slices.Clone(all)
	random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all
}

func without(boxes []*harness.Box, unwanted ...*harness.Box) []*harness.Box {
	return slices.DeleteFunc(slices.Clone(boxes), func(b *harness.Box) bool { return slices.Contains(unwanted, b) })
}
