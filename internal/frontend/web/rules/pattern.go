package rules

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
)

// splat is the name under which a target takes what a * matched.
const splat = "splat"

const (
	letters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ"
	digits  = "0123456789"
)

// A pattern is a path with any number of placeholders, as in /trains/:line/stops, and then perhaps one *.
type pattern struct {
	// labels are those of the host name, if the rule names one. Each may be a placeholder or a *, which match one label.
	labels []string
	// start is the text before the first wildcard, or all of it.
	start     string
	wildcards []wildcard
}

// A wildcard is a placeholder, which matches one segment, or the splat, which matches anything. then is the text after it.
type wildcard struct{ name, then string }

// parsePattern takes a path, or a URL whose scheme and port are ignored.
func parsePattern(text string) (p pattern, err error) {
	if isAbsolute(text) {
		_, rest, _ := strings.Cut(text, "://")
		host, path, _ := strings.Cut(rest, "/")
		p.labels, err = parseLabels(host)
		if err != nil {
			return pattern{}, err
		}
		text = "/" + path
	}
	if !strings.HasPrefix(text, "/") || strings.ContainsAny(text, "?# \t") {
		return pattern{}, fmt.Errorf("a path begins with / and has no space, query or fragment, and %.60q does not", text)
	}
	if strings.HasPrefix(text, "/-/") {
		return pattern{}, errors.New("paths under /-/ are the box's own")
	}
	for segment := range strings.SplitSeq(text[1:], "/") {
		err := p.addSegment(segment)
		if err != nil {
			return pattern{}, err
		}
	}
	return p, nil
}

func parseLabels(host string) ([]string, error) {
	withoutPort, hasPort := strings.CutSuffix(strings.TrimRight(host, digits), ":")
	if hasPort {
		host = withoutPort
	}
	labels := strings.Split(strings.TrimSuffix(host, "."), ".")
	for i, label := range labels {
		switch {
		case label == "*" || label != ":" && label == ":"+placeholderAt(label):
		case label != "" && strings.Trim(label, letters+digits+"-_") == "":
			labels[i] = strings.ToLower(label)
		default:
			return nil, fmt.Errorf("a host name is labels in ASCII, each of which may be a * or a placeholder, and %.60q is not", host)
		}
	}
	return labels, nil
}

func (p *pattern) addSegment(segment string) error {
	p.addText("/")
	name := placeholderAt(segment)
	if name != "" {
		if name == splat || segment != ":"+name {
			return fmt.Errorf("a placeholder is a whole segment, such as :line, and is not named splat, and %.60q is not one", segment)
		}
		return p.addWildcard(name)
	}
	for i, escaped := range strings.Split(segment, "*") {
		if i > 0 {
			err := p.addWildcard(splat)
			if err != nil {
				return err
			}
		}
		text, err := url.PathUnescape(escaped)
		if err != nil {
			return err
		}
		p.addText(text)
	}
	return nil
}

func (p *pattern) addText(text string) {
	if len(p.wildcards) == 0 {
		p.start += text
	} else {
		p.wildcards[len(p.wildcards)-1].then += text
	}
}

func (p *pattern) addWildcard(name string) error {
	if p.has(splat) {
		return errors.New("a path may have one *, and no placeholder after it")
	}
	if p.has(name) {
		return fmt.Errorf("the path has :%s twice", name)
	}
	p.wildcards = append(p.wildcards, wildcard{name: name})
	return nil
}

func (p *pattern) has(name string) bool {
	return slices.Contains(p.labels, ":"+name) || slices.ContainsFunc(p.wildcards, func(w wildcard) bool { return w.name == name })
}

// placeholderAt is the name of the placeholder with which text begins, or "".
func placeholderAt(text string) string {
	if len(text) < 2 || text[0] != ':' || !strings.Contains(letters, text[1:2]) {
		return ""
	}
	rest := strings.TrimLeft(text[1:], letters+digits+"_")
	return text[1 : len(text)-len(rest)]
}

// valuesIn gives what each wildcard matched in a request.
func (p *pattern) valuesIn(host, path string) map[string]string {
	values := map[string]string{}
	p.matchHost(host, values)
	p.matchPath(path, values)
	return values
}

// matchHost fills values as matchPath does.
func (p *pattern) matchHost(host string, values map[string]string) bool {
	for _, want := range p.labels {
		var label string
		label, host, _ = strings.Cut(host, ".")
		name, isPlaceholder := strings.CutPrefix(want, ":")
		if label == "" || label != want && want != "*" && !isPlaceholder {
			return false
		}
		if isPlaceholder && values != nil {
			values[name] = label
		}
	}
	return p.labels == nil || host == ""
}

// matchPath never backtracks, so no path can make it slow. It fills values, unless that is nil, with what each wildcard matched.
func (p *pattern) matchPath(path string, values map[string]string) bool {
	rest, ok := strings.CutPrefix(path, p.start)
	if !ok {
		return false
	}
	for _, w := range p.wildcards {
		value, ok := w.take(rest)
		if !ok {
			return false
		}
		rest = rest[len(value)+len(w.then):]
		if values != nil {
			values[w.name] = value
		}
	}
	return rest == ""
}

func (w wildcard) take(rest string) (value string, ok bool) {
	if w.name == splat {
		return strings.CutSuffix(rest, w.then)
	}
	value, _, _ = strings.Cut(rest, "/")
	return value, value != "" && strings.HasPrefix(rest[len(value):], w.then)
}

// example is a request that the pattern matches. Its host is "" if any would do.
func (p *pattern) example() (host, path string) {
	const anySegment = "~"
	path = p.start
	for _, w := range p.wildcards {
		path += anySegment + w.then
	}
	return strings.Join(p.labels, "."), path
}
