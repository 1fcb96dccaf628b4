package services_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/service/servicetest"
	"harborline.example/tidewater/lab/harness"
)

// A counter is an upstream at which a call waits until the test lets it go on, and which counts charges.
type counter struct {
	url      string
	isOpen   atomic.Bool
	arrivals atomic.Int64
	charges  atomic.Int64
}

func newCounter(t *testing.T) *counter {
	c := new(counter)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/charge":
			c.charges.Add(1)
		case "/wait":
			c.arrivals.Add(1)
			for !c.isOpen.Load() && r.Context().Err() == nil {
				time.Sleep(time.Millisecond)
			}
		}
	}))
	t.Cleanup(server.Close)
	c.url = server.URL
	return c
}

func (c *counter) wait() string { return "fetch,GET," + c.url + "/wait" }

func (c *counter) post(path string) string { return "fetch,POST," + c.url + path }

// during does something while a call waits at the counter.
func (c *counter) during(t *testing.T, call func() harness.Answer, meanwhile func()) harness.Answer {
	t.Helper()
	c.isOpen.Store(false)
	before := c.arrivals.Load()
	answer := make(chan harness.Answer, 1)
	go func() { answer <- call() }()
	harness.Within(t, firstCompile, "the call waits", func() error {
		if c.arrivals.Load() == before {
			return fmt.Errorf("it has not come")
		}
		return nil
	})
	meanwhile()
	c.isOpen.Store(true)
	return <-answer
}

// postAndLeave closes its side of the connection, which a box can't tell from leaving, and returns once the call has ended.
func postAndLeave(b *harness.Box, call string) (a harness.Answer) {
	conn, err := net.Dial("tcp", strings.TrimPrefix(b.URL, "http://"))
	if err != nil {
		return harness.Answer{Err: err}
	}
	defer conn.Close()
	fmt.Fprintf(conn, "POST /-/run/%s HTTP/1.1\r\nHost: box\r\nConnection: close\r\nContent-Length: 0\r\n\r\n", call)
	conn.(*net.TCPConn).CloseWrite()
	a.Body, a.Err = io.ReadAll(conn)
	return a
}

func TestCallsCommitOnlyForTheirCallers(t *testing.T) {
	t.Parallel()
	n := startTown(t)
	c := newCounter(t)
	module := servicetest.Script(t)
	n.command("bucket", "app", "--writable", "s/", "--allow-fetch", c.url)
	n.install("app/script.wasm", module)
	for _, scenario := range []struct {
		name string
		run  func(town, *counter)
	}{
		{"an abandoned call undoes no later write", abandonedCallsUndoNothing},
		{"each unsafe request follows a test of the reads", everyChargeIsTested},
		{"rivals see a new file's real version and date", rivalsSeeRealVersions},
		{"no kept answer takes a client back from a call", keptAnswersFollowCalls},
		{"a retry at a box that is cut off is not told that it failed", cutOffRetriesAreInDoubt},
		{"tries that overlap charge once", overlappingTriesChargeOnce},
		{"files and folders behave as on a disk", filesBehave},
		{"a box that stops finishes the calls that it was given", stoppingFinishesCalls},
		{"a call whose right has ended is told the truth", endedRightsWriteNothing},
		{"a call whose host name has moved has no effect", movedHostsWriteNothing},
		{"a call that has sent a request is saved, however it came", sentCallsAreSaved},
		{"a call that has sent a request is never told that it had no effect", sentCallsAreNotDenied},
		{"a retry gets its answer once its path has no rule", retriesOutlastRules},
		{"a retry gets its answer once its module is writable", retriesOutlastTheirModulesPath},
		{"a retry is not run once nothing is writable", retriesOutlastPowers},
	} {
		t.Run(scenario.name, func(t *testing.T) { scenario.run(town{Network: n.Network, t: t}, c) })
	}
}

func abandonedCallsUndoNothing(n town, c *counter) {
	overwrite := func() { n.Box("s0-0").Publish("app/s/seat", []byte("new")) }
	call := script + c.wait() + ";put,s/seat,old"
	for _, b := range n.Site("s1") {
		c.during(n.t, func() harness.Answer { return postAndLeave(b, call) }, overwrite)
		n.expect(n.insist(0, script+"get,s/seat", ""), "new")
		n.expect(c.during(n.t, func() harness.Answer { return post(b, call) }, overwrite), "200 ", "ok")
		harness.Must(n.t, postAndLeave(b, script+"put,s/"+b.Name+",alone").Err)
		n.expect(n.insist(0, script+"get,s/seat;get,s/"+b.Name, ""), "old", "alone")
	}
}

func everyChargeIsTested(n town, c *counter) {
	call := script + c.post("/login") + ";get,s/stock;" + c.wait() + ";" + c.post("/charge")
	a := c.during(n.t, func() harness.Answer { return post(n.Box("s2-1"), call) }, func() { n.Box("s0-0").Publish("app/s/stock", []byte("0")) })
	harness.Must(n.t, a.Refuses(http.StatusConflict))
	if c.charges.Load() != 0 {
		n.t.Error("the charge was sent")
	}
}

func rivalsSeeRealVersions(n town, _ *counter) {
	const riders = 18
	bodies := n.race(riders, func(int) string { return script + "hold,s/held" })
	n.settle()
	version := n.Box("s0-0").Get("app/s/held", "Authorization", "Bearer "+n.Token).Version()
	want := append(slices.Repeat([]string{fmt.Sprint("held by ", version)}, riders-1), "ok")
	if !slices.Equal(bodies, want) {
		n.t.Errorf("for one seat, whose version is %d, the answers were %q", version, bodies)
	}
}

func keptAnswersFollowCalls(n town, _ *counter) {
	box := n.Box("s1-0")
	page := "-/run/" + script + "header,Cache-Control,public%2Cmax-age=600;ls,s/comments"
	n.expect(box.Get(page), "ok", "-")
	answers := make([]harness.Answer, 8)
	var riders sync.WaitGroup
	for i := range answers {
		riders.Go(func() { answers[i] = n.insist(2, script+"hold,s/comments/first", "") })
	}
	riders.Wait()
	for _, a := range answers {
		harness.Must(n.t, a.Has(http.StatusOK))
		n.expect(box.Get(page, "Cookie", cookiesFrom(a)), "ok", "[first]")
	}
}

func cookiesFrom(a harness.Answer) string {
	var cookies []string
	for _, line := range a.Header["Set-Cookie"] {
		cookie, _, _ := strings.Cut(line, ";")
		cookies = append(cookies, cookie)
	}
	return strings.Join(cookies, "; ")
}

func cutOffRetriesAreInDoubt(n town, _ *counter) {
	call := script + "put,s/saved,1;need,s/open"
	n.expect(n.insist(4, script+"get,s/open", ""), "-")
	n.Cut("s2")
	defer n.settle()
	defer n.Heal()
	n.expect(n.insist(0, script+"put,s/open,1", "open"), "ok")
	n.expect(n.insist(0, call, "saved"), "ok", "ok")
	harness.Must(n.t, post(n.Box("s2-0"), call, "Idempotency-Key", "saved").Refuses(http.StatusServiceUnavailable))
}

func overlappingTriesChargeOnce(n town, c *counter) {
	body := make([]byte, 3_000_000) // too long to be forwarded, so each box runs its own try
	before := c.charges.Load()
	var served atomic.Int64
	var tries sync.WaitGroup
	for _, b := range []*harness.Box{n.Box("s1-0"), n.Box("s2-0")} {
		tries.Go(func() {
			a := harness.Do(http.MethodPost, b.URL+"/-/run/"+script+c.post("/charge")+";sleep,1000;append,s/charges,1", body, "Idempotency-Key", "twice")
			if a.Has(http.StatusOK) == nil {
				served.Add(1)
			}
		})
	}
	tries.Wait()
	if charges := c.charges.Load() - before; charges != 1 || served.Load() == 0 {
		n.t.Errorf("two tries made %d charges, and %d were served", charges, served.Load())
	}
}

func filesBehave(n town, _ *counter) {
	n.expect(n.insist(0, script+"put,s/r/ann/a/x,1;put,s/r/bob/y,2", "make"), "ok", "ok")
	n.expect(n.insist(0, script+"within,/objects,s/r/bob/y;within,/,objects/s/r/bob/y", ""), "2", "2")
	n.expect(n.insist(0, script+"put,s/r/eve/z,3;clear,/,objects/s/r/eve/z;ls,s/r/eve", "clear"), "ok", "ok", "-")
	n.expect(n.insist(0, script+"rmall,s/r/ann;ls,s/r/ann;ls,s/r", "remove"), "ok", "-", "[bob]")
	n.expect(n.insist(0, script+"put,s/r/bob,3;ls,s/r;rm,s/r/bob;ls,s/r/bob", "hide"), "ok", "[bob]", "ok", "[y]")

	harness.Must(n.t, n.Box("s0-0").Put("app/s/in", []byte("x"), "Content-Type", "text/csv", "Content-Language", "cy").Has(http.StatusCreated))
	n.expect(n.insist(0, script+"mv,s/in,s/out", "move"), "ok")
	held := string(n.insist(0, script+"hold,s/out", "").Body)
	n.expect(n.insist(0, script+"open,s/out", ""), "ok")
	n.expect(n.insist(0, script+"hold,s/out", ""), held)
	n.settle()
	moved := n.Box("s0-0").Get("app/s/out", "Authorization", "Bearer "+n.Token).Header
	if moved.Get("Content-Type") != "text/csv" || moved.Get("Content-Language") != "cy" {
		n.t.Errorf("the moved file has %v", moved)
	}
	n.expect(n.insist(0, script+"mv,s/out,s/new;put,s/new,y", "rewrite"), "ok", "ok")
	n.settle()
	if rewritten := n.Box("s0-0").Get("app/s/new", "Authorization", "Bearer "+n.Token).Header; rewritten.Get("Content-Language") != "" {
		n.t.Errorf("the rewritten file has %v", rewritten)
	}
}

func stoppingFinishesCalls(n town, c *counter) {
	b := n.Box("s2-0")
	var stopping sync.WaitGroup
	ordinary := n.Site(b.Site)[1]
	harness.Within(n.t, firstCompile, "the service runs at "+b.Name, func() error {
		post(b, script+"nonce")
		if source := post(ordinary, script+"nonce").Header.Get("Tidewater-Source"); source != "site" {
			return fmt.Errorf("its source is %q", source)
		}
		return nil
	})
	a := c.during(n.t, func() harness.Answer { return post(ordinary, script+c.wait()+";sleep,2000") }, func() { stopping.Go(b.Stop) })
	stopping.Wait()
	b.Start()
	n.expect(a, "200 ", "ok")
}

func endedRightsWriteNothing(n town, c *counter) {
	n.command("bucket", "app", "--private")
	defer n.command("bucket", "app", "--public")
	box := n.Box("s0-0")
	var seller struct {
		Token     string
		AccessKey string `json:"access_key"`
	}
	harness.Must(n.t, json.Unmarshal([]byte(n.command("token", "create", "--role", "publisher", "--bucket", "app", "--json")), &seller))
	link := n.sign("app/", "1h")
	n.settle()
	n.expect(n.insist(0, script+"get,s/late;&"+link, ""), "-", "ok")

	late := func() harness.Answer {
		return post(box, script+c.wait()+";put,s/late,1", "Authorization", "Bearer "+seller.Token)
	}
	harness.Must(n.t, c.during(n.t, late, func() { n.command("token", "revoke", seller.AccessKey) }).Refuses(http.StatusUnauthorized))
	n.expect(n.insist(0, script+"get,s/late;&"+link, ""), "-", "ok")

	for _, link := range []string{link, n.sign("app/", "2h")} {
		n.expect(n.insist(1, script+"add,s/orders,1;&"+link, "order"), "1", "ok")
	}
}

func movedHostsWriteNothing(n town, c *counter) {
	for _, effect := range []string{"put,s/moved,1", c.post("/charge")} {
		n.command("bucket", "app", "--host", "app.localhost")
		n.settle()
		charges := c.charges.Load()
		call := func() harness.Answer {
			return post(n.Box("s0-0"), script+c.wait()+";"+effect, "Host", "app.localhost")
		}
		got := c.during(n.t, call, func() {
			n.command("bucket", "app", "--host", "")
			n.settle()
		})
		harness.Must(n.t, got.Refuses(http.StatusServiceUnavailable))
		n.expect(n.insist(0, script+"get,s/moved", ""), "-")
		if c.charges.Load() != charges {
			n.t.Error("it charged")
		}
	}
}

func retriesOutlastPowers(n town, c *counter) {
	n.settle()
	call := script + c.post("/charge") + ";put,s/paid,1"
	n.expect(n.insist(0, call, "pay"), "200 ", "ok")
	n.command("bucket", "app", "--writable", "", "--allow-fetch", "")
	n.settle()
	for i := range n.Boxes {
		n.expect(n.insist(i, call, "pay"), "200 ", "ok")
	}
}

func TestARefusedCallLeavesNothingInTheQuota(t *testing.T) {
	t.Parallel()
	n := town{Network: harness.Start(t, 3, 1), t: t}
	n.command("bucket", "app", "--writable", "s/", "--origin", lenientOrigin(t, nil))
	n.Box("s0-0").Publish("app/script.wasm", servicetest.Script(t))
	n.settle()
	n.expect(n.insist(2, script+"get,s/none", ""), "-")
	usedBytes := func() int {
		var buckets map[string]struct {
			UsedBytes int `json:"used_bytes"`
		}
		harness.Must(t, n.Box("s0-0").Admin("/v1/buckets", &buckets))
		return buckets["app"].UsedBytes
	}
	before := usedBytes()
	n.command("bucket", "app", "--quota", strconv.Itoa(before+200_000))
	var steps []string
	for i := range 250 {
		steps = append(steps, fmt.Sprintf("fill,s/%d,1000", i))
	}
	harness.Must(t, n.insist(2, script+strings.Join(steps, ";"), "").Refuses(http.StatusInsufficientStorage))
	harness.Within(t, time.Minute, "the room is free", func() error {
		if left := usedBytes() - before; left != 0 {
			return fmt.Errorf("%d bytes are left", left)
		}
		return nil
	})
}
