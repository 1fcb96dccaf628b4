package rules

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"harborline.example/tidewater/internal/object"
)

const (
	// Rewrite is the status of a rule that serves another of the site's files, for a path that has none of its own.
	Rewrite = 200
	// defaultStatus is temporary, since a browser may keep a permanent redirect through a rollback.
	defaultStatus = 302
	// maxHops is the longest chain of redirects that browsers follow.
	maxHops = 20
	// maxColons in a target keeps a short request from being made into megabytes, by repeating its splat.
	maxColons = 16
)

// A redirect is what a line of _redirects does.
type redirect struct {
	status int
	// host is the target's scheme and authority, or "" within the site. rest is all after it, and may have placeholders.
	host, rest string
}

// A Route is where a path leads. The zero Route is that of a path that no rule matches.
type Route struct {
	Status int
	// Host is "" within the site, and otherwise as in "https://example.com". Path and Query are escaped.
	// Query and Fragment begin with their marks, unless they are empty.
	Host, Path, Query, Fragment string
}

// Route applies the first rule that a path matches.
func (r *Rules) Route(path string) Route {
	for matched := range r.redirects.matching(path) {
		return follow(matched, path)
	}
	return Route{}
}

func follow(r *rule[redirect], path string) Route {
	values := map[string]string{}
	r.path.match(path, values)
	rest, fragment := cutBefore(r.action.rest, "#")
	rest, query := cutBefore(rest, "?")
	return Route{
		Status: r.action.status,
		Host:   r.action.host,
		// The reader chooses what a splat matches, and two slashes would begin another host's name.
		Path:     "/" + strings.TrimLeft(expand(rest, values, escapePath), "/"),
		Query:    expand(query, values, url.QueryEscape),
		Fragment: expand(fragment, values, escapePath),
	}
}

func cutBefore(text, mark string) (before, from string) {
	before, _, _ = strings.Cut(text, mark)
	return before, text[len(before):]
}

func escapePath(path string) string { return strings.ReplaceAll(url.PathEscape(path), "%2F", "/") }

// expand puts values in the place of their names. Any other colon is left alone.
func expand(template string, values map[string]string, escape func(string) string) string {
	var out strings.Builder
	for template != "" {
		name := placeholderAt(template)
		value, known := values[name]
		if known {
			out.WriteString(escape(value))
			template = template[1+len(name):]
		} else {
			out.WriteByte(template[0])
			template = template[1:]
		}
	}
	return out.String()
}

func (r *Rules) parseRedirects(text string) error {
	for l := range linesOf(object.RedirectsFile, text) {
		err := r.addRedirectsLine(l)
		if err != nil {
			return l.refuse(err)
		}
	}
	return nil
}

func (r *Rules) addRedirectsLine(l line) error {
	err := l.check()
	if err != nil || l.isComment() {
		return err
	}
	fields := strings.Fields(l.text)
	comment := slices.IndexFunc(fields, func(field string) bool { return field[0] == '#' })
	if comment >= 0 {
		fields = fields[:comment]
	}
	if len(fields) < 2 || len(fields) > 3 {
		return errors.New(`a rule is a path, a target and perhaps a status, as in "/old/* /new/:splat 301"`)
	}
	from, err := parsePattern(fields[0])
	if err != nil {
		return err
	}
	to, err := parseTarget(fields[1], from)
	if err != nil {
		return err
	}
	if len(fields) == 3 {
		to.status, err = parseStatus(fields[2])
		if err != nil {
			return err
		}
	}
	if to.status == Rewrite && (to.host != "" || strings.HasPrefix(to.rest, "/-/")) {
		return errors.New("with 200, the target must be one of the site's own files: a box is no proxy")
	}
	return r.redirects.add(rule[redirect]{line: l, path: from, action: to})
}

func parseTarget(text string, from pattern) (redirect, error) {
	u, err := url.Parse(text)
	withinSite := strings.HasPrefix(text, "/") && !strings.HasPrefix(text, "//")
	atOtherHost := err == nil && isAbsolute(text) && u.Host != "" && u.User == nil
	if err != nil || strings.Contains(text, `\`) || !(withinSite || atOtherHost) {
		return redirect{}, fmt.Errorf("a target is a path or an http or https URL, and %.60q is neither", text)
	}
	if strings.Count(text, ":") > maxColons {
		return redirect{}, fmt.Errorf("a target may have at most %d placeholders and other colons", maxColons)
	}
	to := redirect{status: defaultStatus, rest: text}
	if !withinSite {
		to.host = u.Scheme + "://" + u.Host
		to.rest = strings.TrimPrefix(text, to.host)
	}
	for segment := range strings.SplitSeq(u.Path, "/") {
		name := placeholderAt(segment)
		if name != "" && !from.has(name) {
			return redirect{}, fmt.Errorf("the target has :%s, and nothing in the path gives it a value", name)
		}
	}
	return to, nil
}

func isAbsolute(text string) bool {
	return strings.HasPrefix(text, "http://") || strings.HasPrefix(text, "https://")
}

// parseStatus takes Netlify's "!", for a redirect that applies even where there is a file, since here they all do.
func parseStatus(text string) (int, error) {
	switch text {
	case "200", "301", "302", "303", "307", "308", "301!", "302!", "303!", "307!", "308!":
		return strconv.Atoi(strings.TrimSuffix(text, "!"))
	}
	return 0, fmt.Errorf("a status is 301, 302, 303, 307, 308 or 200, and not %.60q", text)
}

// checkLoops follows each rule from an example of its path, as a browser would.
func (r *Rules) checkLoops(hosts []string) error {
	for _, start := range r.redirects.rules {
		if !r.comesToRest(start.path.example(), hosts) {
			return start.line.refuse(fmt.Errorf("this leads into a loop, or a chain of more than %d redirects", maxHops))
		}
	}
	return nil
}

func (r *Rules) comesToRest(path string, hosts []string) bool {
	for range maxHops + 1 {
		route := r.Route(path)
		if route.Status == 0 || route.Status == Rewrite {
			return true
		}
		next, err := url.Parse(route.Host + route.Path)
		if err != nil || route.Host != "" && !slices.Contains(hosts, object.CanonicalHost(next.Hostname())) {
			return true
		}
		path = next.ResolveReference(next).Path // without its dot segments
		if strings.HasPrefix(path, "/-/") {
			return true
		}
		if len(path) > maxLineBytes {
			return false // only a loop makes it grow so
		}
	}
	return false
}
