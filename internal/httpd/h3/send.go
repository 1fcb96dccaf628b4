package h3

import (
	"bytes"
	"errors"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/quic-go/qpack"

	"harborline.example/tidewater/internal/httpd/exchange"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/buffer"
)

const (
	// startBytes of each answer go ahead of the rest of any other, as in HTTP/2. RFC 9218's usual urgency is 3.
	startBytes  = object.ChunkBytes
	tailUrgency = 4
	// joinedBytes of a body are copied behind its head, so that a small answer is one write, and leaves in full packets.
	joinedBytes = 16 << 10
	// pieceBytes is the most of one write. A slow client's progress shows only between them.
	pieceBytes = 32 << 10
	// queuedBytes of a connection's answers may be left with quic-go, and no handler wait for them.
	queuedBytes = 48 << 10
	// frameHeadBytes is the most that a frame's kind and length take.
	frameHeadBytes = 9
)

// answer is a stream's sending half. sending is held for each frame, since a body's reader may send status 100.
type answer struct {
	sending             sync.Mutex
	isAnswered, isEnded bool
	sentBytes           int64
}

// An encoder makes one header at a time.
type encoder struct {
	block  bytes.Buffer
	fields *qpack.Encoder
}

var encoders = sync.Pool{New: func() any {
	e := new(encoder)
	e.fields = qpack.NewEncoder(&e.block)
	return e
}}

// encode gives a header that lasts until the next call.
func (e *encoder) encode(head *exchange.Head) []byte {
	e.block.Reset()
	e.add(":status", strconv.Itoa(head.Status))
	for _, f := range head.Fields {
		e.add(strings.ToLower(f.Name), f.Value)
	}
	if head.HasLength {
		e.add("content-length", strconv.FormatInt(head.Length, 10))
	}
	_ = e.fields.Close() // it only resets
	return e.block.Bytes()
}

func (e *encoder) add(name, value string) {
	_ = e.fields.WriteField(qpack.HeaderField{Name: name, Value: value}) // a buffer takes it all
}

func (s *stream) Send(head *exchange.Head, body []byte, isLast bool) error {
	s.sending.Lock()
	defer s.sending.Unlock()
	s.isAnswered = true
	err := s.sendFrames(head, body, isLast)
	if err != nil || !isLast {
		return err
	}
	s.isEnded = true
	s.stopWatching()
	return s.quic.Close()
}

func (s *stream) Inform(status int) {
	s.sending.Lock()
	defer s.sending.Unlock()
	if !s.isAnswered {
		_ = s.sendFrames(&exchange.Head{Status: status}, nil, false) // the answer's own send will fail too
	}
}

// sendFrames sends a head unless that is nil, and a frame of data unless that is empty. A failure may leave half of one, so it ends the stream.
func (s *stream) sendFrames(head *exchange.Head, body []byte, isLast bool) (err error) {
	if head == nil && len(body) == 0 {
		return nil
	}
	if s.sentBytes >= startBytes {
		s.quic.SetPriority(tailUrgency, true)
	}
	s.sentBytes += int64(len(body))
	first, rest := join(head, body)
	defer first.Release()
	slot := s.conn.slot
	heldBytes := first.Footprint() + len(body)
	slot.AwaitClient(heldBytes)
	defer slot.WaitsForBox(true)
	defer slot.Resume(heldBytes)
	err = s.write(first.Data, isLast && len(rest) == 0)
	for len(rest) > 0 && err == nil {
		piece := rest[:min(len(rest), pieceBytes)]
		rest = rest[len(piece):]
		slot.AskedForMore()
		err = s.write(piece, isLast && len(rest) == 0)
	}
	if err != nil {
		abort(s.quic, codeInternal)
	}
	return err
}

// join puts the frames' heads and the start of a body in one buffer.
func join(head *exchange.Head, body []byte) (first buffer.Bytes, rest []byte) {
	var block []byte
	if head != nil {
		e := encoders.Get().(*encoder)
		defer encoders.Put(e)
		block = e.encode(head)
	}
	start := body[:min(len(body), joinedBytes)]
	first = buffer.Get(2*frameHeadBytes + len(block) + len(start))
	first.Data = first.Data[:0]
	if head != nil {
		first.Data = append(appendFrameHead(first.Data, headersFrame, len(block)), block...)
	}
	if len(body) > 0 {
		first.Data = append(appendFrameHead(first.Data, dataFrame, len(body)), start...)
	}
	return first, body[len(start):]
}

// write copies an answer's last piece to quic-go's queue, if that is short. It and the stream's end then go in one system call, with no hand-over.
// Otherwise it returns when all but the last packet has been sent, and gives up on a client that takes too long over that.
func (s *stream) write(piece []byte, isLast bool) error {
	c := s.conn
	unsentBytes := c.reckon(progress{givenBytes: len(piece)})
	if isLast && unsentBytes <= queuedBytes && s.quic.TryWriteAll(piece) == nil {
		c.slot.Moved(len(piece))
		return nil
	}
	for {
		before := c.movedBytes.Load()
		_ = s.quic.SetWriteDeadline(time.Now().Add(c.Port.Timeouts.Stall)) // it gives no error
		n, err := s.quic.Write(piece)
		piece = piece[n:]
		c.slot.Moved(n)
		isOnlyInLine := c.movedBytes.Add(int64(n))-before >= object.ChunkBytes // behind other answers, on a slow link
		if !errors.Is(err, os.ErrDeadlineExceeded) || !isOnlyInLine {
			return err
		}
	}
}
