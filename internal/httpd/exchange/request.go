package exchange

import (
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"harborline.example/tidewater/internal/httpd/reply"
)

const (
	// MaxHeaderBytes leaves room for the longest key, a signature, metadata and a full cookie.
	MaxHeaderBytes = 32 << 10
	// UnaskedBytes is how much of a body may come before its handler reads any, in HTTP/2. That lies in memory, and not in the socket.
	UnaskedBytes = 256 << 10
	// fieldBytes is the memory of a field beside its text, in a slice that has doubled. mappedBytes is added in an http.Header.
	fieldBytes  = 64
	mappedBytes = 96
)

// A Request is what a client has asked. Its strings may be kept.
type Request struct {
	Method string
	// Target is as it was sent. Path is decoded, and RawPath and RawQuery are not.
	Target, Path, RawPath, RawQuery string
	Head                            bool
	// Major and Minor are the version of HTTP.
	Major, Minor int
	// Fields have their names in any case. Host is among them.
	Fields []Field
	// Body is nil if there is none. ContentLength is -1 if it is unknown.
	Body          io.Reader
	ContentLength int64
	// absent has the nameBit of names that no field has. It is zero until the Fields are final.
	absent uint64
}

// SetLine sets the method and the target, and reports whether that is well formed.
func (r *Request) SetLine(method, target string) bool {
	r.Method = method
	r.Head = method == http.MethodHead
	r.Target = target
	for i := range len(target) {
		if target[i] <= ' ' || target[i] == 0x7f {
			return false
		}
	}
	if !strings.HasPrefix(target, "/") {
		whole, err := url.ParseRequestURI(target)
		if err != nil {
			return false
		}
		target = whole.EscapedPath() + "?" + whole.RawQuery
	}
	var err error
	r.RawPath, r.RawQuery, _ = strings.Cut(target, "?")
	r.Path, err = url.PathUnescape(r.RawPath)
	return err == nil
}

// IsRead reports whether the request is a GET or HEAD with no body.
func (r *Request) IsRead() bool { return r.Body == nil && (r.Head || r.Method == http.MethodGet) }

// try reads the number of a client's try. It is zero if that is absent or no number.
func (r *Request) try() uint8 {
	text := r.First(reply.HeaderTry)
	if text == "" {
		return 0
	}
	try, _ := strconv.ParseUint(text, 10, 8) // one that is too large gives the largest
	return uint8(try)
}

// nameBit is one of 64, by a name's length and its first letter in either case.
func nameBit(name string) uint64 {
	if name == "" {
		return 1
	}
	return 1 << ((5*uint(len(name)) + uint(name[0]%32)) % 64)
}

// indexFields spares a search for most of the headers that a read asks about, which are seldom sent.
func (r *Request) indexFields() {
	var present uint64
	for i := range r.Fields {
		present |= nameBit(r.Fields[i].Name)
	}
	r.absent = ^present
}

// First is the first line of a header.
func (r *Request) First(name string) string {
	if r.absent&nameBit(name) != 0 {
		return ""
	}
	for i := range r.Fields {
		if r.Fields[i].Is(name) {
			return r.Fields[i].Value
		}
	}
	return ""
}

// Joined is all the lines of a header, with a separator between them.
func (r *Request) Joined(name, separator string) string {
	if r.absent&nameBit(name) != 0 {
		return ""
	}
	for i := range r.Fields {
		if r.Fields[i].Is(name) {
			return join(r.Fields[i:], name, separator)
		}
	}
	return ""
}

func join(fields []Field, name, separator string) string {
	values := make([]string, 0, 8) // on the stack
	for i := range fields {
		if fields[i].Is(name) {
			values = append(values, fields[i].Value)
		}
	}
	return strings.Join(values, separator)
}

// HeaderBytes is roughly the memory of the request's header.
func (r *Request) HeaderBytes() int {
	bytes := len(r.Method) + len(r.Target) + len(r.Path)
	for _, f := range r.Fields {
		bytes += fieldBytes + len(f.Name) + len(f.Value)
	}
	return bytes
}

// Proto names the version of HTTP.
func (r *Request) Proto() string {
	switch {
	case r.Major == 3:
		return "HTTP/3.0"
	case r.Major == 2:
		return "HTTP/2.0"
	case r.Minor == 0:
		return "HTTP/1.0"
	}
	return "HTTP/1.1"
}

// standard is the request as net/http would have given it, but for its body and its connection.
func (r *Request) standard() http.Request {
	header := make(http.Header, len(r.Fields))
	for _, f := range r.Fields {
		if !f.Is("Host") {
			header.Add(f.Name, f.Value)
		}
	}
	if r.Major > 1 && len(header["Cookie"]) > 1 {
		header.Set("Cookie", r.Joined("Cookie", "; "))
	}
	target, _ := url.ParseRequestURI(r.Target) // SetLine has checked it
	var encodings []string
	if r.Major == 1 && r.ContentLength < 0 {
		encodings = []string{"chunked"}
	}
	return http.Request{
		Method:           r.Method,
		URL:              target,
		RequestURI:       r.Target,
		Proto:            r.Proto(),
		ProtoMajor:       r.Major,
		ProtoMinor:       r.Minor,
		Host:             r.First("Host"),
		Header:           header,
		Body:             http.NoBody,
		ContentLength:    r.ContentLength,
		TransferEncoding: encodings,
	}
}
