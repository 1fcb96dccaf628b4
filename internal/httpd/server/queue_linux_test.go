package server

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/httpd/connlimit"
)

func TestRequestsThatCanWaitTakeTurnsWithThoseThatCannot(t *testing.T) {
	const arrivals = "wwwwRRRw"
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	newcomers := make(chan pendingConn, len(arrivals))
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
		newcomers <- pendingConn{tcp: tcp}
	}

	waiting := newQueue(connlimit.New(connlimit.Limits{Connections: 100, Bytes: 1 << 30}), newcomers, new(lobby), new(lobby))
	var begun strings.Builder
	for range arrivals {
		n, _ := waiting.next()
		begun.WriteRune(kinds[n.tcp])
	}
	if begun.String() != "RwRwRwww" {
		t.Errorf("%s came, and were begun as %s", arrivals, &begun)
	}
}

func TestARiderWhoComesAfterABurstPassesItButAFloodDoesNot(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	passing, err := newLobby()
	if err != nil {
		t.Fatal(err)
	}
	defer passing.close()
	newcomers := make(chan pendingConn, 3*longLine)
	waiting := newQueue(connlimit.New(connlimit.Limits{Connections: 1000, Bytes: 1 << 30}), newcomers, new(lobby), passing)
	arrive := func() (tcp *net.TCPConn, hasPassed bool) {
		io.WriteString(dial(t, listener.Addr().String()), "xx")
		tcp, err := listener.AcceptTCP()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { tcp.Close() })
		tcp.Read(make([]byte, 1)) // so it has spoken
		n := pendingConn{tcp: tcp}
		hasPassed = waiting.letPass(&n)
		if !hasPassed {
			newcomers <- n
		}
		return tcp, hasPassed
	}
	for range 2 * longLine {
		arrive()
	}
	for range turnsPerPass {
		waiting.next()
	}

	rider, hasPassed := arrive()
	if _, anotherHasPassed := arrive(); !hasPassed || anotherHasPassed {
		t.Fatalf("with one pass, did the first take it? %v. And the second? %v", hasPassed, anotherHasPassed)
	}
	for len(passing.spoke) == 0 {
		time.Sleep(time.Millisecond)
	}
	if n, _ := waiting.next(); n.tcp != rider {
		t.Error("the rider was not the next to be begun")
	}
}
