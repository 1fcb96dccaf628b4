package exchange

import (
	"crypto/tls"
	"io"
	"net/http"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/httpd/connlimit"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

const (
	// handlerBytes is roughly a handler's stack, and what it keeps while it waits. standardBytes is added for an http.Handler.
	handlerBytes  = 20 << 10
	standardBytes = 14 << 10
	// usualFields is the most for which a recycled Request keeps room.
	usualFields = 64
)

// A Conn is a transport's side of a connection. Any goroutine may call its methods.
type Conn interface {
	Account() *connlimit.Slot
	// Describe gives the client's address, and the state of TLS or nil.
	Describe() (client string, state *tls.ConnectionState)
	// HungUp reports whether the client is known to have closed the connection.
	HungUp() bool
	// ShowsLeaving reports whether that is known as soon as it has reached the box, even if the client was killed.
	ShowsLeaving() bool
	// SinceData is how long ago bytes last reached the box. HasReceived is false if the kernel won't say.
	SinceData() time.Duration
	HasReceived() bool
	// ExpectPublisher is for a client that has shown a token, and may send many requests and close without reading.
	ExpectPublisher()
	// Handshaking is nil once the handshake is over. Until then a request may be a replay, and the channel is closed when it can't be.
	Handshaking() <-chan struct{}
}

// A Stream is a protocol's side of one exchange.
type Stream interface {
	// Send sends the head, unless that is nil, and then up to a chunk of the body. It keeps neither.
	Send(head *Head, body []byte, isLast bool) error
	// Inform sends an interim status.
	Inform(status int)
	// SetReadDeadline limits the wait for the request's body. Any goroutine may call it, and the next two.
	SetReadDeadline(time.Time) error
	// WillWait says that the handler is about to wait for something.
	WillWait()
	// MayHaveLeft reports whether the client's leaving may be among the bytes that had reached the box at the call, or behind them.
	MayHaveLeft() bool
	// SaidGoodbye reports whether the client has left in a way that neither its socket nor the request's context shows.
	SaidGoodbye() bool
}

// An Exchange is a request's context and its api.Client. Those may outlast it, so it is never used again.
type Exchange struct {
	// Request is for the adapter to fill in before Serve. It is gone after Close.
	Request *Request

	port   *Port
	conn   Conn
	slot   *connlimit.Slot
	stream Stream
	parts  *parts
	// readable is the soonest that the request could have been read, and opened is when it was.
	readable, opened time.Time
	// rationed is how long it waited to be taken up, which is as if it had lain unread.
	rationed time.Duration
	// fence is what the connection's was at the opening.
	fence                 object.Version
	isMultiplexed, isRead bool
	// isDirect is set if a Reader has the request.
	isDirect, isSigned bool
	// try is the number that the client gave this try, or zero.
	try           uint8
	held, vouched atomic.Int64
	// layUnread is how long before opened the request had reached the box, at least.
	layUnread time.Duration

	watch
}

// parts is the memory that exchanges pass on to each other.
type parts struct {
	request  Request
	response Response
}

var spareParts = sync.Pool{New: func() any { return new(parts) }}

// Open begins an exchange. Each of a connection's must be opened at a later time than the last, since that orders their writes.
// readable is when the connection was last seen to have nothing to read, or zero.
func (x *Exchange) Open(port *Port, conn Conn, stream Stream, readable, opened time.Time) {
	x.port = port
	x.conn = conn
	x.slot = conn.Account()
	x.stream = stream
	x.readable = readable
	x.opened = opened
	x.fence = object.Version(x.slot.Fence.Load())
	x.parts = spareParts.Get().(*parts)
	x.Request = &x.parts.request
	x.parts.response.x = x
}

// Close ends the exchange, whether or not it was served.
func (x *Exchange) Close() {
	x.Cancel()
	p := x.parts
	x.parts = nil
	x.Request = nil
	if p.response.isStandard || cap(p.request.Fields) > usualFields { // an http.Handler may have left a goroutine with its writer
		return
	}
	clear(p.request.Fields)
	p.request = Request{Fields: p.request.Fields[:0]}
	p.response.reset()
	spareParts.Put(p)
}

// Serve has the frontend answer the request, and reports whether the whole answer was sent. rationed is from Port.TakeUp.
func (x *Exchange) Serve(rationed time.Duration) (isWhole bool) {
	r := x.Request
	r.indexFields()
	x.isMultiplexed = r.Major > 1
	x.isRead = r.IsRead()
	reader := x.port.reader
	x.isDirect = x.isRead && reader != nil && len(r.Path) > 0 && r.Path[0] == '/' && reader.Takes(r.Path)
	x.rationed = rationed
	x.try = r.try()
	if x.isRead && rationed > latePoll && (x.Err() != nil || x.conn.HungUp()) {
		return false
	}
	bytes := handlerBytes + r.HeaderBytes()
	if !x.isDirect {
		bytes += standardBytes + mappedBytes*len(r.Fields)
	}
	x.hasWholeRequest.Store(r.Body == nil)
	x.slot.Begin(r.Body == nil)
	x.Hold(bytes)
	if !x.isRead {
		x.noteArrival()
		defer x.port.Fences.Attend()()
	}
	isWhole = x.handle() && x.parts.response.finish()
	x.slot.Hold(-int(x.held.Swap(0)))
	x.Unvouch()
	if x.isSigned {
		x.slot.Sign(-1)
	}
	x.slot.End()
	return isWhole
}

// Refuse answers a request that no frontend should see.
func (x *Exchange) Refuse(status int) (isWhole bool) {
	x.slot.Hold(handlerBytes)
	defer x.slot.Hold(-handlerBytes)
	w := &x.parts.response
	reply.Unreadable(w, status)
	return w.finish()
}

// handle reports whether the handler returned.
func (x *Exchange) handle() (returned bool) {
	w := &x.parts.response
	defer func() {
		fault := recover()
		if fault != nil && fault != http.ErrAbortHandler {
			client, _ := x.conn.Describe()
			x.port.Log.Error("a request panicked", "client", client, "err", fault, "stack", string(debug.Stack()))
		}
		x.record()
	}()
	x.offerHTTP3(w)
	x.holdBackEarlyProof()
	if err := x.checkCredential(); err != nil {
		x.isDirect = false
		x.handleStandard(w, refuser{err})
	} else if x.isDirect {
		x.port.reader.ServeRead(x, w, x.Request)
		if w.IsPassedOn {
			x.isDirect = false
			x.Hold(standardBytes + mappedBytes*len(x.Request.Fields))
			x.handleStandard(w, x.port.Handler)
		}
	} else if x.Request.Method != http.MethodOptions || x.Request.Target != "*" { // which asks only whether the server is there
		x.handleStandard(w, x.port.Handler)
	}
	return true
}

func (x *Exchange) handleStandard(w *Response, handler http.Handler) {
	x.mustOutlastHandshake()
	w.isStandard = true
	bare := x.Request.standard()
	r := bare.WithContext(api.WithClient(x, x))
	r.RemoteAddr, r.TLS = x.conn.Describe()
	if x.Request.Body != nil {
		r.Body = io.NopCloser(body{from: x.Request.Body, x: x})
	}
	if finder, ok := handler.(bucketFinder); ok {
		w.Bucket = finder.BucketOf(r)
	}
	handler.ServeHTTP(w, r)
}

// offerHTTP3 names the port that the client has dialled, which a router may have forwarded to another.
func (x *Exchange) offerHTTP3(w *Response) {
	if x.port.OffersHTTP3 == nil || !x.port.OffersHTTP3(x.Request) {
		return
	}
	const lifetime = `"; ma=604800` // a week, since it is returning riders who gain
	offer := `h3=":443` + lifetime
	_, text, _ := strings.Cut(x.Request.First("Host"), ":")
	if port, err := strconv.ParseUint(text, 10, 16); err == nil {
		offer = `h3=":` + strconv.FormatUint(port, 10) + lifetime
	}
	w.Add("Alt-Svc", offer)
}

// A body tells the connection's slot of its progress and of its end, after which the client has done its part.
type body struct {
	from io.Reader
	x    *Exchange
}

func (b body) Read(p []byte) (int, error) {
	slot := b.x.slot
	slot.AwaitClient(0)
	n, err := b.from.Read(p)
	slot.Resume(0)
	slot.Moved(n)
	if err == io.EOF {
		slot.WaitsForBox(true)
	}
	if err != nil {
		b.x.hasWholeRequest.Store(true)
	}
	return n, err
}
