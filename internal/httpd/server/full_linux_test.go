package server

import (
	"bufio"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/httpd/connlimit"
)

func TestAFullPortServesOrRefusesEachNewcomerAndKeepsNoneWaiting(t *testing.T) {
	const (
		riders   = 800
		requests = 100
		// As at a port that is not full. With nobody refused, each rider has had about 25.
		fairAnswers = 10 * riders
	)
	donor := httptest.NewTLSServer(nil) // only for its certificate
	defer donor.Close()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for name, secure := range map[string]*tls.Config{"plain": nil, "TLS": {Certificates: donor.TLS.Certificates}} {
		t.Run(name, func(t *testing.T) {
			s, err := Listen("127.0.0.1:0", connlimit.Limits{Connections: 2 * riders, Bytes: 1 << 30}, secure, slog.New(slog.DiscardHandler))
			if err != nil {
				t.Fatal(err)
			}
			// Every round is slow, and every wait long, however fast the machine.
			s.slowRound = 0
			s.lineTime = 0
			s.timeouts.Header = crowdPatience
			var waiting sync.WaitGroup
			var refused atomic.Int64
			for i := range riders {
				conn := dial(t, s.Addr().String())
				conn.SetDeadline(time.Now().Add(crowdPatience))
				if secure != nil {
					conn = tls.Client(conn, &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519}})
				}
				waiting.Go(func() {
					io.WriteString(conn, strings.Repeat(get("/"+strconv.Itoa(i)), requests))
					if isRefused(t, conn) {
						refused.Add(1)
					}
				})
			}
			crowd := &aCrowd{riders: riders, allHeard: make(chan int, 1), heard: map[string]bool{}}
			stopped := make(chan error)
			go func() { stopped <- s.Serve(t.Context(), crowd) }()
			t.Cleanup(func() { <-stopped })
			waiting.Wait()

			crowd.mu.Lock()
			defer crowd.mu.Unlock()
			if crowd.answers > fairAnswers || refused.Load() == 0 || len(crowd.heard) < leastBatch {
				t.Errorf("%d riders were heard and %d refused, by the time of %d answers", len(crowd.heard), refused.Load(), crowd.answers)
			}
		})
	}
}

// isRefused reads a connection's first answer, which must be a success or a well-formed refusal.
func isRefused(t *testing.T, conn net.Conn) bool {
	answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		if !strings.Contains(err.Error(), "tls: internal error") {
			t.Error(err)
		}
		return true
	}
	if answer.StatusCode == http.StatusOK {
		return false
	}
	_, err = io.ReadAll(answer.Body)
	if err != nil || answer.StatusCode != http.StatusServiceUnavailable || answer.Header.Get("Retry-After") == "" || answer.Header.Get("Content-Type") != "application/problem+json" {
		t.Errorf("a refusal is %v, %v", answer, err)
	}
	return true
}

func TestNoPortKeepsAReadOrAHandshakeInLineForLongerThanItWaitsForHeaders(t *testing.T) {
	const patient = "GET / HTTP/1.1\r\nHost: box\r\nPrefer: wait=60\r\n\r\n"
	for text, wantsRefusal := range map[string]bool{get("/"): true, patient: true, handshakeRecord + "hello": true, putOf(1): false} {
		s, err := Listen("127.0.0.1:0", connlimit.Limits{Connections: 10, Bytes: 1 << 30}, nil, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		s.rounds = &rounds{Server: s, isOverloaded: func() bool { return false }}
		io.WriteString(dial(t, s.Addr().String()), text)
		n := pendingConn{accepted: time.Now().Add(-headerTimeout)}
		n.tcp, err = s.listener.AcceptTCP()
		if err != nil {
			t.Fatal(err)
		}
		defer n.tcp.Close()
		for !hasUnread(n.tcp) {
			time.Sleep(time.Millisecond)
		}
		if s.isOverdue(n) {
			t.Error("a connection that has only just spoken is overdue")
		}
		s.timeouts.Header = 10 * time.Millisecond
		time.Sleep(5 * s.timeouts.Header) // the kernel's clock is coarse
		waiting := &queue{limiter: s.limiter}
		waiting.giveSlot(&n)
		if s.refuse(n, []byte(text)) != wantsRefusal {
			t.Errorf("is %q refused? %v", text, !wantsRefusal)
		}
	}
}

func TestARetryThatIsTurnedAwayUnreadIsToldToAskNoOtherBox(t *testing.T) {
	for header, want := range map[string]string{"": "", "Tidewater-Try: 2\r\n": "later"} {
		s, err := Listen("127.0.0.1:0", connlimit.Limits{Connections: 10, Bytes: 1 << 30}, nil, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		client := dial(t, s.Addr().String())
		request := "GET / HTTP/1.1\r\nHost: box\r\n" + header + "\r\n"
		io.WriteString(client, request)
		var n pendingConn
		n.tcp, err = s.listener.AcceptTCP()
		if err != nil {
			t.Fatal(err)
		}
		(&queue{limiter: s.limiter}).giveSlot(&n)
		turnAway(n, []byte(request))
		answer, err := http.ReadResponse(bufio.NewReader(client), nil)
		if err != nil || answer.Header.Get("Tidewater-Retry") != want {
			t.Errorf("with %q it got %v, %v", header, answer, err)
		}
	}
}
