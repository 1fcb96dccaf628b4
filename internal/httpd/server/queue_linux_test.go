package server

import (
	"io"
	"net"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/httpd/connlimit"
)

func TestRequestsThatCanWaitTakeTurnsWithThoseThatCannot(t *testing.T) {
	const arrivals = "wwwwRRRw"
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	waiting := newQueue(connlimit.New(connlimit.Limits{Connections: 100, Bytes: 1 << 30}), nil)
	kinds := map[*net.TCPConn]rune{}
	for _, kind := range arrivals {
		header := map[rune]string{'w': "Prefer: wait=60\r\n"}[kind]
		io.WriteString(dial(t, listener.Addr().String()), "xGET / HTTP/1.1\r\n"+header+"\r\n")
		tcp, err := listener.AcceptTCP()
		if err != nil {
			t.Fatal(err)
		}
		defer tcp.Close()
		tcp.Read(make([]byte, 1)) // so the request has come
		kinds[tcp] = kind
		waiting.line.join(pendingConn{tcp: tcp})
	}

	var begun strings.Builder
	for range arrivals {
		n, _, _ := waiting.next()
		begun.WriteRune(kinds[n.tcp])
	}
	if begun.String() != "RwRwRwww" {
		t.Errorf("%s came, and were begun as %s", arrivals, &begun)
	}
}
