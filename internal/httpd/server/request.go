package server

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/httpd/express"
	"harborline.example/tidewater/internal/object"
)

const (
	// requestBytes is roughly a handler's stack, and what net/http keeps for it.
	requestBytes = 16 << 10
	// streamBytes is added in HTTP/2, where each request has a goroutine and buffers of its own.
	streamBytes = 20 << 10
	// maxTrailerLines is as many as HTTP/2 lets into one header, where each counts for 32 bytes or more.
	maxTrailerLines = express.MaxHeaderBytes / 32
)

type socketKey struct{}

// withSocket is net/http's ConnContext.
func withSocket(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, socketKey{}, express.SocketOf(conn))
}

// betweenRequests is net/http's ConnState.
func betweenRequests(conn net.Conn, state http.ConnState) {
	if state == http.StateIdle {
		express.SocketOf(conn).ExpectHeader()
	}
}

// accounted charges each of net/http's requests to its connection's slot, and records its answer.
func (s *Server) accounted(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		x := &exchange{ResponseWriter: w}
		x.peer = peer{socket: r.Context().Value(socketKey{}).(*express.Socket), fences: s.fences, request: r.Context(), arrived: time.Now(), isStream: r.ProtoMajor > 1}
		x.stallTimeout = s.answerTimeout
		x.stopWaiting() // net/http's own limit would count the handler's time too
		x.takesInterims = r.ProtoAtLeast(1, 1)
		isFirst := x.socket.Slot.Begin()
		if isFirst {
			x.arrived = x.socket.Slot.Accepted
		}
		defer x.end()
		bytes := requestBytes + headerBytes(r)
		if r.ProtoMajor == 2 {
			r.TLS = x.socket.HiddenTLS
			x.window = express.WindowBytes
			if r.ContentLength >= 0 {
				x.window = int(min(r.ContentLength, express.WindowBytes))
			}
			bytes += streamBytes + min(x.window, maxFrameBytes) // one byte of a body takes a frame's buffer
			if r.Trailer != nil {                               // the stream keeps those that are announced, and then any that come
				bytes += express.HeaderLineBytes * (len(r.Trailer) + maxTrailerLines)
			}
		}
		r.Trailer = nil // which no handler reads
		x.opening = x.socket.Parsed()
		x.Hold(bytes)
		x.socket.ExpectBody(x.window)
		if r.ProtoMajor == 2 && r.Method == http.MethodGet {
			x.awaitTurn()
		}
		defer s.Record.netHTTP(next, x, r)
		x.socket.Slot.WaitsForBox(r.ContentLength == 0)
		// net/http says "100 Continue" only before a body. botocore, without one, misreads the next upload's answer on that connection.
		if r.ContentLength == 0 && r.Proto == "HTTP/1.1" && strings.EqualFold(r.Header.Get("Expect"), "100-continue") {
			w.WriteHeader(http.StatusContinue)
		}
		original := r
		r = r.WithContext(api.WithClient(r.Context(), x))
		r.Body = body{ReadCloser: r.Body, x: x, original: original}
		if r.Method != http.MethodOptions || r.RequestURI != "*" { // which asks only whether the server is there
			next.ServeHTTP(x, r)
		}
		if x.vouched > 0 {
			x.beforeAnswer()
		}
		x.sendRest(r)
	})
}

// headerBytes is roughly the memory that net/http has made of a request's header.
func headerBytes(r *http.Request) int {
	bytes := len(r.Method) + len(r.Host) + len(r.RequestURI)
	for name, values := range r.Header {
		bytes += len(name)
		for _, value := range values {
			bytes += express.HeaderLineBytes + len(value)
		}
	}
	return bytes
}

// A body notes its own end, after which the client has done its part.
type body struct {
	io.ReadCloser
	x *exchange
	// original is where net/http puts the trailers that follow the body.
	original *http.Request
}

func (b body) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if err == io.EOF {
		b.original.Trailer = nil
		b.x.freeWindow()
		b.x.socket.Slot.WaitsForBox(true)
	}
	return n, err
}

// An exchange is one request's api.Client and http.ResponseWriter. Only the handler's own goroutine may change it.
type exchange struct {
	http.ResponseWriter
	peer
	stallTimeout  time.Duration
	held, vouched int
	window        int // how much of its body may come unasked
	status        int
	bodyBytes     int64
	takesInterims bool // HTTP/1.0 has none
}

func (x *exchange) Kept() context.Context { return x.socket.Slot.Kept }

func (x *exchange) Hold(bytes int) {
	x.held += bytes
	x.socket.Slot.Hold(bytes)
}

func (x *exchange) freeWindow() {
	if x.window > 0 {
		x.socket.ExpectBody(-x.window)
		x.window = 0
	}
}

func (x *exchange) Vouch() {
	x.freeWindow() // a publisher's many streams share one, and must not crowd riders out
	x.vouched++
	x.socket.Slot.Vouch(1)
	x.socket.OutliveClient()
	receiveAhead(x.socket)
}

func (x *exchange) Unvouch() {
	x.socket.Slot.Vouch(-x.vouched)
	x.vouched = 0
}

// awaitTurn spends nothing on a read until its client takes the earlier answers, and drops it if the connection has gone.
func (x *exchange) awaitTurn() {
	slot := x.socket.Slot
	slot.Backlog.AwaitTurn(slot.Kept)
	if slot.Kept.Err() != nil {
		panic(http.ErrAbortHandler)
	}
}

// awaitClient comes before whatever may wait for the client to read, and limits that wait. No handler need do so itself.
func (x *exchange) awaitClient() {
	x.socket.Slot.WaitsForBox(false)
	_ = http.NewResponseController(x.ResponseWriter).SetWriteDeadline(time.Now().Add(x.stallTimeout)) // the client has gone
}

// stopWaiting lifts the limit, which in HTTP/2 would end the stream even with nothing being written.
func (x *exchange) stopWaiting() {
	_ = http.NewResponseController(x.ResponseWriter).SetWriteDeadline(time.Time{}) // the client has gone
}

func (x *exchange) resume() {
	x.stopWaiting()
	x.socket.Slot.WaitsForBox(true)
}

// sendRest limits the wait for what net/http has buffered. In HTTP/2 it does the waiting too. Left to itself, net/http would wait
// after the request's account was closed, and each short answer that nobody read would keep a goroutine for free.
func (x *exchange) sendRest(r *http.Request) {
	x.awaitClient()
	if r.ProtoMajor == 2 {
		_ = http.NewResponseController(x.ResponseWriter).Flush() // the client has gone
	}
}

// FlushError is for http.ResponseController.
func (x *exchange) FlushError() error {
	x.awaitClient()
	defer x.resume()
	return http.NewResponseController(x.ResponseWriter).Flush()
}

func (x *exchange) end() {
	x.freeWindow()
	x.socket.Slot.Hold(-x.held)
	x.Unvouch()
	x.socket.Slot.End()
}

// Write holds p for as long as the client takes over it, and goes in pieces so that its progress shows.
func (x *exchange) Write(p []byte) (written int, err error) {
	x.socket.Slot.WaitsForBox(false)
	defer x.resume()
	x.Hold(len(p))
	defer x.Hold(-len(p))
	for { // at least once, since even an empty write sends the header
		piece := p[written:min(written+object.ChunkBytes, len(p))]
		x.socket.Slot.Backlog.Add(len(piece))
		x.awaitClient()
		var n int
		n, err = x.ResponseWriter.Write(piece)
		x.socket.Slot.Backlog.Taken(len(piece))
		written += n
		if err != nil || written >= len(p) {
			break
		}
	}
	x.bodyBytes += int64(written)
	return written, err
}

func (x *exchange) WriteHeader(status int) {
	x.status = status
	x.ResponseWriter.WriteHeader(status)
}

// Speculative is for reply.Speculative.
func (x *exchange) Speculative() { x.socket.Slot.WaitsForBox(false) }

// ForfeitGrace is for reply.Speculative too.
func (x *exchange) ForfeitGrace() { x.socket.Slot.ForfeitGrace() }

// Processing implements api.Interim.
func (x *exchange) Processing() {
	if x.takesInterims {
		x.ResponseWriter.WriteHeader(http.StatusProcessing)
	}
}

// Unwrap is for http.ResponseController.
func (x *exchange) Unwrap() http.ResponseWriter { return x.ResponseWriter }
