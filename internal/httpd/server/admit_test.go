package server

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"runtime/metrics"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"harborline.example/tidewater/internal/httpd/connlimit"
	"harborline.example/tidewater/internal/httpd/exchange"
	"harborline.example/tidewater/internal/sys/lap"
)

// aCrowd is a frontend that gives each connection one answer in each of the port's rounds, as a starved box does.
type aCrowd struct {
	http.Handler
	riders int
	// allHeard gets how many answers had been given when the last rider had its first.
	allHeard chan int

	mu      sync.Mutex
	heard   map[string]bool
	answers int
}

// crowdPatience is long, since a crowd's own work shares the port's one thread. Fairness is judged by a count of answers.
const crowdPatience = 5 * time.Minute

// ownTime is how long this process's threads have run, and its scheduler has had nothing to run. With one processor,
// that grows at least as fast as the clock of an idle machine would, and other programs can neither add to it nor hide any of it.
func ownTime(t *testing.T) time.Duration {
	runtime.GC() // which brings the metric up to date
	idle := []metrics.Sample{{Name: "/cpu/classes/idle:cpu-seconds"}}
	metrics.Read(idle)
	var usage syscall.Rusage
	err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	if err != nil {
		t.Fatal(err)
	}
	ran := time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	return ran + time.Duration(idle[0].Value.Float64()*float64(time.Second))
}

// startOwnClock gives a function that fails the test if its ownTime has grown by over limit.
func startOwnClock(t *testing.T, limit time.Duration) (check func()) {
	began := ownTime(t)
	return func() {
		took := ownTime(t) - began
		t.Logf("all were heard in %v", took)
		if took > limit {
			t.Errorf("the last rider was heard only after %v", took)
		}
	}
}

func (c *aCrowd) Takes(string) bool { return true }

// TakeUp waits in the runtime's poller. A crowd that only yielded would leave the sockets to the runtime's
// monitor thread, and a round would have as many answers as a busy machine made that thread wait for.
func (c *aCrowd) TakeUp() time.Duration {
	round, err := lap.New()
	if err != nil {
		panic(err)
	}
	defer round.Close()
	round.Pass()
	return 0
}

func (c *aCrowd) ServeRead(_ context.Context, w *exchange.Response, r *exchange.Request) {
	w.Add("Content-Length", "0")
	c.mu.Lock()
	defer c.mu.Unlock()
	c.answers++
	if c.heard[r.Path] {
		return
	}
	c.heard[r.Path] = true
	if len(c.heard) == c.riders {
		c.allHeard <- c.answers
	}
}

func TestRidersWhoKeepAskingDoNotShutNewcomersOut(t *testing.T) {
	const (
		riders   = 800
		requests = 100
		// With batches that grow, each rider has had about three answers by then. With batches of 16 it is 25.
		fairAnswers = 10 * riders
	)
	if runtime.GOOS != "linux" {
		t.Skip("the kernel must queue all the riders before the port is served")
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	s, err := Listen("127.0.0.1:0", connlimit.Limits{Connections: 2 * riders, Bytes: 1 << 30}, nil, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	for i := range riders {
		io.WriteString(dial(t, s.Addr().String()), strings.Repeat(get("/"+strconv.Itoa(i)), requests))
	}
	s.slowRound = time.Hour // the port is not full, however slow the machine
	s.timeouts.Header = crowdPatience
	crowd := &aCrowd{riders: riders, allHeard: make(chan int, 1), heard: map[string]bool{}}
	stopped := make(chan error)
	go func() { stopped <- s.Serve(t.Context(), crowd) }()
	t.Cleanup(func() { <-stopped })

	defer startOwnClock(t, headerTimeout)()
	if answers := <-crowd.allHeard; answers > fairAnswers {
		t.Errorf("the last of %d riders was heard only after %d answers to the others", riders, answers)
	}
}

func TestRidersWhoKeepAskingDoNotShutTLSNewcomersOut(t *testing.T) {
	const (
		riders   = 800
		requests = 100
		// fairAnswers allows each rider more than in plain HTTP, for the rounds that a handshake takes.
		fairAnswers = 15 * riders
	)
	if runtime.GOOS != "linux" {
		t.Skip("the kernel must queue all the riders before the port is served")
	}
	donor := httptest.NewTLSServer(nil) // only for its certificate
	defer donor.Close()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	secure := &tls.Config{Certificates: donor.TLS.Certificates}
	s, err := Listen("127.0.0.1:0", connlimit.Limits{Connections: 2 * riders, Bytes: 1 << 30}, secure, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	for i := range riders {
		conn := tls.Client(dial(t, s.Addr().String()), &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519}})
		go io.WriteString(conn, strings.Repeat(get("/"+strconv.Itoa(i)), requests))
	}
	s.slowRound = time.Hour // the port is not full, however slow the machine
	s.timeouts.Header = crowdPatience
	crowd := &aCrowd{riders: riders, allHeard: make(chan int, 1), heard: map[string]bool{}}
	stopped := make(chan error)
	go func() { stopped <- s.Serve(t.Context(), crowd) }()
	t.Cleanup(func() { <-stopped })

	defer startOwnClock(t, 2*headerTimeout)()
	select {
	case answers := <-crowd.allHeard:
		if answers > fairAnswers {
			t.Errorf("the last of %d riders was heard only after %d answers to the others", riders, answers)
		}
	case <-time.After(crowdPatience):
		t.Error("some riders were never heard")
	}
}

func TestBatchesOfHandshakesLeaveTheRidersTheirRoom(t *testing.T) {
	const (
		riders = 500
		// connectionBytes is what a TLS connection holds in mid-request.
		connectionBytes = 56 << 10
		// rounds is how many batches a starved box may begin before the first has been answered.
		rounds = 20
	)
	s := &Server{secure: new(tls.Config), limiter: connlimit.New(connlimit.Limits{Connections: 10_000, Bytes: 80 << 20})}
	connect := func(connections int) {
		for range connections {
			conn, _ := net.Pipe()
			s.limiter.Admit(conn, time.Now(), connectionBytes)
		}
	}
	connect(riders)
	for range rounds {
		batch, _ := judge(round{answers: riders, roomFor: int(s.limiter.FreeBytes()) / s.newcomerBytes()})
		connect(batch)
	}
	if _, _, evicted := s.limiter.Stats(); evicted > 0 {
		t.Errorf("%d connections were evicted for newcomers who could have waited", evicted)
	}
}
