package h1

import (
	"bufio"
	"bytes"
	"net/http"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/httpd/exchange"
)

const (
	// MaxHeaderLines is a limit that net/http lacks. The thousands that would fit cost it more than a TLS handshake does.
	MaxHeaderLines = 256
	// maxFields leaves out the request's line, and the blank one.
	maxFields = MaxHeaderLines - 2
	// maxHeaderBytes has room for the request's line too.
	maxHeaderBytes = exchange.MaxHeaderBytes + 4<<10

	// These stand beside the statuses that refuse a header.
	accepted = 0
	cutOff   = -1
)

// readHeader fills in the request, or gives the status that refuses it.
func (s *stream) readHeader() (verdict int) {
	c := s.conn
	r := s.Request
	r.Major = 1
	r.Minor = 1
	buffered, _ := c.in.Peek(c.in.Buffered())
	length := parsePlain(r, buffered)
	if length > 0 {
		_, _ = c.in.Discard(length) // they are buffered
		return accepted
	}
	clear(r.Fields)
	r.Fields = r.Fields[:0]
	c.allow(c.port.Timeouts.Header)
	text, verdict := c.gatherHeader()
	if verdict != accepted {
		return verdict
	}
	_ = s.SetReadDeadline(time.Time{})
	parsed, verdict := parseHeader(text)
	if verdict != accepted {
		return verdict
	}
	return s.adopt(parsed)
}

// gatherHeader reads up to a blank line. Until that has come, a header takes no more memory than its text.
func (c *conn) gatherHeader() (text []byte, verdict int) {
	held := 0
	defer func() { c.wire.Slot.Hold(-held) }()
	lineStart := 0
	readBytes := 0
	for lines := 0; lines < MaxHeaderLines; {
		piece, err := c.in.ReadSlice('\n')
		text = append(text, piece...)
		if cap(text) > held {
			c.wire.Slot.Hold(cap(text) - held)
			held = cap(text)
		}
		readBytes += len(piece)
		if len(text) > maxHeaderBytes && readBytes <= session.MostCookieBytes {
			text = append(text[:lineStart], thinned(text[lineStart:])...)
		}
		switch {
		case len(text) > maxHeaderBytes:
			return nil, http.StatusRequestHeaderFieldsTooLarge
		case err == bufio.ErrBufferFull:
			continue
		case err != nil:
			return nil, cutOff
		}
		lines++
		if isBlank(text[lineStart:]) {
			if lineStart > 0 {
				return text, accepted
			}
			text = text[:0] // some clients send one after a body
		}
		lineStart = len(text)
	}
	return nil, http.StatusBadRequest
}

// thinned leaves the surplus out of a Cookie line, which may be unfinished.
func thinned(line []byte) string {
	name, cookies, _ := strings.Cut(string(line), ":")
	last := strings.LastIndexByte(cookies, ';')
	if !strings.EqualFold(name, "Cookie") || last < 0 {
		return string(line)
	}
	return name + ":" + new(session.Thinner).Thin(cookies[:last]) + cookies[last:]
}

func isBlank(line []byte) bool { return string(line) == "\r\n" || string(line) == "\n" }

// parseHeader adds the checks of net/http's server to those of its parser.
func parseHeader(text []byte) (r *http.Request, verdict int) {
	lower := bytes.ToLower(text)
	if announcedTrailers(lower) > MaxHeaderLines {
		return nil, http.StatusBadRequest
	}
	r, err := http.ReadRequest(bufio.NewReaderSize(bytes.NewReader(text), len(text)))
	switch {
	case err != nil && strings.HasPrefix(err.Error(), "unsupported transfer encoding"):
		return nil, http.StatusNotImplemented
	case err != nil:
		return nil, http.StatusBadRequest
	case r.ProtoMajor != 1:
		return nil, http.StatusHTTPVersionNotSupported
	case r.ProtoMinor > 0 && !bytes.Contains(lower, []byte("\nhost:")), !httpguts.ValidHostHeader(r.Host):
		return nil, http.StatusBadRequest
	}
	for name := range r.Header {
		if !httpguts.ValidHeaderFieldName(name) {
			return nil, http.StatusBadRequest
		}
	}
	return r, accepted
}

// announcedTrailers counts the names in a header's Trailer fields, each of which costs net/http as much as a line does.
func announcedTrailers(lower []byte) (names int) {
	isTrailer := false
	for line := range bytes.Lines(lower) {
		isFolded := line[0] == ' ' || line[0] == '\t'
		isTrailer = isTrailer && isFolded || bytes.HasPrefix(line, []byte("trailer:"))
		if isTrailer {
			names += 1 + bytes.Count(line, []byte(","))
		}
	}
	return names
}

func (s *stream) adopt(parsed *http.Request) (verdict int) {
	r := s.Request
	r.Minor = min(parsed.ProtoMinor, 1)
	if !r.SetLine(parsed.Method, parsed.RequestURI) {
		return http.StatusBadRequest
	}
	r.Fields = append(r.Fields, exchange.Field{Name: "Host", Value: parsed.Host})
	for name, values := range parsed.Header {
		for _, value := range values {
			r.Fields = append(r.Fields, exchange.Field{Name: name, Value: value})
		}
	}
	s.isOld = r.Minor == 0
	s.isFinal = parsed.Close
	expectsContinue := httpguts.HeaderValuesContainsToken(parsed.Header["Expect"], "100-continue")
	if !expectsContinue && parsed.Header.Get("Expect") != "" {
		return http.StatusExpectationFailed
	}
	r.ContentLength = parsed.ContentLength
	s.body = newBody(s, r.ContentLength)
	if r.ContentLength != 0 {
		s.body.isUninvited.Store(expectsContinue)
		r.Body = s.body
	} else if expectsContinue { // botocore, without it, misreads the next upload's answer on that connection
		s.Inform(http.StatusContinue)
	}
	return accepted
}
