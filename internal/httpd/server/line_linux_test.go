package server

import (
	"io"
	"net"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
)

func TestAPlaylistDoesNotPassItsSegmentInALongLine(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	l := numbered{line: newLine()}
	send := func(request string) object.Version {
		client, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		io.WriteString(client, request)
		tcp, err := listener.AcceptTCP()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { tcp.Close() })
		for isSilent := true; isSilent; time.Sleep(time.Millisecond) {
			_, isSilent = peek(tcp, make([]byte, 1))
		}
		l.last++
		l.join(pendingConn{tcp: tcp, fence: l.last})
		return l.last
	}
	l.arrive(10 * longLine)
	segment := send("PUT /live/7.ts HTTP/1.1\r\n")
	playlist := send("PUT /live/index.m3u8 HTTP/1.1\r\n")
	read := send("GET /live/index.m3u8 HTTP/1.1\r\n")
	turns := map[object.Version]int{}
	for turn := 1; !l.isEmpty(); turn++ {
		turns[l.next()] = turn
	}
	if turns[playlist] < turns[segment] || turns[read] > turnsPerPass {
		t.Errorf("the segment had turn %d, its playlist %d, and a later read %d", turns[segment], turns[playlist], turns[read])
	}
}
