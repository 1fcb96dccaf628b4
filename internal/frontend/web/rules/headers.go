package rules

import (
	"errors"
	"fmt"
	"net/textproto"
	"slices"
	"strings"

	"harborline.example/tidewater/internal/object"
)

// A Header is one that a rule sets. Its name is in canonical form.
type Header struct{ Name, Value string }

// Headers are those of every rule that a path matches, each name once. The caller must not modify them.
func (r *Rules) Headers(path string) (headers []Header) {
	for matched := range r.headers.matching(path) {
		if headers == nil {
			headers = matched.action
		} else {
			headers = merge(headers, matched.action...)
		}
	}
	return headers
}

// merge makes a new list, in which the values of one name are joined, as HTTP would join repeated lines.
// A Content-Type is no list, so a later one replaces an earlier.
func merge(headers []Header, more ...Header) []Header {
	merged := append(make([]Header, 0, len(headers)+len(more)), headers...)
	for _, h := range more {
		i := slices.IndexFunc(merged, func(other Header) bool { return other.Name == h.Name })
		switch {
		case i < 0:
			merged = append(merged, h)
		case h.Name == "Content-Type":
			merged[i] = h
		case merged[i].Value != h.Value:
			merged[i].Value += ", " + h.Value
		}
	}
	return merged
}

func (r *Rules) parseHeaders(text string) error {
	for l := range linesOf(object.HeadersFile, text) {
		err := r.addHeadersLine(l)
		if err != nil {
			return l.refuse(err)
		}
	}
	return nil
}

// addHeadersLine takes a path, or one of the headers under it.
func (r *Rules) addHeadersLine(l line) error {
	err := l.check()
	if err != nil || l.isComment() {
		return err
	}
	if l.text[0] == '/' || isAbsolute(l.text) {
		path, err := parsePattern(l.text)
		if err != nil {
			return err
		}
		return r.headers.add(rule[[]Header]{line: l, path: path})
	}
	h, err := parseHeader(l.text)
	if err != nil {
		return err
	}
	if len(r.headers.rules) == 0 {
		return errors.New("a header must come under a path, such as /*")
	}
	last := &r.headers.rules[len(r.headers.rules)-1]
	last.action = merge(last.action, h)
	return nil
}

func parseHeader(text string) (Header, error) {
	name, value, _ := strings.Cut(text, ":")
	h := Header{Name: textproto.CanonicalMIMEHeaderKey(name), Value: strings.TrimSpace(value)}
	if !isToken(name) || h.Value == "" {
		return Header{}, fmt.Errorf("a line is a path, or a header such as \"X-Frame-Options: DENY\", and %.60q is neither", text)
	}
	why := whyReserved(h.Name)
	if why != "" {
		return Header{}, fmt.Errorf("%s can't be set, since %s", name, why)
	}
	return h, nil
}

// isToken is as in RFC 9110, 5.6.2.
func isToken(name string) bool {
	return name != "" && strings.Trim(name, letters+digits+"!#$%&'*+-.^_`|~") == ""
}

// whyReserved gives "" for a header that a site may set.
func whyReserved(name string) string {
	switch name {
	case "Connection", "Proxy-Connection", "Keep-Alive", "Upgrade", "Te", "Trailer", "Transfer-Encoding":
		return "it speaks for the connection"
	case "Content-Length", "Content-Encoding", "Content-Range", "Accept-Ranges", "Date", "Age":
		return "the box works it out for each answer"
	case "Etag", "Last-Modified", "Set-Cookie", "Clear-Site-Data":
		return "it could take a reader back to an older version"
	case "Location":
		return "redirects belong in " + object.RedirectsFile
	}
	if strings.HasPrefix(name, "Tidewater-") {
		return "it is the box's own"
	}
	return ""
}
