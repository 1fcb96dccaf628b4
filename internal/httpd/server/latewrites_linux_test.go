package server

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/httpd/connlimit"
	"harborline.example/tidewater/internal/httpd/exchange"
)

func TestWritesThatAreLateAtThePortAreTurnedAwayOnlyInAFloodThatIsFailing(t *testing.T) {
	for name, c := range map[string]struct {
		writes                            int
		isRefusing, haveLeft, wantRefused bool
	}{
		"a burst":                       {writes: 2 * floodWrites},
		"a few among refused reads":     {writes: floodWrites, isRefusing: true},
		"a flood that the gate refuses": {writes: 2 * floodWrites, isRefusing: true, wantRefused: true},
		"a flood whose clients give up": {writes: 2 * floodWrites, haveLeft: true, wantRefused: true},
	} {
		t.Run(name, func(t *testing.T) {
			listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
			if err != nil {
				t.Fatal(err)
			}
			defer listener.Close()
			waiting := newQueue(connlimit.New(connlimit.Limits{Connections: 1000, Bytes: 1 << 30}), nil)
			clients := map[*net.TCPConn]net.Conn{}
			for range c.writes {
				client := dial(t, listener.Addr().String())
				io.WriteString(client, "xPUT /live/1 HTTP/1.1\r\nContent-Length: 1\r\n\r\n1")
				tcp, err := listener.AcceptTCP()
				if err != nil {
					t.Fatal(err)
				}
				defer tcp.Close()
				tcp.Read(make([]byte, 1)) // so the request has come
				if c.haveLeft {
					client.(*net.TCPConn).CloseWrite()
				}
				clients[tcp] = client
				waiting.line.join(pendingConn{tcp: tcp, accepted: time.Now().Add(-headerTimeout)})
			}
			waiting.line.close()

			r := &rounds{Server: &Server{timeouts: exchange.Timeouts{Header: headerTimeout}}}
			if c.isRefusing {
				r.refusedAt = time.Now()
			}
			r.rounds = r
			begun := 0
			for n, first, open := waiting.next(); open; n, first, open = waiting.next() {
				if !r.refuse(n, first) {
					delete(clients, n.tcp)
					begun++
				}
			}
			if (begun < c.writes) != c.wantRefused {
				t.Fatalf("%d of %d were begun", begun, c.writes)
			}
			for _, client := range clients {
				answer, _ := io.ReadAll(client)
				if !strings.HasPrefix(string(answer), "HTTP/1.1 503") {
					t.Errorf("one that was not begun was told %q", answer)
				}
			}
		})
	}
}
