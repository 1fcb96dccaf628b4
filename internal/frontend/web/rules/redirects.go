package rules

import (
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"unicode"

	"golang.org/x/net/idna"
)

const (
	// Rewrite is the status of a rule that serves another of the site's files, for a path that has none of its own.
	Rewrite = 200
	// firstRefusal is the lowest status of a rule that serves a file as an error page.
	firstRefusal = 400
	// defaultStatus is temporary, since a browser may keep a permanent redirect through a rollback.
	defaultStatus = 302
	// maxColons in a target or a value keeps a short request from being made into megabytes, by repeating its splat.
	maxColons = 16
)

// A redirect is what a line of _redirects does.
type redirect struct {
	status        int
	force, isCall bool
	// host is the target's scheme and authority, or "" within the site. rest is all after it, and may have placeholders.
	host, rest string
}

// A Route is where a path leads. The zero Route is that of a path that no rule matches.
type Route struct {
	Status int
	// Force is set if a rule that ServesFile applies even where the path has a file. A redirect always does.
	Force bool
	// isCall goes by the rule as it was written, so that no splat can make a rewrite into a call.
	isCall bool
	// Host is "" within the site, and otherwise as in "https://example.com". Path and Query are escaped.
	// Query and Fragment begin with their marks, unless they are empty.
	Host, Path, Query, Fragment string
}

// AlwaysApplies reports whether the route holds even where its path has a file.
func (r Route) AlwaysApplies() bool { return r.Force || r.Status != 0 && !r.ServesFile() }

// ServesFile reports whether Path is one of the site's files, to be served with Status. Otherwise the route is a redirect, or none.
func (r Route) ServesFile() bool { return servesFile(r.Status) }

// Call reports whether the route is a rewrite to a service: /-/run/BUCKET/KEY.wasm, or /KEY.wasm/ in the site's own bucket,
// and perhaps a path. If so it gives all that follows /-/run/, escaped.
func (r Route) Call(bucket string) (called string, isCall bool) {
	if !r.isCall {
		return "", false
	}
	if called, isRun := strings.CutPrefix(r.Path, "/-/run/"); isRun {
		return called, true
	}
	return bucket + r.Path, true
}

func namesService(path string) bool {
	if strings.HasPrefix(path, "/-/") {
		return strings.HasPrefix(path, "/-/run/") && strings.Contains(path+"/", ".wasm/")
	}
	return strings.Contains(path, ".wasm/")
}

func servesFile(status int) bool { return status == Rewrite || status >= firstRefusal }

// RouteAt applies the first rule that a request matches.
func (r *Rules) RouteAt(host, path string) Route { return r.RouteAsSpelt(host, path, "") }

// RouteAsSpelt is RouteAt, but what the target's path takes from the request's keeps the escapes that it has in spelt.
// Another server may tell "%2B" from "+", or "%2F" from "/".
func (r *Rules) RouteAsSpelt(host, path, spelt string) Route {
	for matched := range r.redirects.matching(host, path) {
		values := matched.path.valuesIn(host, path)
		return follow(matched, values, matched.path.spell(values, path, spelt))
	}
	return Route{}
}

func follow(r *rule[redirect], values, escaped map[string]string) Route {
	rest, fragment := cutBefore(r.action.rest, "#")
	rest, query := cutBefore(rest, "?")
	return Route{
		Status: r.action.status,
		Force:  r.action.force,
		isCall: r.action.isCall,
		Host:   r.action.host,
		// The reader chooses what a splat matches, and two slashes would begin another host's name.
		Path:     "/" + strings.TrimLeft(expand(rest, escaped, strings.Clone), "/"),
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

func (r *Rules) addRedirectsLine(l line) error {
	fields := strings.Fields(withoutComment(l.text))
	err := checkFields(fields)
	if err != nil {
		return err
	}
	from, err := parsePattern(fields[0])
	if err != nil {
		return err
	}
	status := defaultStatus
	force := false
	if len(fields) == 3 {
		status, force, err = parseStatus(fields[2])
		if err != nil {
			return err
		}
	}
	target := fields[1]
	if servesFile(status) && !strings.HasPrefix(target, "/") && !strings.Contains(target, "://") {
		target = "/" + strings.TrimPrefix(target, "./") // as in "/* index.html 200"
	}
	to, err := parseTarget(target, from)
	if err != nil {
		return err
	}
	to.status = status
	to.force = force && servesFile(status)
	path, _ := cutBefore(to.rest, "?")
	to.isCall = status == Rewrite && namesService(path)
	if servesFile(status) && (to.host != "" || strings.HasPrefix(to.rest, "/-/") && !to.isCall) {
		return fmt.Errorf("with %d, the target must be one of the site's own files or services: a box is no proxy", status)
	}
	if isUpgrade(fields[0], target) {
		return nil
	}
	return r.redirects.add(rule[redirect]{line: l, path: from, action: to})
}

// checkFields refuses Netlify's conditions. To pass over one would give everyone what was meant for some.
func checkFields(fields []string) error {
	for i, field := range fields {
		name, _, isCondition := strings.Cut(field, "=")
		switch {
		case !isCondition || strings.ContainsAny(name, "/?"):
		case i == 1:
			return fmt.Errorf("a rule can't go by the query, as with %.60s=", name)
		default:
			return fmt.Errorf("a box can't honour %.60s=, so every reader would get the same. %s", name, usePrivateBucket)
		}
	}
	if len(fields) < 2 || len(fields) > 3 {
		return errors.New(`a rule is a path, a target and perhaps a status, as in "/old/* /new/:splat 301"`)
	}
	return nil
}

// isUpgrade reports whether a rule only leads from HTTP to HTTPS at one host name. A box that has HTTPS does that itself,
// and one behind a proxy can't tell the two apart, so the rule would be a loop.
func isUpgrade(from, to string) bool {
	plain, isPlain := strings.CutPrefix(from, "http://")
	secure, isSecure := strings.CutPrefix(to, "https://")
	plain = strings.Replace(plain, "*", ":"+splat, 1)
	return isPlain && isSecure && strings.EqualFold(strings.TrimSuffix(plain, "/"), strings.TrimSuffix(secure, "/"))
}

func checkColons(template string) error {
	if strings.Count(template, ":") > maxColons {
		return fmt.Errorf("a target, or a value with a placeholder, may have at most %d placeholders and other colons", maxColons)
	}
	return nil
}

func parseTarget(text string, from pattern) (redirect, error) {
	u, err := url.Parse(text)
	withinSite := strings.HasPrefix(text, "/") && !strings.HasPrefix(text, "//")
	atOtherHost := err == nil && isAbsolute(text) && u.Host != "" && u.User == nil
	if err != nil || strings.Contains(text, `\`) || !(withinSite || atOtherHost) {
		return redirect{}, fmt.Errorf("a target is a path or an http or https URL, and %.60q is neither", text)
	}
	err = checkColons(text)
	if err != nil {
		return redirect{}, err
	}
	to := redirect{rest: text}
	if !withinSite {
		_, afterScheme, _ := strings.Cut(text, "://")
		to.rest = afterScheme[strings.IndexAny(afterScheme+"/", "/?#"):]
		to.host, _ = asciiHost(u) // a new release's has been checked
	}
	for segment := range strings.SplitSeq(u.Path, "/") {
		name := placeholderAt(segment)
		if name != "" && !from.has(name) {
			return redirect{}, fmt.Errorf("the target has :%s, and nothing in the path gives it a value", name)
		}
	}
	return to, nil
}

// asciiHost gives a URL's scheme and authority, with a name in any script as DNS has it.
// A name that DNS can't have is left as it is, with an error.
func asciiHost(u *url.URL) (string, error) {
	name := u.Hostname()
	if !strings.ContainsFunc(name, func(r rune) bool { return r > unicode.MaxASCII }) {
		return u.Scheme + "://" + u.Host, nil
	}
	ascii, err := idna.Lookup.ToASCII(name)
	if err != nil {
		return u.Scheme + "://" + u.Host, fmt.Errorf("%.60q is no host name: %w", u.Host, err)
	}
	return u.Scheme + "://" + strings.Replace(u.Host, name, ascii, 1), nil
}

func isAbsolute(text string) bool {
	return strings.HasPrefix(text, "http://") || strings.HasPrefix(text, "https://")
}

// parseStatus takes Netlify's "!", for a rule that applies even where there is a file.
func parseStatus(text string) (status int, force bool, err error) {
	number, force := strings.CutSuffix(text, "!")
	switch number {
	case "200", "301", "302", "303", "307", "308", "403", "404", "410", "451":
		status, err = strconv.Atoi(number)
		return status, force, err
	case "401":
		return 0, false, errors.New("a box asks for no password, so it can't honour 401. " + usePrivateBucket)
	}
	return 0, false, fmt.Errorf("a status is 301, 302, 303, 307, 308, 200, 403, 404, 410 or 451, and not %.60q", text)
}
