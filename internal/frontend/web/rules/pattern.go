package rules

import (
	"errors"
	"fmt"
	"iter"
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
	// start is the text before the first wildcard, or all of it.
	start     string
	wildcards []wildcard
}

// A wildcard is a placeholder, which matches one segment, or the splat, which matches anything. then is the text after it.
type wildcard struct{ name, then string }

func parsePattern(text string) (pattern, error) {
	if !strings.HasPrefix(text, "/") || strings.ContainsAny(text, "?# \t") {
		return pattern{}, fmt.Errorf("a path begins with / and has no space, query or fragment, and %.60q does not", text)
	}
	if strings.HasPrefix(text, "/-/") {
		return pattern{}, errors.New("paths under /-/ are the box's own")
	}
	var p pattern
	for segment := range strings.SplitSeq(text[1:], "/") {
		err := p.addSegment(segment)
		if err != nil {
			return pattern{}, err
		}
	}
	return p, nil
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
	return slices.ContainsFunc(p.wildcards, func(w wildcard) bool { return w.name == name })
}

// placeholderAt is the name of the placeholder with which text begins, or "".
func placeholderAt(text string) string {
	if len(text) < 2 || text[0] != ':' || !strings.Contains(letters, text[1:2]) {
		return ""
	}
	rest := strings.TrimLeft(text[1:], letters+digits+"_")
	return text[1 : len(text)-len(rest)]
}

// match never backtracks, so no path can make it slow. It fills values, unless that is nil, with what each wildcard matched.
func (p *pattern) match(path string, values map[string]string) bool {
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

// example is a path that the pattern matches.
func (p *pattern) example() string {
	const anySegment = "~"
	path := p.start
	for _, w := range p.wildcards {
		path += anySegment + w.then
	}
	return path
}

// A table is a file's rules, each of which does something of type T.
type table[T any] struct {
	rules []rule[T]
	// exact and patterns are indexes of rules, in order.
	exact    map[string][]int
	patterns []int
}

type rule[T any] struct {
	line   line
	path   pattern
	action T
}

func (t *table[T]) add(r rule[T]) error {
	switch {
	case len(r.path.wildcards) == 0:
		if t.exact == nil {
			t.exact = map[string][]int{}
		}
		t.exact[r.path.start] = append(t.exact[r.path.start], len(t.rules))
	case len(t.patterns) == maxPatterns:
		return fmt.Errorf("at most %d paths may have a * or a placeholder", maxPatterns)
	default:
		t.patterns = append(t.patterns, len(t.rules))
	}
	t.rules = append(t.rules, r)
	return nil
}

// matching yields the rules that a path matches, in the file's order.
func (t *table[T]) matching(path string) iter.Seq[*rule[T]] {
	return func(yield func(*rule[T]) bool) {
		exact := t.exact[path]
		patterns := t.patterns
		for len(exact) > 0 || len(patterns) > 0 {
			var r *rule[T]
			if len(patterns) == 0 || len(exact) > 0 && exact[0] < patterns[0] {
				r = &t.rules[exact[0]]
				exact = exact[1:]
			} else {
				r = &t.rules[patterns[0]]
				patterns = patterns[1:]
			}
			if r.path.match(path, nil) && !yield(r) {
				return
			}
		}
	}
}
