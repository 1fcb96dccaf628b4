package h1

import (
	"bytes"
	"net/http"
	"net/textproto"
	"strings"

	"golang.org/x/net/http/httpguts"

	"harborline.example/tidewater/internal/httpd/exchange"
)

// parsePlain takes the request at the start of data, and gives its length. It gives zero for one that is incomplete, malformed,
// or in any way more than a read on a lasting connection. That includes folded lines and bare line feeds, about which parsers disagree.
func parsePlain(r *exchange.Request, data []byte) int {
	method := http.MethodGet
	if bytes.HasPrefix(data, []byte("HEAD /")) {
		method = http.MethodHead
	} else if !bytes.HasPrefix(data, []byte("GET /")) {
		return 0
	}
	end := bytes.Index(data, []byte("\r\n\r\n"))
	if end < 0 {
		return 0
	}
	first, lines, _ := bytes.Cut(data[len(method)+1:end+len("\r\n")], []byte("\n"))
	target, isCurrent := bytes.CutSuffix(first, []byte(" HTTP/1.1\r"))
	// The target is a string of its own, so that whoever keeps a name doesn't keep the cookies.
	if !isCurrent || !r.SetLine(method, string(target)) || !parsePlainFields(r, string(lines)) {
		return 0
	}
	return end + len("\r\n\r\n")
}

func parsePlainFields(r *exchange.Request, lines string) bool {
	hosts := 0
	for line := range strings.Lines(lines) {
		name, value, hasColon := strings.Cut(strings.TrimSuffix(line, "\r\n"), ":")
		if !hasColon || !httpguts.ValidHeaderFieldName(name) || !exchange.IsValidValue(value) {
			return false
		}
		f := exchange.Field{Name: name, Value: textproto.TrimString(value)}
		switch {
		case f.Is("Content-Length"), f.Is("Transfer-Encoding"), f.Is("Expect"), f.Is("Trailer"):
			return false
		case f.Is("Connection") && !strings.EqualFold(f.Value, "keep-alive"):
			return false
		case f.Is("Host") && !httpguts.ValidHostHeader(f.Value), len(r.Fields) == maxFields:
			return false
		case f.Is("Host"):
			hosts++
		}
		r.Fields = append(r.Fields, f)
	}
	return hosts == 1
}
