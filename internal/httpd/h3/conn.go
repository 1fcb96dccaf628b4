package h3

import (
	"context"
	"crypto/tls"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quic-go/quic-go"

	"harborline.example/tidewater/internal/httpd/connlimit"
	"harborline.example/tidewater/internal/sys/sleep"
)

// streamIDStep is from one of a client's request streams to its next.
const streamIDStep = 4

// A conn implements exchange.Conn.
type conn struct {
	*Listener
	quic    *quic.Conn
	slot    *connlimit.Slot
	arrival *arrival
	// isMute is set once the client has failed to echo.
	isPublisher, isMute atomic.Bool
	streams             atomic.Int64
	// costlyReads is for the gate.
	costlyReads atomic.Int32
	// movedBytes counts what quic-go has taken of all the answers.
	movedBytes atomic.Int64
	// lookedPackets counts those that had come by the last lookForTaking.
	lookedPackets atomic.Uint64

	mu sync.Mutex // taken before the limiter's
	// control is nil until the client has been greeted.
	control *quic.SendStream
	// nextID is the first stream that has not been taken. Once isLeaving, none is.
	nextID    quic.StreamID
	isLeaving bool
	account   account
}

// begin gives a connection its slot.
func (l *Listener) begin(accepted *quic.Conn) *conn {
	c := &conn{Listener: l, quic: accepted, arrival: accepted.Context().Value(arrivalKey{}).(*arrival)}
	c.account.unreadBytes = -handshakeAllowance
	c.slot = l.Limiter.Admit(c, c.arrival.at, connectionBytes)
	c.slot.Fence.Store(uint64(c.arrival.fence))
	c.arrival.noteSlot()
	l.accounts.add(c)
	return c
}

// Close is for the limiter, which must not wait. It has ended the slot's context, and so serve closes the connection.
func (c *conn) Close() error { return nil }

// serve takes the connection's requests, until either side ends it.
func (c *conn) serve() {
	defer c.accounts.remove(c)
	defer c.slot.Close()
	defer c.fail(codeNoError)
	if c.greet() != nil {
		return
	}
	c.slot.OnStop(func() {
		c.sendAway()
		c.lookForTaking()
	})
	go c.readSideStreams()
	var opened time.Time
	for {
		accepted, err := c.quic.AcceptStream(c.slot.Kept)
		if err != nil {
			return
		}
		if !c.take(accepted.StreamID()) {
			abort(accepted, codeRequestRejected)
			accepted.ReleaseStreamCredit()
			continue
		}
		opened = laterThan(opened)
		c.Stacks.Go(c.newStream(accepted, opened).run)
		delay := c.slot.StreamDelay(int(c.streams.Load()))
		if delay > 0 && !sleep.For(c.slot.Kept, delay) {
			return
		}
	}
}

// laterThan is the present time, made to follow another. That orders a connection's writes.
func laterThan(last time.Time) time.Time {
	now := time.Now()
	if !now.After(last) {
		return last.Add(time.Nanosecond)
	}
	return now
}

// take reports whether a stream is to be served, which it is unless the client has been told that it won't be.
func (c *conn) take(id quic.StreamID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.isLeaving {
		c.nextID = id + streamIDStep
	}
	return !c.isLeaving
}

// lookForTaking notes that the client is still taking an answer, if it has sent a packet since the last look.
// No write shows that: on a slow link one takes seconds, and the last returns long before its bytes arrive.
func (c *conn) lookForTaking() {
	packets := c.quic.ConnectionStats().PacketsReceived
	if c.lookedPackets.Swap(packets) != packets {
		c.slot.AskedForMore()
		c.wasUsed.Store(true)
	}
}

// fail ends the connection, unless it has ended.
func (c *conn) fail(code errorCode) {
	_ = c.quic.CloseWithError(quic.ApplicationErrorCode(code), "") // it gives no error
}

func (c *conn) Account() *connlimit.Slot { return c.slot }
func (c *conn) HungUp() bool             { return c.quic.Context().Err() != nil }
func (c *conn) ExpectPublisher()         { c.isPublisher.Store(true) }

// ShowsLeaving is false. No kernel speaks for a client that was killed, and one's last packet may wait in a queue that all share.
func (c *conn) ShowsLeaving() bool { return false }

// SinceData goes by the last packet of any client's, so it errs on the short side.
func (c *conn) SinceData() time.Duration { return c.socket.SinceData() }
func (c *conn) HasReceived() bool        { return true }

func (c *conn) Describe() (client string, state *tls.ConnectionState) {
	return c.quic.RemoteAddr().String(), new(c.quic.ConnectionState().TLS)
}

func (c *conn) Handshaking() <-chan struct{} {
	finished := c.quic.HandshakeComplete()
	select {
	case <-finished:
		return nil
	default:
		return finished
	}
}

// awaitProof returns when the handshake has shown that the client's address is its own, or the connection has ended.
func (c *conn) awaitProof(ctx context.Context) {
	select {
	case <-c.quic.HandshakeComplete():
	case <-ctx.Done():
	}
	c.arrival.noteProof()
}
