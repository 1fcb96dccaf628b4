package h3

import (
	"bufio"
	"context"
	"errors"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/quicvarint"
)

// These are the kinds of stream that carry no request. RFC 9114 reserves the last, to have no meaning.
const (
	controlStream  = 0x00
	pushStream     = 0x01
	encoderStream  = 0x02
	decoderStream  = 0x03
	reservedStream = 0x21
)

const (
	// echoWait is how long a client has to echo. That allows for a few lost packets.
	echoWait = 2 * time.Second
	// controlReadBytes holds a few of a client's control frames.
	controlReadBytes = 64
)

// greet sends empty settings. They allow QPACK no table, and are the same at every box, as early data needs.
func (c *conn) greet() error {
	control, err := c.quic.OpenUniStream()
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.control = control
	return control.TryWriteAll(appendFrameHead([]byte{controlStream}, settingsFrame, 0))
}

// sendAway tells the client to send its next request on another connection.
func (c *conn) sendAway() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isLeaving {
		return
	}
	c.isLeaving = true
	first := uint64(c.nextID)
	frame := quicvarint.Append(appendFrameHead(nil, goAwayFrame, quicvarint.Len(first)), first)
	_ = c.control.TryWriteAll(frame) // a client that has left no room for it learns as its streams are rejected
}

// echoes reports whether the client has answered something that was sent after the call. All that it sent before has then been
// dealt with. quic-go has no ping, so this opens a stream of no known kind, which a client asks to have stopped.
// One that only discards it stays in doubt. It is sent away, since its writes' fence would never rise.
func (c *conn) echoes(request context.Context) bool {
	if c.isMute.Load() {
		return false
	}
	ctx, cancel := context.WithTimeout(request, echoWait)
	defer cancel()
	probe, err := c.quic.OpenUniStreamSync(ctx)
	if err == nil {
		defer probe.CancelWrite(quic.StreamErrorCode(codeNoError))
		_, err = probe.Write([]byte{reservedStream}) // which is buffered, and sent once downloads leave room in the client's window
	}
	if err == nil {
		select {
		case <-probe.Context().Done():
			stop, isStopped := errors.AsType[*quic.StreamError](context.Cause(probe.Context()))
			return isStopped && stop.Remote
		case <-ctx.Done():
		}
	}
	if request.Err() == nil {
		c.isMute.Store(true)
		c.sendAway()
	}
	return false
}

// readSideStreams finds the client's control stream, and reads that for as long as the connection lasts. QPACK's have nothing to say
// without a table, and any that come later are left unread too, which spares each connection a goroutine. Their windows bound them.
func (c *conn) readSideStreams() {
	ctx := c.quic.Context()
	c.awaitProof(ctx)
	for {
		side, err := c.quic.AcceptUniStream(ctx)
		if err != nil {
			return
		}
		from := bufio.NewReaderSize(side, controlReadBytes)
		kind, err := quicvarint.Read(from)
		switch {
		case err == nil && kind == controlStream:
			c.fail(readControl(from))
			return
		case err == nil && kind == pushStream:
			c.fail(codeStreamCreation)
			return
		case err != nil || kind != encoderStream && kind != decoderStream:
			side.CancelRead(quic.StreamErrorCode(codeStreamCreation))
			side.ReleaseStreamCredit()
		}
	}
}

// readControl says why the connection must end. No setting or priority of a client's bears on how it is answered.
func readControl(from *bufio.Reader) errorCode {
	for isFirst := true; ; isFirst = false {
		kind, length, err := readFrameHead(from)
		switch {
		case err != nil:
			return codeClosedCriticalStream
		case isFirst && kind != settingsFrame:
			return codeMissingSettings
		case !isFirst && kind == settingsFrame, kind == dataFrame, kind == headersFrame, kind.isNeverAClients():
			return codeFrameUnexpected
		case skip(from, length) != nil:
			return codeClosedCriticalStream
		}
	}
}
