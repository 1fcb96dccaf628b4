//go:build faults

package faults

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/lab/faults/serial"
	"harborline.example/tidewater/lab/harness"
)

// doubtEndsIn outlasts the ticket of a commit that was never answered.
const doubtEndsIn = 40 * time.Second

func TestTransactionsAreSerialisableThroughEachFaultOfTheLeader(t *testing.T) {
	const spell = 7 * time.Second
	tr := begin(t, 3, 2, "--trusted", "1")
	ts := tr.startTellers()
	time.Sleep(spell)
	tr.kill(tr.Boxes...)
	for _, b := range tr.Boxes {
		tr.backUp(b)
	}
	for _, fault := range []func(leader *harness.Box){
		func(b *harness.Box) { tr.pause(b) },
		func(b *harness.Box) { tr.cut(b.Site) },
		func(b *harness.Box) {
			tr.kill(b)
			tr.restore(b)
		},
		func(b *harness.Box) {
			tr.kill(b)
			tr.wipe(b)
		},
	} {
		tr.mend()
		time.Sleep(2 * spell)
		fault(tr.voters()[0])
		time.Sleep(spell)
	}
	ts.judge()
}

func TestTransactionsAreSerialisableThroughAStorm(t *testing.T) {
	t.Parallel()
	for _, shape := range [][2]int{{3, 2}, {5, 1}} {
		t.Run(fmt.Sprintf("%dx%d", shape[0], shape[1]), func(t *testing.T) {
			tr := begin(t, shape[0], shape[1])
			ts := tr.startTellers()
			if shape[1] == 1 { // so that versions are erased under the calls that read them
				harness.Must(t, harness.Do(http.MethodPut, tr.Boxes[0].AdminURL+"/v1/retention/till", []byte(`{"keep_versions": 1}`),
					"Authorization", "Bearer "+tr.Token).Has(http.StatusNoContent))
			}
			tr.load()
			tr.storm(100 * time.Second)
			ts.judge()
		})
	}
}

// judge ends the faults and then the calls, reads what they left, and has the history judged.
func (ts *tellers) judge() {
	const leastAcknowledged = 100
	const shown = 20
	ts.mend()
	time.Sleep(20 * time.Second)
	ts.stopLoad()
	time.Sleep(doubtEndsIn)
	h := ts.history()
	outcomes := map[serial.Outcome]int{}
	for _, c := range h.Calls {
		outcomes[c.Outcome]++
	}
	violations := serial.Judge(h)
	ts.t.Logf("counts: calls_acknowledged:%d calls_refused:%d calls_in_doubt:%d violations:%d",
		outcomes[serial.Acknowledged], outcomes[serial.Refused], outcomes[serial.InDoubt], len(violations))
	for _, v := range violations[:min(len(violations), shown)] {
		ts.t.Errorf("%s: %s", v.Rule, v.What)
	}
	if outcomes[serial.Acknowledged] < leastAcknowledged {
		ts.t.Error("too few calls were acknowledged to show anything")
	}
	if ts.t.Failed() && *evidence != "" {
		text, err := json.Marshal(h)
		harness.Must(ts.t, err)
		harness.Must(ts.t, os.WriteFile(filepath.Join(*evidence, strings.ReplaceAll(ts.t.Name(), "/", "-")+"-calls.json"), text, 0o644))
	}
}

// history reads every collection, and turns each answer into the IDs that it shows.
func (ts *tellers) history() serial.History {
	h := serial.History{Final: map[string]serial.Collection{}}
	var names []string
	for _, c := range ts.calls {
		names = append(append(names, c.reads...), c.AddsTo...)
	}
	slices.Sort(names)
	files := map[string][]int{}
	for batch := range slices.Chunk(slices.Compact(names), 8) {
		var steps []string
		for _, name := range batch {
			steps = append(steps, stepToRead(name))
		}
		for i, line := range ts.insist("", steps...) {
			h.Final[batch[i]] = serial.Collection{IDs: ts.idsShown(batch[i], line, files), IsOrdered: strings.HasPrefix(batch[i], listFile)}
		}
	}
	for _, c := range ts.calls {
		c.Saw = map[string][]int{}
		for i, name := range c.reads[:min(len(c.reads), len(c.lines))] {
			c.Saw[name] = ts.idsShown(name, c.lines[i], files)
		}
		h.Calls = append(h.Calls, c.Call)
	}
	return h
}

// idsShown understands a read of a collection. A listing shows the IDs in its files, which never change, and are kept in files once fetched.
func (ts *tellers) idsShown(name, line string, files map[string][]int) (ids []int) {
	words := strings.Fields(strings.Trim(line, "[]-"))
	if strings.HasPrefix(name, listFile) {
		return ts.numbers(words)
	}
	if name == ticketFolder {
		left := ts.numbers(words)
		for ticket := range ticketCount {
			if isGone := !slices.Contains(left, ticket); isGone && ticket < len(ts.removers) {
				ids = append(ids, ts.removers[ticket])
			} else if isGone {
				ts.t.Errorf("ticket %d is gone, though nobody removed it", ticket)
			}
		}
		return ids
	}
	for _, entry := range words {
		path := "till/" + name + "/" + entry
		if files[path] == nil {
			files[path] = ts.numbers(strings.Fields(ts.fetch(path)))
		}
		ids = append(ids, files[path]...)
	}
	return ids
}

// fetch reads a file as a publisher, and not through the service.
func (ts *tellers) fetch(name string) string {
	a := ts.Boxes[0].Get(name, "Authorization", "Bearer "+ts.Token)
	harness.Must(ts.t, a.Has(http.StatusOK))
	return string(a.Body)
}

func (ts *tellers) numbers(words []string) (ids []int) {
	for _, word := range words {
		id, err := strconv.Atoi(word)
		if err != nil {
			ts.t.Fatalf("a read gave %q, which no call wrote", words)
		}
		ids = append(ids, id)
	}
	return ids
}
