//go:build faults

package faults

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"harborline.example/tidewater/internal/httpd/exchange"
	"harborline.example/tidewater/internal/service/servicetest"
	"harborline.example/tidewater/internal/sys/knownbug"
	"harborline.example/tidewater/lab/faults/judge"
	"harborline.example/tidewater/lab/harness"
)

const (
	attackTime = 12 * time.Second
	// A stranger whose connection has ended comes back after strangerPause.
	strangerPause = time.Second
	// A rider gives up after riderPatience.
	riderPatience = 2 * time.Second
	// shownFailures of each kind of rider are logged, which is one more than may fail.
	shownFailures = 3
	// The box's machine seems to have maxPeakMB, and it may open boxFiles. That gives its HTTP port 83 MB and 12,000 connections, which the attacks overfill.
	maxPeakMB = 300
	boxFiles  = 16_000
)

// The script "attacks" runs lanes side by side, each on cores of its own.
var (
	lanes = flag.Int("lanes", 1, "divide the strangers' attacks into so many lanes")
	lane  = flag.Int("lane", 0, "the lane of attacks to run, from 0")
)

// An attack is many connections that each send one text, and never read.
type attack struct {
	connections int
	text        func(i int) string
	// trickle sends one more byte each second.
	trickle bool
	// protocol is what strangers and riders speak over TLS. It is empty for plain HTTP.
	protocol string
	// busyLoops is how many other processes take all the CPU that they can meanwhile.
	busyLoops    int
	hasOneThread bool
	// machineMB is the box's memory, if that is not maxPeakMB.
	machineMB int
	// invited is sent once the box has widened the window of an HTTP/2 stream. Only that is read.
	invited string
	// In HTTP/3, the text is sent on so many streams. A stranger who isDeaf never ends its handshake.
	streams int
	isDeaf  bool
}

func sameText(text string) func(int) string { return func(int) string { return text } }

func postText(service string, promised, sent int) func(int) string {
	return sameText(fmt.Sprintf("POST /-/run/app/%s HTTP/1.1\r\nHost: box\r\nContent-Length: %d\r\n\r\n%s", service, promised, strings.Repeat("x", sent)))
}

// Strangers have no token, and share their address with the riders.
func TestStrangersDoNotStopTheRiders(t *testing.T) {
	const future = " HTTP/1.1\r\nHost: box\r\nTidewater-Min-Version: 99999999999\r\nPrefer: wait=60\r\n"
	var lines strings.Builder
	for i := range 3500 {
		fmt.Fprintf(&lines, "h%d:\r\n", i)
	}
	film := func(i int) string {
		return fmt.Sprintf("GET /app/film HTTP/1.1\r\nHost: box\r\nRange: bytes=%d-\r\n\r\n", i%600*65536)
	}
	waits := h2Streams(100, "GET", "/app/menu", 0, "tidewater-min-version", "99999999999", "prefer", "wait=60")
	module := servicetest.Probe(t)
	// A stranger brings a megabyte of bodies, within the windows that it is given: a stream that passed its own would be reset.
	const window = exchange.UnaskedBytes
	rest := h2Body(1, 1<<20-window)
	attacks := map[string]attack{
		"waiting reads":                  {connections: 12_200, text: sameText("GET /app/menu" + future + "\r\n")},
		"waiting reads outside the lane": {connections: 12_200, text: sameText("GET /app/menu" + future + "Connection: close\r\n\r\n")},
		"waiting calls":                  {connections: 12_200, text: sameText("GET /-/run/app/probe.wasm" + future + "Connection: close\r\n\r\n")},
		"connections that say nothing":   {connections: 12_200, text: sameText("")},
		"32 idle posts":                  {connections: 32, text: postText("none.wasm", 1<<20, 0)},
		"4096 idle posts":                {connections: 4096, text: postText("none.wasm", 100, 0)},
		"large posts that trickle":       {connections: 100, text: postText("probe.wasm", 8<<20, 7<<20), trickle: true},
		"long headers that never end":    {connections: 2000, text: sameText("GET /app/menu HTTP/1.1\r\n" + lines.String())},
		"long lines that never end":      {connections: 2000, text: sameText("GET /app/menu HTTP/1.1\r\n" + strings.Repeat("h: "+strings.Repeat("x", 120)+"\r\n", 250))},
		"callers who do not read":        {connections: 60, text: sameText("GET /-/run/app/probe.wasm/lump?4000000 HTTP/1.1\r\nHost: box\r\n\r\n")},
		"readers who do not read":        {connections: 8000, text: film},

		"TLS reads that wait":            {protocol: "http/1.1", connections: 4000, text: sameText("GET /app/menu" + future + "\r\n")},
		"TLS unread answers":             {protocol: "http/1.1", connections: 2000, text: film},
		"TLS headers that never end":     {protocol: "http/1.1", connections: 2000, text: sameText("GET /app/menu HTTP/1.1\r\n" + lines.String())},
		"HTTP2 headers that never end":   {protocol: "h2", connections: 2000, text: sameText(h2EndlessHeader())},
		"HTTP2 reads that wait":          {protocol: "h2", connections: 122, text: sameText(waits)},
		"HTTP2 unread answers":           {protocol: "h2", connections: 80, text: sameText(h2Streams(100, "GET", "/app/film", 0))},
		"HTTP2 short unread answers":     {protocol: "h2", connections: 200, text: sameText(h2Streams(100, "GET", "/app/menu", 0))},
		"HTTP2 unread refusals":          {protocol: "h2", connections: 200, text: sameText(h2Streams(250, "GET", "/app/menu", 0, "te", "x"))},
		"HTTP2 bodies that stop":         {protocol: "h2", connections: 400, text: sameText(h2Streams(1, "POST", "/-/run/app/probe.wasm", window)), invited: rest},
		"HTTP2 bodies that wait":         {protocol: "h2", connections: 400, text: sameText(h2Streams(1, "POST", "/-/run/app/probe.wasm", window, "tidewater-min-version", "99999999999", "prefer", "wait=60")), invited: rest},
		"HTTP2 bodies that nobody reads": {protocol: "h2", connections: 400, text: sameText(h2Streams(1<<20/window, "HEAD", "/app/menu", window, "tidewater-min-version", "99999999999", "prefer", "wait=60"))},
		"HTTP2 resets":                   {protocol: "h2", connections: 200, text: sameText(h2Resets(2500))},
		"HTTP2 pings and settings":       {protocol: "h2", connections: 100, text: sameText(h2Preface() + strings.Repeat(h2Frame(h2Ping, 0, 0, make([]byte, 8))+h2Frame(h2Settings, 0, 0, nil), 50_000))},
	}
	for i, name := range slices.Sorted(maps.Keys(attacks)) {
		if i%*lanes != *lane {
			continue
		}
		t.Run(name, func(t *testing.T) {
			unserved, small := withstand(t, attacks[name], module)
			if len(unserved) > 0 || !small {
				t.Fail()
			}
		})
	}
}

// Its busy loops take every core, so it must not run in parallel.
func TestStrangersDoNotStopTheRidersOfAStarvedBox(t *testing.T) {
	unread := h2Streams(100, "GET", "/app/menu", 0)
	a := attack{protocol: "h2", connections: 200, text: func(int) string { return unread }, busyLoops: 2 * runtime.NumCPU()}
	unserved, small := withstand(t, a, servicetest.Probe(t))
	if !small {
		t.Fatalf("the box took over %d MB", maxPeakMB)
	}
	if len(unserved) > 0 {
		t.Error("riders timed out")
	}
}

// A port's room grows with the machine, and so would any error in its accounts, which the small machine's fixed reserve could hide.
func TestStrangersKeepALargerBoxWithinItsMemory(t *testing.T) {
	a := attack{connections: 200, text: postText("probe.wasm", 8<<20, 7<<20), trickle: true, machineMB: 4 * maxPeakMB}
	unserved, small := withstand(t, a, servicetest.Probe(t))
	if len(unserved) > 0 || !small {
		t.Fail()
	}
}

// This burst is longer than a rider's patience on any machine.
func TestKnownIssueRidersWithinABurstOfHandshakesAreServedInTime(t *testing.T) {
	const waits = "GET /app/menu HTTP/1.1\r\nHost: box\r\nTidewater-Min-Version: 99999999999\r\nPrefer: wait=60\r\n\r\n"
	a := attack{protocol: "http/1.1", connections: 12_000, text: sameText(waits), hasOneThread: true}
	unserved, small := withstand(t, a, servicetest.Probe(t))
	if !small || slices.Contains(unserved, keptRiders) {
		t.Fatal("the box took too much memory, or failed riders who were connected")
	}
	var symptom error
	if len(unserved) > 0 {
		symptom = fmt.Errorf("on new connections, %q failed", unserved)
	}
	knownbug.Expect(t, "handshake-burst-delays-newcomers", symptom)
}

const keptRiders = "reads on kept connections"

// withstand names the kinds of rider of which under 99 in 100 were served, and reports whether the box stayed within its machine's memory.
func withstand(t *testing.T, a attack, module []byte) (unserved []string, small bool) {
	box := harness.Start(t, 3, 1).Boxes[0]
	menu := box.Publish("app/menu", harness.Noise("menu", 2000))
	clip := box.Publish("app/clip", harness.Noise("clip", 1<<20))
	box.Publish("app/film", harness.Noise("film", 50<<20))
	box.Publish("app/probe.wasm", module)
	var bs *browsers
	if a.protocol == "h3" {
		offerHTTP3(t, box, "app")
		bs = newBrowsers(t, "app")
		bs.headStart = chromiumsHeadStart
	}
	box.Kill()
	machineMB := cmp.Or(a.machineMB, maxPeakMB)
	box.Argv = slices.Concat([]string{"prlimit", fmt.Sprint("--nofile=", boxFiles)}, onSmallMachine(t, machineMB*1_000_000), box.Argv)
	if a.hasOneThread {
		box.Argv = append([]string{"env", "GOMAXPROCS=1"}, box.Argv...)
	}
	if a.protocol != "" {
		useTLS(t, box)
	}
	box.Start()
	if bs != nil {
		awaitOffer(t, box, "app")
	}
	transport := func(newConnection bool) http.RoundTripper {
		if bs != nil && newConnection {
			return closing{bs}
		} else if bs != nil {
			return bs
		}
		return &http.Transport{DisableKeepAlives: newConnection, ForceAttemptHTTP2: a.protocol == "h2", TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}
	}
	echo := box.URL + "/-/run/app/probe.wasm/echo"
	harness.Within(t, time.Minute, "the service runs", func() error {
		request, _ := http.NewRequest("POST", echo, bytes.NewReader(clip.Bytes))
		return send(&http.Client{Timeout: time.Minute, Transport: transport(true)}, request).Has(http.StatusOK)
	})
	kept := transport(false)
	if a.hasOneThread { // or their first handshake would be in the burst too
		request, _ := http.NewRequest("GET", box.URL+"/app/menu", nil)
		harness.Must(t, send(&http.Client{Transport: kept}, request).Has(http.StatusOK))
	}
	_, address, _ := strings.Cut(box.URL, "://")

	began := time.Now()
	ctx, stop := context.WithTimeout(t.Context(), attackTime)
	defer stop()
	var workers sync.WaitGroup
	for range a.busyLoops {
		loop := exec.CommandContext(ctx, "sh", "-c", "while :; do :; done")
		loop.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		workers.Go(func() { _ = loop.Run() }) // it ends by being killed
	}
	var stalls []judge.Span
	workers.Go(func() {
		for ctx.Err() == nil {
			if stall, stalled := napForStall(began); stalled {
				stalls = append(stalls, stall)
			}
		}
	})
	var opened atomic.Int64
	for i := range a.connections {
		workers.Go(func() {
			for ctx.Err() == nil {
				opened.Add(1)
				if bs != nil {
					a.occupyByHTTP3(ctx, address, i, bs.riders["app"])
				} else {
					a.occupy(ctx, address, i)
				}
			}
		})
	}

	// Each kind of rider asks 20 times a second, whatever became of the last time.
	riders := []struct {
		name, method, url string
		send, want        []byte
		newConnection     bool
		asked, failed     atomic.Int64
		waits             riderWaits
	}{
		{name: "small reads", method: "GET", url: box.URL + "/app/menu", want: menu.Bytes, newConnection: true},
		{name: keptRiders, method: "GET", url: box.URL + "/app/menu", want: menu.Bytes},
		{name: "large reads", method: "GET", url: box.URL + "/app/clip", want: clip.Bytes, newConnection: true},
		{name: "small calls", method: "POST", url: echo, send: menu.Bytes, want: menu.Bytes, newConnection: true},
		{name: "large calls", method: "POST", url: echo, send: clip.Bytes[:200_000], want: clip.Bytes[:200_000], newConnection: true},
	}
	for i := range riders {
		r := &riders[i]
		client := &http.Client{Timeout: riderPatience, Transport: kept}
		if r.newConnection {
			client.Transport = transport(true)
		}
		workers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
				workers.Go(func() {
					r.asked.Add(1)
					request, _ := http.NewRequest(r.method, r.url, bytes.NewReader(r.send))
					asked := time.Now()
					answer := send(client, request)
					r.waits.add(time.Since(asked))
					if (answer.Has(http.StatusOK) != nil || !bytes.Equal(answer.Body, r.want)) && r.failed.Add(1) <= shownFailures {
						t.Logf("one of the %s failed, %.2f s into the attack, after %.2f s: %d %v",
							r.name, asked.Sub(began).Seconds(), time.Since(asked).Seconds(), answer.Status, answer.Err)
					}
				})
			}
		})
	}
	workers.Wait()

	if a.machineMB != 0 && opened.Load() == int64(a.connections) {
		t.Error("no stranger was evicted, so the port was never full")
	}
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", box.PID))
	harness.Must(t, err)
	peakKB, _ := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
	report := fmt.Sprintf("%d connections opened, a peak of %d MB of %d; failed:", opened.Load(), peakKB*1024/1e6, machineMB)
	for i := range riders {
		r := &riders[i]
		report += fmt.Sprintf(" %d of %d %s (p99 %d ms),", r.failed.Load(), r.asked.Load(), r.name, r.waits.p99().Milliseconds())
		if 100*r.failed.Load() > r.asked.Load() {
			unserved = append(unserved, r.name)
		}
	}
	t.Logf("%s and the test itself stalled at %v", report, stalls)
	return unserved, peakKB*1024 <= machineMB*1e6
}

// riderWaits shows a verdict's margin. The verdict fails when the p99 reaches riderPatience.
type riderWaits struct {
	mu  sync.Mutex
	all []time.Duration
}

func (w *riderWaits) add(wait time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.all = append(w.all, wait)
}

func (w *riderWaits) p99() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	slices.Sort(w.all)
	return w.all[len(w.all)-1-len(w.all)/100]
}

// occupy holds one connection until the box ends it. It looks for that without reading.
func (a attack) occupy(ctx context.Context, address string, i int) {
	tcp, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	conn := tcp
	if err == nil {
		defer tcp.Close()
		defer context.AfterFunc(ctx, func() { tcp.Close() })()
		tcp.(*net.TCPConn).SetLinger(0)
		if a.protocol != "" {
			conn = tls.Client(tcp, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{a.protocol}})
		}
		_, err = io.WriteString(conn, a.text(i))
	}
	if err == nil && a.invited != "" {
		err = h2SendWhenInvited(conn, a.invited)
	}
	for time.Sleep(strangerPause); err == nil && !hungUp(tcp.(syscall.Conn)); time.Sleep(strangerPause) {
		if a.trickle {
			_, err = io.WriteString(conn, "x")
		}
	}
}

func hungUp(conn syscall.Conn) (gone bool) {
	raw, _ := conn.SyscallConn()
	err := raw.Control(func(fd uintptr) {
		events, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
		gone = events > 0
	})
	return gone || err != nil
}
