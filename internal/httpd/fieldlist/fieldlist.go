// Package fieldlist makes a request of the fields that HTTP/2 or HTTP/3 has decoded. The two have the same rules.
package fieldlist

import (
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"

	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/httpd/exchange"
)

const (
	// MaxEncodedBytes bounds a header as it is sent, with all its cookies.
	MaxEncodedBytes = 4 * exchange.MaxHeaderBytes
	// MaxBytes bounds it as both protocols count it, which is fieldBytes more for each field. A longer one gets 431.
	MaxBytes   = exchange.MaxHeaderBytes + 1<<10
	fieldBytes = 32
)

// A List is a header or a trailer that is being read.
type List struct {
	// Request is what the fields are added to. It is nil for a trailer.
	Request *exchange.Request
	// IsMalformed is set once a field has broken a rule.
	IsMalformed bool

	method, scheme, path, authority string
	pseudoSeen                      uint8 // a bit for each of those
	hasPlain                        bool
	listBytes                       int
	// thinner has been given thinnedBytes of cookies.
	thinner      session.Thinner
	thinnedBytes int
}

// HasPseudo reports whether any pseudo-header has come.
func (l *List) HasPseudo() bool { return l.pseudoSeen != 0 }

// Add takes a field from a decoder.
func (l *List) Add(f exchange.Field) {
	// Thinning begins at half the limit, since it keeps the first notes that it is given.
	if f.Name == "cookie" && l.listBytes+size(f) > MaxBytes/2 && l.thinnedBytes < session.MostCookieBytes {
		l.thinnedBytes += size(f)
		f.Value = l.thinner.Thin(f.Value)
		if f.Value == "" {
			return
		}
	}
	l.listBytes += size(f)
	switch {
	case l.listBytes > MaxBytes:
	case !exchange.IsValidValue(f.Value):
		l.IsMalformed = true
	case strings.HasPrefix(f.Name, ":"):
		l.addPseudo(f)
	default:
		l.addPlain(f)
	}
}

func size(f exchange.Field) int { return len(f.Name) + len(f.Value) + fieldBytes }

func (l *List) addPseudo(f exchange.Field) {
	var bit uint8
	switch f.Name {
	case ":method":
		bit = 1
		l.method = f.Value
	case ":scheme":
		bit = 2
		l.scheme = f.Value
	case ":path":
		bit = 4
		l.path = f.Value
	case ":authority":
		bit = 8
		l.authority = f.Value
	}
	l.IsMalformed = l.IsMalformed || bit == 0 || l.pseudoSeen&bit != 0 || l.hasPlain
	l.pseudoSeen |= bit
}

func (l *List) addPlain(f exchange.Field) {
	l.hasPlain = true
	if !isLowerCaseToken(f.Name) || f.IsHopByHop() || f.Name == "te" && f.Value != "trailers" {
		l.IsMalformed = true
	} else if l.Request != nil {
		l.Request.Fields = append(l.Request.Fields, f)
	}
}

func isLowerCaseToken(name string) bool {
	for _, letter := range []byte(name) {
		if !httpguts.IsTokenRune(rune(letter)) || 'A' <= letter && letter <= 'Z' {
			return false
		}
	}
	return name != ""
}

func hasBadEscape(target string) bool {
	if !strings.Contains(target, "%") {
		return false
	}
	path, _, _ := strings.Cut(target, "?")
	_, err := url.PathUnescape(path)
	return err != nil
}

// Finish completes the request, and reports whether it is well formed. refusal, unless zero, is the status that it gets
// in place of a handler. hasEnded says that no body follows.
func (l *List) Finish(hasEnded bool) (refusal int, isWellFormed bool) {
	l.Request.ContentLength = -1
	l.Request.Head = l.method == http.MethodHead
	switch {
	case l.listBytes > MaxBytes:
		return http.StatusRequestHeaderFieldsTooLarge, true
	case l.IsMalformed:
		return 0, false
	case hasBadEscape(l.path): // which a browser sends as it was typed
		return http.StatusBadRequest, true
	}
	return 0, l.describe(l.Request, hasEnded)
}

// describe fills in a request from its pseudo-headers, and reports whether it is well formed.
func (l *List) describe(r *exchange.Request, hasEnded bool) bool {
	isWeb := l.scheme == "https" || l.scheme == "http"
	isTarget := strings.HasPrefix(l.path, "/") || l.path == "*"
	if !isWeb || !isTarget || !httpguts.ValidHeaderFieldName(l.method) || !r.SetLine(l.method, l.path) {
		return false
	}
	hosts := 0
	for _, f := range r.Fields {
		switch f.Name {
		case "host":
			hosts++
			if hosts > 1 || l.authority != "" && f.Value != l.authority {
				return false
			}
			l.authority = f.Value
		case "content-length":
			length, err := strconv.ParseUint(f.Value, 10, 63)
			if err != nil || r.ContentLength >= 0 && r.ContentLength != int64(length) {
				return false
			}
			r.ContentLength = int64(length)
		}
	}
	if hosts == 0 {
		r.Fields = append(r.Fields, exchange.Field{Name: "host", Value: l.authority})
	}
	if hasEnded && r.ContentLength > 0 {
		return false
	}
	if hasEnded {
		r.ContentLength = 0
	}
	return httpguts.ValidHostHeader(l.authority)
}
