package express

import (
	"bufio"
	"bytes"
	"net/url"
	"strings"

	"github.com/valyala/fasthttp"
)

// A Request is a GET or HEAD with no body. Its strings may be kept.
type Request struct {
	// Path is decoded, and RawPath and RawQuery are not.
	Path, RawPath, RawQuery string
	Head                    bool

	fields []field
	parsed fasthttp.RequestHeader
	source bytes.Reader
	reader *bufio.Reader
}

type field struct{ name, value []byte }

// parse takes the request at the start of data, and gives its length. It gives zero for
// one that is incomplete, malformed, or in any way more than a read on a lasting connection.
func (r *Request) parse(data []byte) int {
	r.Head = bytes.HasPrefix(data, []byte("HEAD /"))
	if !r.Head && !bytes.HasPrefix(data, []byte("GET /")) {
		return 0
	}
	if r.reader == nil {
		r.reader = bufio.NewReaderSize(nil, requestBytes)
	}
	r.source.Reset(data)
	r.reader.Reset(&r.source)
	if r.parsed.Read(r.reader) != nil || !r.parsed.IsHTTP11() || r.parsed.ConnectionClose() {
		return 0
	}
	r.fields = r.fields[:0]
	for name, value := range r.parsed.AllInOrder() {
		switch string(name) {
		case "Content-Length", "Transfer-Encoding", "Expect":
			return 0
		}
		r.fields = append(r.fields, field{name, value})
	}
	var err error
	r.RawPath, r.RawQuery, _ = strings.Cut(string(r.parsed.RequestURI()), "?")
	r.Path, err = url.PathUnescape(r.RawPath)
	if err != nil {
		return 0
	}
	length := len(data) - r.source.Len() - r.reader.Buffered()
	if !oneLineEach(data[:length], len(r.fields)) {
		return 0
	}
	return length
}

// oneLineEach reports whether every line of a request ends in CRLF, and each of its headers has become one field.
// Parsers disagree about folded lines and bare line feeds, and a header that was overlooked could be the one that
// announces a body, which would then be taken for the next request.
func oneLineEach(request []byte, fields int) bool {
	lines := 1 + fields + 1 // with the request line, and the blank one
	return bytes.Count(request, []byte("\n")) == lines && bytes.Count(request, []byte("\r\n")) == lines
}

// First is the first line of a header, whose name must be canonical.
func (r *Request) First(name string) string {
	for _, f := range r.fields {
		if string(f.name) == name {
			return string(f.value)
		}
	}
	return ""
}

// Joined is all the lines of a header, whose name must be canonical, with a separator between them.
func (r *Request) Joined(name, separator string) (joined string) {
	found := false
	for _, f := range r.fields {
		if string(f.name) != name {
			continue
		}
		if found {
			joined += separator
		}
		joined += string(f.value)
		found = true
	}
	return joined
}
