package express

import (
	"bytes"
	"net/http"
	"slices"
	"strconv"
	"time"
)

// oneRecordBytes is the most that is copied behind the header so that TLS seals both at once.
const oneRecordBytes = 8 << 10

// sealingBytes is room for what TLS adds to a chunk.
const sealingBytes = 1 << 10

// A Response is an http.ResponseWriter that holds back nothing but the header, which leaves with the first bytes.
type Response struct {
	// Bucket is for the handler to say what the read was of.
	Bucket string

	conn     *connection
	headOnly bool
	status   int
	header   http.Header // nil until it is asked for
	lines    []byte      // from Add
	// owedBytes is what is left of the Content-Length.
	owedBytes, sentBytes int64
	started              bool
	err                  error

	head     []byte // kept only for its memory
	date     []byte
	dateUnix int64
}

func (w *Response) begin(c *connection, headOnly bool) {
	w.conn = c
	w.headOnly = headOnly
	w.status = http.StatusOK
	w.header = nil
	w.lines = w.lines[:0]
	w.Bucket = ""
	w.owedBytes = 0
	w.sentBytes = 0
	w.started = false
	w.err = nil
}

// Add adds a header without the cost of a map. name must be valid, and in canonical form.
func (w *Response) Add(name, value string) {
	if name == "Content-Length" {
		w.owedBytes, _ = strconv.ParseInt(value, 10, 64)
	}
	for i := range len(value) {
		if value[i] < ' ' {
			w.Header().Add(name, value) // which is written so that a line break can't start a header
			return
		}
	}
	b := append(w.lines, name...)
	b = append(b, ": "...)
	b = append(b, value...)
	w.lines = append(b, "\r\n"...)
}

// Header implements http.ResponseWriter.
func (w *Response) Header() http.Header {
	if w.header == nil {
		w.header = http.Header{}
	}
	return w.header
}

// WriteHeader implements http.ResponseWriter.
func (w *Response) WriteHeader(status int) { w.status = status }

// Write implements http.ResponseWriter.
func (w *Response) Write(body []byte) (int, error) {
	n := len(body)
	var head []byte
	if !w.started {
		head = w.compose()
		w.started = true
	}
	if w.headOnly {
		body = nil
		w.owedBytes = 0
	}
	w.owedBytes -= int64(len(body))
	if w.owedBytes < 0 {
		w.err = http.ErrContentLength
	}
	if w.err == nil {
		w.err = w.send(head, body)
	}
	if w.err != nil {
		return 0, w.err
	}
	w.sentBytes += int64(len(body))
	return n, nil
}

// Status is the answer's.
func (w *Response) Status() int { return w.status }

// BodyBytes is how much of the body has been sent.
func (w *Response) BodyBytes() int64 { return w.sentBytes }

// FlushError is for http.ResponseController. Write has flushed already.
func (w *Response) FlushError() error { return w.err }

// Speculative is for reply.Speculative.
func (w *Response) Speculative() { w.conn.socket.Slot.WaitsForBox(false) }

// ForfeitGrace is for reply.Speculative too.
func (w *Response) ForfeitGrace() { w.conn.socket.Slot.ForfeitGrace() }

// Processing implements api.Interim.
func (w *Response) Processing() {
	if w.err == nil {
		w.err = w.send(nil, []byte("HTTP/1.1 102 Processing\r\n\r\n"))
	}
}

// finish reports whether the answer was whole, so that the connection can take another.
func (w *Response) finish() bool {
	if !w.started {
		w.Write(nil)
	}
	w.conn = nil
	return w.err == nil && w.owedBytes == 0
}

// compose writes the status line and the header.
func (w *Response) compose() []byte {
	if now := time.Now(); now.Unix() != w.dateUnix {
		w.date = now.UTC().AppendFormat(w.date[:0], http.TimeFormat)
		w.dateUnix = now.Unix()
	}
	b := append(w.head[:0], "HTTP/1.1 "...)
	b = strconv.AppendInt(b, int64(w.status), 10)
	b = append(b, ' ')
	b = append(b, http.StatusText(w.status)...)
	b = append(b, "\r\nDate: "...)
	b = append(b, w.date...)
	b = append(b, "\r\n"...)
	b = append(b, w.lines...)
	if w.header != nil {
		if length := w.header.Get("Content-Length"); length != "" {
			w.owedBytes, _ = strconv.ParseInt(length, 10, 64)
		}
		more := bytes.NewBuffer(b)
		w.header.Write(more)
		b = more.Bytes()
	}
	w.head = append(b, "\r\n"...)
	return w.head
}

// send makes one system call, if the socket has room.
func (w *Response) send(head, body []byte) error {
	s := w.conn.socket
	secure := w.conn.secure
	if secure == nil {
		return s.send(head, body)
	}
	if len(head) > 0 && len(body) <= oneRecordBytes {
		w.head = append(head, body...)
		head = w.head
		body = nil
	}
	// Left alone, TLS would write each record of 16 KB by itself.
	sealed := w.conn.fastPath.sealing()
	defer w.conn.fastPath.sealed.Put(sealed)
	*sealed = slices.Grow((*sealed)[:0], len(head)+len(body)+sealingBytes)
	s.gathered = sealed
	_, err := secure.Write(head)
	if err == nil {
		_, err = secure.Write(body)
	}
	s.gathered = nil
	if err != nil {
		return err
	}
	s.Slot.Hold(len(body)) // which the caller keeps while its sealed copy waits
	defer s.Slot.Hold(-len(body))
	return s.send(*sealed, nil)
}
