package h3

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/quic-go/qpack"
	"github.com/quic-go/quic-go"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/httpd/exchange"
	"harborline.example/tidewater/internal/httpd/fieldlist"
	"harborline.example/tidewater/internal/read/admission"
)

const (
	// readBytes holds nearly any header.
	readBytes = 4 << 10
	// streamBytes is roughly the memory of a stream that has no handler yet: its goroutine, its reader, and quic-go's part.
	streamBytes = 16 << 10
)

var (
	errMalformed = errors.New("the HTTP/3 request is malformed")
	errTooLong   = errors.New("the HTTP/3 request's header is too long to read")
)

var readers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, readBytes) }}

// A stream implements exchange.Stream.
type stream struct {
	exchange.Exchange
	conn *conn
	quic *quic.Stream
	// stopWatching keeps the end of the stream from ending the request's context.
	stopWatching func() bool
	answer
}

// newStream gives a stream its fence, and its place in the order of writes.
func (c *conn) newStream(accepted *quic.Stream, opened time.Time) *stream {
	s := &stream{conn: c, quic: accepted}
	s.Open(c.Port, c, s, time.Time{}, opened)
	s.Request.Major = 3
	c.slot.Hold(streamBytes)
	c.streams.Add(1)
	c.requests.Add(1)
	return s
}

// run reads the request, and answers it.
func (s *stream) run() {
	defer s.release()
	s.stopWatching = context.AfterFunc(s.quic.Context(), s.Cancel)
	defer s.stopWatching()
	refusal, err := s.readRequest()
	switch {
	case err != nil:
		s.reject(err)
		return
	case s.SaidGoodbye(): // perhaps before its fence was read
		abort(s.quic, codeRequestRejected)
		return
	case refusal != 0:
		s.Refuse(refusal)
	case s.Request.IsRead():
		s.Serve(s.conn.Port.TakeUp())
	default:
		s.Serve(0)
	}
	if !s.isEnded {
		abort(s.quic, codeInternal)
	}
	s.quic.CancelRead(quic.StreamErrorCode(codeNoError)) // which does nothing once the request has been read to its end
}

func (s *stream) release() {
	c := s.conn
	s.Close()
	s.quic.ReleaseStreamCredit()
	c.slot.Hold(-streamBytes)
	c.slot.AskedForMore() // closing the connection now would drop the end of the answer, which no kernel has
	c.reckon(progress{endedStreams: 1})
	c.streams.Add(-1)
	c.wasUsed.Store(true)
	c.requests.Add(-1)
}

// reject ends a stream whose request can't be read.
func (s *stream) reject(err error) {
	code, isFatal := errors.AsType[errorCode](err)
	switch {
	case isFatal:
		s.conn.fail(code)
	case err == errMalformed:
		abort(s.quic, codeMessageError)
	case err == errTooLong:
		abort(s.quic, codeExcessiveLoad)
	default:
		abort(s.quic, codeRequestIncomplete)
	}
}

// readRequest fills in the request. refusal, unless zero, is the status that it gets in place of a handler.
func (s *stream) readRequest() (refusal int, err error) {
	r := s.Request
	from := readers.Get().(*bufio.Reader)
	from.Reset(s.quic)
	defer func() {
		if r.Body == nil {
			from.Reset(nil)
			readers.Put(from)
		}
	}()
	_ = s.quic.SetReadDeadline(time.Now().Add(s.conn.Port.Timeouts.Header)) // it gives no error
	defer s.quic.SetReadDeadline(time.Time{})
	kind, length, err := nextMessageFrame(from)
	if err != nil {
		return 0, err
	}
	if kind != headersFrame {
		return 0, codeFrameUnexpected
	}
	fields := fieldlist.List{Request: r}
	err = s.readFields(from, length, &fields)
	if err != nil {
		return 0, err
	}
	refusal, isWellFormed := fields.Finish(false)
	if !isWellFormed {
		return 0, errMalformed
	}
	if refusal != 0 {
		return refusal, nil
	}
	if isOffered, _ := s.conn.Hosts(api.HostIn(r.First("Host"))); !isOffered {
		return http.StatusMisdirectedRequest, nil // a browser then forgets the offer, and asks again by TCP
	}
	isUninvited := strings.EqualFold(r.First("Expect"), "100-continue")
	if r.ContentLength <= 0 && (r.IsRead() || !isUninvited && hasEnded(from)) { // a read does not wait for a packet that only ends it
		r.ContentLength = 0
		return 0, nil
	}
	r.Body = &body{stream: s, from: from, owedBytes: r.ContentLength, isUninvited: isUninvited}
	return 0, nil
}

// hasEnded waits for what follows a header, which doesn't say whether a body does.
func hasEnded(from *bufio.Reader) bool {
	_, err := from.Peek(1)
	return err == io.EOF
}

// readFields decodes a header or a trailer. A long one takes memory only as it comes, and is charged as unread until it is whole.
func (s *stream) readFields(from *bufio.Reader, length int64, into *fieldlist.List) (err error) {
	var block []byte
	switch {
	case length > fieldlist.MaxEncodedBytes:
		return errTooLong
	case length <= readBytes:
		block, err = from.Peek(int(length))
		defer from.Discard(len(block))
	default:
		block, err = io.ReadAll(io.LimitReader(from, length))
	}
	if int64(len(block)) < length {
		return errors.Join(io.ErrUnexpectedEOF, unexpected(err))
	}
	s.conn.reckon(progress{readBytes: len(block)})
	next := qpack.NewDecoder().Decode(block)
	for {
		f, err := next()
		if err == io.EOF {
			return nil
		}
		if err != nil {
			return codeDecompressionFailed
		}
		into.Add(exchange.Field{Name: f.Name, Value: f.Value})
	}
}

func (s *stream) SetReadDeadline(t time.Time) error { return s.quic.SetReadDeadline(t) }

// Sending is for admission.SendingKey.
func (s *stream) Sending() *admission.Sending {
	return &admission.Sending{Unsent: s.quic.Context(), Reads: &s.conn.costlyReads}
}

// WillWait has nothing to do, since each stream has a goroutine.
func (s *stream) WillWait() {}

func (s *stream) MayHaveLeft() bool { return !s.conn.echoes(s.quic.Context()) }

// SaidGoodbye is also true once the whole answer has been given to quic-go.
func (s *stream) SaidGoodbye() bool { return s.quic.Context().Err() != nil }
