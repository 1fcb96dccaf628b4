//go:build faults

package faults

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"harborline.example/tidewater/internal/service/servicetest"
	"harborline.example/tidewater/lab/faults/serial"
	"harborline.example/tidewater/lab/harness"
)

// These are the kinds of collection. Each is the start of its collections' keys.
const (
	listFile     = "s/list/"   // a file that each writer makes longer
	filledFolder = "s/folder/" // a folder in which each makes a file
	outboxFolder = "s/outbox/" // a folder to which each appends
	ticketFolder = "s/tickets" // the one folder from which each removes a file
)

const (
	tellerScript = "/-/run/till/script.wasm?"
	tellerCount  = 24
	ticketCount  = 200
	// callsPerRound share a few collections, and then new ones are used. So those stay short, and are often absent.
	callsPerRound = 80
)

// tellers are clients of a service that writes.
type tellers struct {
	*trial
	working *workers

	callsMu sync.Mutex
	calls   []*tellersCall
	// removers has the ID of the call that was given each ticket.
	removers []int
}

// A tellersCall reads some collections, and then writes. lines are its answer, one for each step.
type tellersCall struct {
	serial.Call
	id           int
	reads, steps []string
	lines        []string
}

func (tr *trial) startTellers() *tellers {
	ts := &tellers{trial: tr, working: tr.newWorkers()}
	settings := harness.Do(http.MethodPatch, tr.Boxes[0].AdminURL+"/v1/buckets/till", []byte(`{"writable": ["s/"]}`), "Authorization", "Bearer "+tr.Token)
	harness.Must(tr.t, settings.Has(http.StatusOK))
	harness.AwaitVisible(tr.t, tr.Boxes, tr.Boxes[0].Publish("till/script.wasm", servicetest.Script(tr.t)), time.Now())
	var tickets []string
	for i := range ticketCount {
		tickets = append(tickets, fmt.Sprintf("put,%s/%d", ticketFolder, i))
	}
	ts.insist("tickets", tickets...)
	for i := range uint64(tellerCount) {
		random := rand.New(rand.NewPCG(tr.seed, ^i))
		ts.working.every(20*time.Millisecond, func() { ts.make(ts.draw(random), random) })
	}
	return ts
}

// insist is for a call that must succeed, since there is no fault.
func (ts *tellers) insist(key string, steps ...string) (lines []string) {
	harness.Within(ts.t, time.Minute, "a call with no faults", func() error {
		a := harness.Do(http.MethodPost, pick(ts.random, ts.Boxes).URL+tellerScript+strings.Join(steps, ";"), nil, "Idempotency-Key", key)
		lines = strings.Split(string(a.Body), "\n")
		return a.Has(http.StatusOK)
	})
	return lines
}

// draw makes up the next call. A fifth of them only read, and a fifth only append.
func (ts *tellers) draw(random *rand.Rand) *tellersCall {
	ts.callsMu.Lock()
	defer ts.callsMu.Unlock()
	c := &tellersCall{id: len(ts.calls)}
	ts.calls = append(ts.calls, c)
	var names []string
	for i, kind := range []string{outboxFolder, listFile, listFile, listFile, listFile, filledFolder, filledFolder} {
		names = append(names, fmt.Sprintf("%s%d-%d", kind, c.id/callsPerRound, i))
	}
	if len(ts.removers) < ticketCount {
		names = append(names, ticketFolder)
	}
	switch random.IntN(5) {
	case 0:
		c.reads = shuffled(random, names)[:1+random.IntN(4)]
	case 1:
		c.AddsTo = names[:1]
	default:
		c.reads = shuffled(random, names)[:random.IntN(3)]
		c.AddsTo = shuffled(random, names)[:1+random.IntN(2)]
	}
	for _, name := range c.reads {
		c.steps = append(c.steps, stepToRead(name))
	}
	for _, name := range c.AddsTo {
		c.steps = append(c.steps, ts.stepToAddLocked(name, c.id))
	}
	return c
}

func stepToRead(name string) string {
	if strings.HasPrefix(name, listFile) {
		return "get," + name
	}
	return "ls," + name
}

func (ts *tellers) stepToAddLocked(name string, id int) string {
	switch {
	case strings.HasPrefix(name, listFile):
		return fmt.Sprintf("push,%s,%d", name, id)
	case strings.HasPrefix(name, filledFolder):
		return fmt.Sprintf("push,%s/%d,%[2]d", name, id)
	case strings.HasPrefix(name, outboxFolder):
		return fmt.Sprintf("append,%s,%d", name, id)
	}
	ts.removers = append(ts.removers, id)
	return fmt.Sprintf("rm,%s/%d", name, len(ts.removers)-1)
}

// make sends a call once without a key, or several times with one: after a refusal or silence, and now and then after an answer.
func (ts *tellers) make(c *tellersCall, random *rand.Rand) {
	method := pick(random, []string{http.MethodGet, http.MethodPost, http.MethodPut})
	var header []string
	tries := 1
	if len(c.AddsTo) > 0 && random.IntN(3) > 0 {
		header = []string{"Idempotency-Key", fmt.Sprint(c.id)}
		tries += random.IntN(4)
	}
	c.Outcome = serial.Refused
	c.Began = ts.now()
	for range tries {
		ts.hear(c, harness.Do(method, ts.somewhere(random).URL+tellerScript+strings.Join(c.steps, ";"), nil, header...))
		if c.Outcome != serial.Acknowledged {
			time.Sleep(200 * time.Millisecond)
		} else if random.IntN(4) > 0 {
			return
		}
	}
}

func (ts *tellers) hear(c *tellersCall, a harness.Answer) {
	unwritten := []int{http.StatusConflict, http.StatusBadGateway, http.StatusGatewayTimeout, http.StatusInsufficientStorage}
	lines := strings.Split(string(a.Body), "\n")
	switch {
	case a.Err != nil || a.Status == http.StatusServiceUnavailable:
		if c.Outcome == serial.Refused {
			c.Outcome = serial.InDoubt
		}
	case slices.Contains(unwritten, a.Status):
	case a.Status != http.StatusOK || len(lines) != len(c.steps) || slices.ContainsFunc(lines[len(c.reads):], func(l string) bool { return l != "ok" }):
		ts.t.Errorf("call %d, %s: got %d %.300q", c.id, a.Request, a.Status, a.Body)
	case c.Outcome == serial.Acknowledged:
		if !slices.Equal(lines, c.lines) {
			ts.t.Errorf("call %d was answered %q, and its retry %q", c.id, c.lines, lines)
		}
	default:
		c.Outcome = serial.Acknowledged
		c.Ended = ts.now()
		c.lines = lines
	}
}
