package server

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/sys/knownbug"
)

// tunnelBytes is the largest datagram that an MTU of 1400 lets through.
const tunnelBytes = 1372

// A route carries one rider's datagrams. Once it is narrow, it drops those that no tunnel would take.
type route struct {
	net.PacketConn
	isNarrow              atomic.Bool
	largeCarried, dropped atomic.Int64
}

func (r *route) carry(box net.Addr) {
	var rider net.Addr
	datagram := make([]byte, 64<<10)
	for {
		n, from, err := r.ReadFrom(datagram)
		switch {
		case err != nil:
			return
		case from.String() != box.String():
			rider = from
			r.WriteTo(datagram[:n], box)
		case n <= tunnelBytes:
			r.WriteTo(datagram[:n], rider)
		case r.isNarrow.Load():
			r.dropped.Add(1)
		default:
			r.largeCarried.Add(1)
			r.WriteTo(datagram[:n], rider)
		}
	}
}

func TestKnownIssueAnHTTP3RiderIsServedAfterItsPathNarrows(t *testing.T) {
	t.Parallel()
	p := newQUICPort(t, ampleRoom)
	p.handle = func(_ context.Context, w http.ResponseWriter, _ string, _ io.Reader) { w.Write(make([]byte, 100_000)) }
	box, err := net.ResolveUDPAddr("udp", p.serve().Addr().String())
	must(t, err)
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	must(t, err)
	defer socket.Close()
	path := &route{PacketConn: socket}
	go path.carry(box)
	conn, err := newRider().Dial(t.Context(), socket.LocalAddr().String())
	must(t, err)
	defer conn.Close()
	read := func(patience time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		request, _ := http.NewRequestWithContext(ctx, "GET", "https://"+offeredHost+"/map", nil)
		answer, err := conn.RoundTrip(request)
		if err == nil {
			_, err = io.Copy(io.Discard, answer.Body)
		}
		return err
	}
	const moreThanProbes = 100
	for reads := 0; reads < 1000 && path.largeCarried.Load() < moreThanProbes; reads++ {
		must(t, read(time.Minute))
	}
	path.isNarrow.Store(true)
	var symptom error
	if err := read(3 * time.Second); err != nil {
		until(t, "a datagram has been too large", func() bool { return path.dropped.Load() > 0 })
		symptom = fmt.Errorf("%d datagrams were too large: %w", path.dropped.Load(), err)
	}
	knownbug.Expect(t, "http3-rider-hangs-when-its-path-narrows", symptom)
}
