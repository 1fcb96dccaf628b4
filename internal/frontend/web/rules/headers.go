package rules

import (
	"errors"
	"fmt"
	"net/textproto"
	"slices"
	"strings"

	"harborline.example/tidewater/internal/object"
)

// A Header is one that a rule sets or, if it has no Value, takes off. Its name is in canonical form.
type Header struct{ Name, Value string }

// A headerBlock is the lines under one path.
type headerBlock struct {
	// lines are in the file's order, and merged is what they come to if no other path matches.
	lines, merged []Header
	// lastLine is that of the last header, if there is one.
	lastLine line
	// hasPlaceholders is set if a value takes something from the path.
	hasPlaceholders bool
}

// HeadersAt are those of every rule that a request matches, each name once. The caller must not modify them.
func (r *Rules) HeadersAt(host, path string) (headers []Header) {
	for matched := range r.headers.matching(host, path) {
		block := &matched.action
		switch {
		case block.hasPlaceholders:
			headers = merge(headers, fillIn(block.lines, matched.path.valuesIn(host, path))...)
		case headers == nil:
			headers = block.merged
		default:
			headers = merge(headers, block.lines...)
		}
	}
	return headers
}

// HeadersVia are those of a file that is reached by another path than its own. It keeps all of its own, since
// that must be no way round its policy, except for any that a rule gives to the other path in particular.
func (r *Rules) HeadersVia(host, path, own string, isFilesAlone func(name string) bool) []Header {
	var ofFile, ofPath, particular []Header
	takenOffAt := map[string]int{} // by the last line of the file's that does so
	for matched := range r.headers.matching(host, own) {
		asked := own
		if matched.path.matchPath(path, nil) {
			asked = path
		}
		ofFile = merge(ofFile, fillIn(matched.action.lines, matched.path.valuesIn(host, asked))...)
		for _, h := range matched.action.lines {
			if h.Value == "" {
				takenOffAt[h.Name] = matched.line.number
			}
		}
	}
	for matched := range r.headers.matching(host, path) {
		isShared := matched.path.matchPath(own, nil)
		for _, h := range fillIn(matched.action.lines, matched.path.valuesIn(host, path)) {
			if isFilesAlone(h.Name) || isShared && matched.line.number < takenOffAt[h.Name] {
				continue
			}
			ofPath = merge(ofPath, h)
			if !isShared {
				particular = append(particular, h)
			}
		}
	}
	for _, h := range ofPath {
		lines := slices.DeleteFunc(slices.Clone(particular), func(line Header) bool { return line.Name != h.Name })
		isGuard := slices.ContainsFunc(ofFile, func(own Header) bool { return own.Name == h.Name && own.isGuard() })
		if len(lines) > 0 && !isGuard {
			lines = []Header{{Name: h.Name}, h}
		}
		ofFile = merge(ofFile, lines...)
	}
	return ofFile
}

// isGuard reports whether a header forbids something, whatever is joined to it.
func (h Header) isGuard() bool {
	return strings.HasPrefix(h.Name, "Content-Security-Policy") || h.Name == "Permissions-Policy" || h.Name == "X-Robots-Tag" || strings.Contains(h.Value, "no-store")
}

// fillIn escapes what it takes from the path, since the reader chooses that.
func fillIn(headers []Header, values map[string]string) []Header {
	filled := slices.Clone(headers)
	for i := range filled {
		filled[i].Value = expand(filled[i].Value, values, escapePath)
	}
	return filled
}

// merge makes a new list, in which the values of one name are joined, as HTTP would join repeated lines.
// A file has one type and one encoding, so there a later value replaces an earlier.
func merge(headers []Header, more ...Header) []Header {
	merged := append(make([]Header, 0, len(headers)+len(more)), headers...)
	for _, h := range more {
		i := slices.IndexFunc(merged, func(other Header) bool { return other.Name == h.Name })
		switch {
		case i < 0:
			merged = append(merged, h)
		case h.Value == "" || merged[i].Value == "" || h.Name == "Content-Type" || h.Name == "Content-Encoding":
			merged[i] = h
		case merged[i].Value != h.Value:
			merged[i].Value += ", " + h.Value
		}
	}
	return merged
}

func isPath(line string) bool { return line[0] == '/' || isAbsolute(line) }

// addHeadersLine takes a path, or one of the headers under it.
func (r *Rules) addHeadersLine(l line) error {
	if isPath(l.text) {
		path, err := parsePattern(withoutComment(l.text))
		if err != nil {
			return err
		}
		return r.headers.add(rule[headerBlock]{line: l, path: path})
	}
	h, err := parseHeader(l.text)
	if err != nil {
		return err
	}
	if len(r.headers.rules) == 0 {
		return errors.New("a header must come under a path, such as /*")
	}
	last := &r.headers.rules[len(r.headers.rules)-1]
	block := &last.action
	block.lastLine = l
	block.lines = append(block.lines, h)
	block.merged = merge(block.merged, h)
	if expand(h.Value, last.path.valuesIn(last.path.example()), escapePath) != h.Value {
		block.hasPlaceholders = true
		return checkColons(h.Value)
	}
	return nil
}

// checkWrappedValues refuses a path that looks like the rest of the value above it, as a policy's source does.
// The headers below it would go to that path, and be lost to the one that they were written under.
func (r *Rules) checkWrappedValues() error {
	for i := 1; i < len(r.headers.rules); i++ {
		above := &r.headers.rules[i-1]
		path := r.headers.rules[i].line
		if len(above.action.lines) == 0 {
			continue
		}
		isIndented := path.indent > above.line.indent && path.indent >= above.action.lastLine.indent
		isSource := isAbsolute(path.text) && !strings.HasSuffix(withoutComment(path.text), "*")
		lastHeader := above.action.lines[len(above.action.lines)-1]
		followsPolicy := strings.Contains(lastHeader.Name, "-Policy") && path.number == above.action.lastLine.number+1
		if isIndented || isSource && followsPolicy {
			return path.refuse(errors.New("this would begin a new path, and take the headers below it. " +
				"A value has one line; if this is a path, put an empty line before it, and don't indent it"))
		}
	}
	return nil
}

// parseHeader reads "Name: value", or "! Name". Its errors never show a value, which may be a password.
func parseHeader(text string) (Header, error) {
	name, value, _ := strings.Cut(text, ":")
	value = strings.TrimSpace(value)
	if !isColour(value) {
		value = withoutComment(value)
	}
	if text[0] == '!' {
		name = withoutComment(text[1:])
		value = ""
	}
	h := Header{Name: textproto.CanonicalMIMEHeaderKey(strings.TrimSpace(name)), Value: value}
	switch {
	case !isToken(h.Name):
		return Header{}, errors.New(`a line is a path, a header such as "X-Frame-Options: DENY", or "! Name" to take one off; a value has one line`)
	case whyReserved(h.Name) != "":
		return Header{}, fmt.Errorf("%s can't be set or taken off, since %s", h.Name, whyReserved(h.Name))
	case h.Value == "" && text[0] != '!':
		return Header{}, fmt.Errorf("%.60s has no value; to take it off, write \"! %.60s\"", h.Name, h.Name)
	case h.Value == "" && h.Name == "Content-Type":
		return Header{}, errors.New("Content-Type can't be taken off, since browsers would then guess it")
	}
	return h, nil
}

// isColour reports whether a value begins as "#fff" does, which is no comment.
func isColour(value string) bool {
	return len(value) > 1 && value[0] == '#' && strings.Trim(value[1:], digits+"abcdefABCDEF") == ""
}

// isToken is as in RFC 9110, 5.6.2.
func isToken(name string) bool {
	return name != "" && strings.Trim(name, letters+digits+"!#$%&'*+-.^_`|~") == ""
}

// whyReserved gives "" for a header that a site may set.
func whyReserved(name string) string {
	switch name {
	case "Basic-Auth", "Basic_auth", "Basicauth", "Authorization", "Proxy-Authorization", "Www-Authenticate":
		return "a box asks for no password: the pages would be public, and the line sent to every reader. " + usePrivateBucket
	case "Connection", "Proxy-Connection", "Keep-Alive", "Upgrade", "Te", "Trailer", "Transfer-Encoding":
		return "it speaks for the connection"
	case "Content-Length", "Content-Range", "Accept-Ranges", "Date", "Age":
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
