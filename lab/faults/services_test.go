//go:build faults

package faults

import (
	"bytes"
	"net/http"
	"slices"
	"strconv"
	"testing"
	"time"

	"harborline.example/tidewater/lab/bench/courier"
	"harborline.example/tidewater/lab/faults/judge"
	"harborline.example/tidewater/lab/harness"
)

// call reads an object through a service that answers with its bytes and its version. It reports whether it got them.
func (c *client) call(b *harness.Box, name string) bool {
	r := judge.Read{Client: c.id, Memory: c.memory, Name: name, Box: b.Name, Method: judge.Call}
	request, _ := http.NewRequest(http.MethodGet, b.URL+"/"+courier.Route(name), nil)
	r.From = c.tr.now()
	answer := send(c.http, request)
	r.To = c.tr.now()
	r.Status = answer.Status
	r.Stale = answer.Header.Get("Tidewater-Stale") == "1"
	r.Broken = answer.Status != 0 && answer.Err != nil
	r.Note = noteOf(answer)
	r.Version, _ = strconv.ParseUint(answer.Header.Get(courier.VersionHeader), 10, 64)
	answered := answer.Has(http.StatusOK) == nil
	c.tr.mu.Lock()
	defer c.tr.mu.Unlock()
	if answered {
		r.Content = judge.Foreign
		if i := slices.IndexFunc(c.tr.bodies[name], func(b body) bool { return bytes.Equal(b.bytes, answer.Body) }); i >= 0 {
			r.Content = c.tr.bodies[name][i].id
		}
	}
	c.tr.record.Reads = append(c.tr.record.Reads, r)
	return answered
}

func TestWhatAServiceReadsForACookieNeverGoesBackwards(t *testing.T) {
	tr := begin(t, 4, 2)
	tr.publish(tr.Boxes[0], courier.Name("live"), 0)
	tr.load()
	callers := tr.newWorkers()
	answered := make([]int, 8)
	for i := range answered {
		c := tr.newClient(judge.Cookies)
		callers.every(readPause, func() {
			name := pick(c.random, slices.Concat(republished[:3], fickle[:3]))
			b := tr.somewhere(c.random)
			if c.random.IntN(3) == 0 {
				c.get(b, name)
			} else if c.call(b, name) {
				answered[i]++
			}
		})
	}
	for _, site := range tr.sites() {
		time.Sleep(10 * time.Second)
		tr.cut(site)
		time.Sleep(15 * time.Second)
		tr.heal()
	}
	tr.storm(100 * time.Second)
	tr.finish()
	if slices.Min(answered) < 100 {
		t.Errorf("too few calls were answered to show anything: %v", answered)
	}
}
