package server

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/httpd/express"
)

const (
	// parkedBytes is roughly a parked request's goroutine, socket and places in line, beside its text.
	parkedBytes = 6 << 10
	// readAheadBytes is the most of a body that is read along with its header.
	readAheadBytes = 4 << 10
	// sealedBytes are TLS's buffers, which a parked connection keeps.
	sealedBytes = 24 << 10
	// mostReceivingAhead parked requests may have the kernel take megabytes of their bodies. That is memory too.
	mostReceivingAhead = 1000
)

// A parked request has been taken from net/http, and will be put back as if it had just been sent.
type parked struct {
	conn      net.Conn
	unread    []byte
	heldBytes int
	wait      func()
	kept      []api.Belonging
	// arrived is when the request first came, and away is how long it has been parked.
	arrived time.Time
	away    time.Duration
	// unwatch calls off the abandoning of a request whose connection ends on its way back.
	unwatch func() bool
}

// ParkedBytes implements api.Parker. An HTTP/2 stream can't be taken from its connection.
func (x *exchange) ParkedBytes() int {
	r := x.request
	if r.ProtoMajor != 1 || x.returned != nil {
		return 0
	}
	if r.TLS != nil {
		return x.heldWhileParked() + sealedBytes
	}
	return x.heldWhileParked()
}

// heldWhileParked counts the request's line twice, since the name that is kept is a part of it.
func (x *exchange) heldWhileParked() int {
	return parkedBytes + readAheadBytes + len(x.request.RequestURI) + len(headerOf(x.request))
}

// Park implements api.Parker.
func (x *exchange) Park(wait func(), keep ...api.Belonging) {
	p := &parked{heldBytes: x.heldWhileParked(), wait: wait, kept: keep, arrived: x.arrived}
	for _, belonging := range keep {
		belonging.Stow()
	}
	conn, buffered, err := http.NewResponseController(x.ResponseWriter).Hijack()
	if err != nil {
		p.abandon()
		panic(fmt.Errorf("park a request: %w", err))
	}
	readAhead, _ := buffered.Peek(buffered.Reader.Buffered()) // which can't fail
	p.conn = conn
	p.unread = append(headerOf(x.request), readAhead...)
	x.socket.Slot.Vouch(1)
	x.parking = p
	panic(http.ErrAbortHandler)
}

// headerOf writes out again what net/http has parsed, but for the names of trailers, which no handler reads.
func headerOf(r *http.Request) []byte {
	var text bytes.Buffer
	fmt.Fprintf(&text, "%s %s %s\r\nHost:%s\r\n", r.Method, r.RequestURI, r.Proto, r.Host)
	for _, encoding := range r.TransferEncoding {
		fmt.Fprintf(&text, "Transfer-Encoding:%s\r\n", encoding)
	}
	for name, values := range r.Header {
		for _, value := range values {
			fmt.Fprintf(&text, "%s:%s\r\n", name, value)
		}
	}
	text.WriteString("\r\n")
	return text.Bytes()
}

// keep waits with a parked request, and then gives it back to net/http.
func (s *Server) keep(p *parked) {
	socket := express.SocketOf(p.conn)
	began := time.Now()
	resume := express.Park(p.conn, p.unread, p.heldBytes)
	p.unread = nil
	if s.parked.Add(1) <= mostReceivingAhead {
		receiveAhead(socket)
	}
	p.wait()
	s.parked.Add(-1)
	p.away = time.Since(began)
	p.unwatch = context.AfterFunc(socket.Slot.Kept, p.abandon)
	socket.Returning = p
	resume()
	if !s.toHTTP.pass(p.conn) {
		socket.Close()
	}
}

// takeBack makes the exchange that of a parked request, if one is coming back on its connection.
func (x *exchange) takeBack() {
	p, isReturning := x.socket.Returning.(*parked)
	if !isReturning {
		return
	}
	x.socket.Returning = nil
	x.vouched++ // as Park did, and now for this handler to undo
	x.arrived = p.arrived
	if !p.unwatch() { // it has lost its place in line, and must not take effect out of turn
		panic(http.ErrAbortHandler)
	}
	x.returned = p
}

// Parked implements api.Parker.
func (x *exchange) Parked() (kept []api.Belonging, away time.Duration) {
	if x.returned == nil {
		return nil, 0
	}
	return x.returned.kept, x.returned.away
}

func (p *parked) abandon() {
	for _, belonging := range p.kept {
		belonging.Abandon()
	}
}
