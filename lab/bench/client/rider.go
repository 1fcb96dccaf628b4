package client

import (
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"

	"harborline.example/tidewater/lab/bench/packets"
	"harborline.example/tidewater/lab/bench/system"
)

// A rider is one client as a phone's browser is: it has HTTP/2 connections of its own, a TLS ticket, and cookies.
type rider struct {
	// at is the box that it last came to. It has a line to that one, and to others of the site if that one has failed it.
	// The crowd's lock guards both.
	at    string
	lines []*line

	ticket  atomic.Pointer[tls.ClientSessionState]
	cookies jar
}

// Get and Put make it a tls.ClientSessionCache. All boxes have one name, so it offers its last ticket at any of them.
func (r *rider) Get(string) (*tls.ClientSessionState, bool) {
	ticket := r.ticket.Load()
	return ticket, ticket != nil
}

func (r *rider) Put(_ string, ticket *tls.ClientSessionState) { r.ticket.Store(ticket) }

// A way is an http.RoundTripper that takes one rider's requests to one box, whatever host they name.
type way struct {
	*crowd
	rider     *rider
	box, addr string
	// link opens the connection, if the rider has none.
	link packets.Dialer
}

// RoundTrip repeats a read, once, if a connection that was already open turns out to have been closed, as browsers do.
func (w way) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.URL.Scheme = "https"
	request.URL.Host = system.HostName
	request.Host = system.HostName
	answer, again, err := w.send(request)
	if again && request.Method == http.MethodGet {
		answer, _, err = w.send(request.Clone(request.Context()))
	}
	return answer, err
}

func (w way) send(request *http.Request) (answer *http.Response, again bool, err error) {
	l, wasOpen, err := w.take(w.rider, w.box, w.addr, w.link)
	if err != nil {
		return nil, false, err
	}
	ctx := request.Context()
	select {
	case <-l.dialled:
		err = l.err
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err == nil {
		if cookies := w.rider.cookies.header(time.Now()); cookies != "" {
			request.Header.Set("Cookie", cookies)
		}
		answer, err = l.conn.RoundTrip(request)
	}
	if err != nil {
		reset, isReset := errors.AsType[http2.StreamError](err)
		lost := ctx.Err() == nil && (!isReset || reset.Code == http2.ErrCodeRefusedStream)
		w.give(l, lost)
		return nil, lost && wasOpen, err
	}
	w.rider.cookies.keep(answer.Cookies(), time.Now())
	answer.Body = &stream{ReadCloser: answer.Body, left: answer.ContentLength, crowd: w.crowd, line: l}
	return answer, false, nil
}

// A stream is an answer's body, which has the use of its line until it is closed.
type stream struct {
	io.ReadCloser
	left  int64
	crowd *crowd
	line  *line
}

func (s *stream) Read(p []byte) (int, error) {
	n, err := s.ReadCloser.Read(p)
	s.left -= int64(n)
	return n, err
}

// Close lets an answer that has come whole end by itself, which may take one more frame. A reset would be work for the box, and
// might be taken for an attack.
func (s *stream) Close() error {
	defer s.crowd.give(s.line, false)
	if s.left == 0 {
		defer time.AfterFunc(s.crowd.patience.Silence, func() { s.ReadCloser.Close() }).Stop()
		s.ReadCloser.Read(make([]byte, 1))
	}
	return s.ReadCloser.Close()
}
