package h3

import (
	"bufio"
	"fmt"
	"io"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/quicvarint"
)

// A frameKind is from RFC 9114, section 7.2.
type frameKind uint64

const (
	dataFrame        frameKind = 0x00
	headersFrame     frameKind = 0x01
	cancelPushFrame  frameKind = 0x03
	settingsFrame    frameKind = 0x04
	pushPromiseFrame frameKind = 0x05
	goAwayFrame      frameKind = 0x07
	maxPushIDFrame   frameKind = 0x0d
)

// isNeverAClients is true of a server's frame, and of those of HTTP/2's that HTTP/3 lacks.
func (k frameKind) isNeverAClients() bool {
	return k == pushPromiseFrame || k == 0x02 || k == 0x06 || k == 0x08 || k == 0x09
}

func (k frameKind) isForControl() bool {
	return k == cancelPushFrame || k == settingsFrame || k == goAwayFrame || k == maxPushIDFrame
}

// An errorCode is from RFC 9114, section 8.1, or RFC 9204. As an error, it ends the whole connection.
type errorCode uint64

const (
	codeNoError              errorCode = 0x100
	codeInternal             errorCode = 0x102
	codeStreamCreation       errorCode = 0x103
	codeClosedCriticalStream errorCode = 0x104
	codeFrameUnexpected      errorCode = 0x105
	codeExcessiveLoad        errorCode = 0x107
	codeMissingSettings      errorCode = 0x10a
	codeRequestRejected      errorCode = 0x10b
	codeRequestIncomplete    errorCode = 0x10d
	codeMessageError         errorCode = 0x10e
	codeDecompressionFailed  errorCode = 0x200
)

func (c errorCode) Error() string { return fmt.Sprintf("HTTP/3 error %#x", uint64(c)) }

// abort breaks a stream off, both ways.
func abort(s *quic.Stream, code errorCode) {
	s.CancelRead(quic.StreamErrorCode(code))
	s.CancelWrite(quic.StreamErrorCode(code))
}

func appendFrameHead(b []byte, kind frameKind, length int) []byte {
	return quicvarint.Append(quicvarint.Append(b, uint64(kind)), uint64(length))
}

// readFrameHead gives io.EOF only if the stream has ended between frames.
func readFrameHead(from *bufio.Reader) (kind frameKind, length int64, err error) {
	_, err = from.Peek(1)
	if err != nil {
		return 0, 0, err
	}
	number, err := quicvarint.Read(from)
	if err != nil {
		return 0, 0, unexpected(err)
	}
	size, err := quicvarint.Read(from)
	return frameKind(number), int64(size), unexpected(err)
}

// nextMessageFrame reads the head of a request stream's next header or data, past any frames of unknown kinds.
func nextMessageFrame(from *bufio.Reader) (kind frameKind, length int64, err error) {
	for {
		kind, length, err = readFrameHead(from)
		switch {
		case err != nil || kind == dataFrame || kind == headersFrame:
			return kind, length, err
		case kind.isNeverAClients() || kind.isForControl():
			return 0, 0, codeFrameUnexpected
		}
		err = skip(from, length)
		if err != nil {
			return 0, 0, err
		}
	}
}

func skip(from *bufio.Reader, length int64) error {
	_, err := io.CopyN(io.Discard, from, length)
	return unexpected(err)
}

// unexpected is for an error within a frame, where the stream may not end.
func unexpected(err error) error {
	if err == io.EOF {
		return io.ErrUnexpectedEOF
	}
	return err
}
