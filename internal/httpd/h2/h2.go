// Package h2 adapts HTTP/2 to package exchange. x/net's Framer and HPACK decoder parse all that a client sends.
//
// One goroutine at a time reads a connection. It takes in all the frames that have come, answers their reads itself, and sends
// the answers together. If one of those reads waits, another goroutine takes over the reading (turns.go).
// Answers share the connection a chunk at a time, and their starts go first (send.go).
package h2

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"harborline.example/tidewater/internal/httpd/exchange"
	"harborline.example/tidewater/internal/httpd/fieldlist"
	"harborline.example/tidewater/internal/httpd/wire"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/sys/stack"
)

const (
	// ConnectionBytes is roughly the memory of an idle connection, without TLS. Most is HPACK's table.
	ConnectionBytes = 9 << 10

	// maxStreams may be open. As many again may have been reset, and still have their handlers.
	maxStreams  = 250
	maxHandlers = 2 * maxStreams

	// These are the protocol's defaults.
	frameBytes    = 16 << 10
	tableBytes    = 4 << 10
	defaultWindow = 1<<16 - 1
	maxWindow     = 1<<31 - 1
)

// A Server serves one port's HTTP/2 connections.
type Server struct {
	port                 *exchange.Port
	slowTurns, loneTurns *sleep.Queue
	stacks               *stack.Pool
}

// NewServer makes a Server whose handlers run on a pool of goroutines.
func NewServer(port *exchange.Port, stacks *stack.Pool) *Server {
	return &Server{
		port:      port,
		stacks:    stacks,
		slowTurns: sleep.NewQueue(maxTurn),
		loneTurns: sleep.NewQueue(maxLoneTurn),
	}
}

type conn struct {
	// stalledAt is how many bytes the reader had dealt with when a stream last gave up waiting for it.
	stalledAt atomic.Int64

	*Server
	wire *wire.Conn

	// These belong to the goroutine that is reading.
	framer  *http2.Framer
	decoder *hpack.Decoder
	block   headerBlock
	// isGreeted is set once the client's first settings have come.
	isGreeted bool
	// isRestDue is set once the read deadline has passed, until it is set again.
	isRestDue bool
	// isInBurst is set while the latest frame is a header, which more may follow.
	isInBurst bool
	// largestFrame is the size of the framer's buffer, and splitBytes the most that the decoder's can be.
	largestFrame, splitBytes int
	// unreturnedBytes have been taken from the window that the client's streams share.
	unreturnedBytes int
	// lastOpened is when the last stream opened. If the next lies in the socket before readable, that is no sign of overload.
	lastOpened, readable time.Time

	// mu guards the rest, and the connection's streams. It is never held during a wait for the client.
	mu      sync.Mutex
	streams map[uint32]*stream // those that are open
	// lastID is the last stream that the client opened, and lastServed the one that GOAWAY named.
	lastID, lastServed uint32
	// isLeaving is set once GOAWAY has been sent.
	isLeaving, isClosed bool
	// uploads counts the bodies that are being read.
	uploads int
	// unwanted are the streams that have been answered, and whose bodies are dropped as they come.
	unwanted []uint32
	budget   budget
	pings    pings
	turns
	output
}

// Serve takes over a connection, and closes it in the end. It may return long before that.
// The socket's read deadline is for the client's greeting.
func (s *Server) Serve(w *wire.Conn, cipher uint16) {
	c := &conn{Server: s, wire: w, streams: map[uint32]*stream{}, budget: newBudget(time.Now())}
	c.sendWindow = defaultWindow
	c.streamWindow = defaultWindow
	c.sent.L = &c.mu
	c.framer = http2.NewFramer(nil, c)
	c.framer.SetMaxReadFrameSize(frameBytes)
	c.framer.SetReuseFrames()
	c.decoder = hpack.NewDecoder(tableBytes, c.block.add)
	c.decoder.SetMaxStringLength(fieldlist.MaxEncodedBytes)
	err := c.greet(cipher)
	if err != nil {
		c.fail(err)
		return
	}
	w.Slot.OnStop(c.sendAway)
	w.OnResume(c.read)
	c.read()
}

func (c *conn) greet(cipher uint16) error {
	c.mu.Lock()
	c.appendGreetingLocked()
	c.mu.Unlock()
	if isProhibited(cipher) {
		return http2.ConnectionError(http2.ErrCodeInadequateSecurity)
	}
	var preface [len(http2.ClientPreface)]byte
	_, err := io.ReadFull(c, preface[:])
	if err != nil {
		return err
	}
	if string(preface[:]) != http2.ClientPreface {
		return errProtocol
	}
	err = c.readFrame()
	c.isGreeted = true
	return err
}

// isProhibited is RFC 9113's appendix A, for the suites that Go has: one needs an ephemeral key, and an AEAD.
func isProhibited(cipher uint16) bool {
	name := tls.CipherSuiteName(cipher)
	isAEAD := strings.Contains(name, "_GCM_") || strings.Contains(name, "_POLY1305")
	return !isAEAD || strings.HasPrefix(name, "TLS_RSA_")
}

// sendAway tells the client to open no more streams, once those that have come have been taken in.
func (c *conn) sendAway() {
	if c.wire.Handled() < c.wire.Socket.Received() {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.leaveLocked()
	c.flushLocked()
}

func (c *conn) leaveLocked() {
	if !c.isLeaving {
		c.isLeaving = true
		c.lastServed = c.lastID
		c.appendWordsLocked(http2.FrameGoAway, 0, c.lastServed, uint32(http2.ErrCodeNo))
	}
}

// fail ends the connection, and tells the client why if that is its fault.
func (c *conn) fail(err error) {
	var code http2.ConnectionError
	isExplained := errors.As(err, &code)
	c.mu.Lock()
	c.endStreamsLocked()
	if isExplained {
		if !c.isLeaving {
			c.lastServed = c.lastID
		}
		c.appendWordsLocked(http2.FrameGoAway, 0, c.lastServed, uint32(code))
	}
	c.flushLocked()
	if isExplained {
		c.awaitSenderLocked()
	}
	c.isClosed = true
	c.mu.Unlock()
	c.block.stopTimer()
	if isExplained {
		c.wire.Linger()
	}
	c.wire.Slot.Close()
}

// awaitSenderLocked gives another goroutine that is sending a moment to send the last frames too. It lets go of the lock meanwhile.
func (c *conn) awaitSenderLocked() {
	for began := time.Now(); c.isSending && time.Since(began) < frameWait; {
		c.mu.Unlock()
		time.Sleep(framePoll)
		c.mu.Lock()
	}
}

func (c *conn) endStreamsLocked() {
	for _, s := range c.streams {
		s.abortLocked(net.ErrClosed)
	}
}
