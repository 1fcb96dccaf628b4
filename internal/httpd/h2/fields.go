package h2

import (
	"net/url"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2/hpack"

	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/httpd/exchange"
)

// add takes a field from the decoder, which must see the whole block even if the request is refused.
func (b *headerBlock) add(f hpack.HeaderField) {
	// Thinning begins at half the limit, since it keeps the first notes that it is given.
	if f.Name == "cookie" && b.listBytes+int(f.Size()) > maxListBytes/2 && b.thinnedBytes < session.MostCookieBytes {
		b.thinnedBytes += int(f.Size())
		f.Value = b.thinner.Thin(f.Value)
		if f.Value == "" {
			return
		}
	}
	b.listBytes += int(f.Size())
	switch {
	case b.listBytes > maxListBytes:
	case !exchange.IsValidValue(f.Value):
		b.isMalformed = true
	case f.IsPseudo():
		b.addPseudo(f)
	default:
		b.addPlain(exchange.Field{Name: f.Name, Value: f.Value})
	}
}

func (b *headerBlock) addPseudo(f hpack.HeaderField) {
	var bit uint8
	switch f.Name {
	case ":method":
		bit = 1
		b.method = f.Value
	case ":scheme":
		bit = 2
		b.scheme = f.Value
	case ":path":
		bit = 4
		b.path = f.Value
	case ":authority":
		bit = 8
		b.authority = f.Value
	}
	b.isMalformed = b.isMalformed || bit == 0 || b.pseudoSeen&bit != 0 || b.hasPlain
	b.pseudoSeen |= bit
}

func (b *headerBlock) addPlain(f exchange.Field) {
	b.hasPlain = true
	if !isLowerCaseToken(f.Name) || f.IsHopByHop() || f.Name == "te" && f.Value != "trailers" {
		b.isMalformed = true
	} else if b.opening != nil {
		b.opening.Request.Fields = append(b.opening.Request.Fields, f)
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

// describe fills in a request from its pseudo-headers, and reports whether it is well formed.
func (b *headerBlock) describe(r *exchange.Request) bool {
	isWeb := b.scheme == "https" || b.scheme == "http"
	isTarget := strings.HasPrefix(b.path, "/") || b.path == "*"
	if !isWeb || !isTarget || !httpguts.ValidHeaderFieldName(b.method) || !r.SetLine(b.method, b.path) {
		return false
	}
	hosts := 0
	for _, f := range r.Fields {
		switch f.Name {
		case "host":
			hosts++
			if hosts > 1 || b.authority != "" && f.Value != b.authority {
				return false
			}
			b.authority = f.Value
		case "content-length":
			length, err := strconv.ParseUint(f.Value, 10, 63)
			if err != nil || r.ContentLength >= 0 && r.ContentLength != int64(length) {
				return false
			}
			r.ContentLength = int64(length)
		}
	}
	if hosts == 0 {
		r.Fields = append(r.Fields, exchange.Field{Name: "host", Value: b.authority})
	}
	if b.endsStream && r.ContentLength > 0 {
		return false
	}
	if b.endsStream {
		r.ContentLength = 0
	}
	return httpguts.ValidHostHeader(b.authority)
}
