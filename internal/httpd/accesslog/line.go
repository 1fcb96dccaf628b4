package accesslog

import (
	"net"
	"net/url"
	"strconv"
	"strings"
	"time"
)

const (
	// maxFieldBytes holds the longest key. Past it a client would only be filling the log.
	maxFieldBytes = 1200
	// signedFolder is followed by a link's signature.
	signedFolder = "/-/signed/"
)

// An Entry is one request and its answer.
type Entry struct {
	// Client is a host and port.
	Client string
	// Path is decoded, and RawQuery is not, as in a url.URL.
	Method, Path, RawQuery, Protocol string
	Referer, UserAgent               string
	Status                           int
	BodyBytes                        int64
	// These are only in JSON. Source is the answer's Tidewater-Source, and Wait is until the answer began.
	Host, Source string
	Wait         time.Duration
}

// appendLine adds the entry in the Combined Log Format.
func (e Entry) appendLine(b []byte, ended time.Time) []byte {
	host, _, _ := net.SplitHostPort(e.Client)
	b = appendField(b, host)
	b = ended.UTC().AppendFormat(append(b, " - - ["...), "02/Jan/2006:15:04:05 -0700")
	b = appendField(append(b, `] "`...), e.Method)
	b = appendField(append(b, ' '), withoutSecrets(url.URL{Path: e.Path, RawQuery: e.RawQuery}))
	b = appendField(append(b, ' '), e.Protocol)
	b = strconv.AppendInt(append(b, `" `...), int64(e.Status), 10)
	b = strconv.AppendInt(append(b, ' '), e.BodyBytes, 10)
	b = appendField(append(b, ` "`...), e.safeReferer())
	b = appendField(append(b, `" "`...), e.UserAgent)
	return append(b, "\"\n"...)
}

func (e Entry) safeReferer() string {
	page, err := url.Parse(e.Referer)
	if err != nil {
		return ""
	}
	return withoutSecrets(*page)
}

func clip(text string) string { return text[:min(len(text), maxFieldBytes)] }

// withoutSecrets keeps only the parameters that are known to be harmless, since a service may take a secret by any name.
func withoutSecrets(u url.URL) string {
	if before, after, signed := strings.Cut(u.Path, signedFolder); signed {
		_, name, _ := strings.Cut(after, "/")
		u.Path = before + signedFolder + "-/" + name
	}
	var kept []string
	for parameter := range strings.SplitSeq(u.RawQuery, "&") {
		switch name, value, _ := strings.Cut(parameter, "="); name {
		case "version", "versionId", "partNumber", "list-type", "uploads", "versions", "delete", "tagging":
			if strings.Trim(value, "0123456789") == "" {
				kept = append(kept, parameter)
			}
		}
	}
	return (&url.URL{Scheme: u.Scheme, Host: u.Host, Path: u.Path, RawQuery: strings.Join(kept, "&")}).String()
}

// appendField escapes as nginx does, so that no client can end a field or a line.
func appendField(b []byte, text string) []byte {
	if text == "" {
		return append(b, '-')
	}
	const hex = "0123456789ABCDEF"
	for _, c := range []byte(clip(text)) {
		if c < ' ' || c > '~' || c == '"' || c == '\\' {
			b = append(b, '\\', 'x', hex[c>>4], hex[c&0x0f])
		} else {
			b = append(b, c)
		}
	}
	return b
}
