package foreign

import (
	"regexp"
	"slices"
	"strings"

	"harborline.example/tidewater/internal/object"
)

// A site is the release that some settings are judged against.
type site struct {
	files []object.File
	// folder is where the settings lie. It is empty, or ends in a slash.
	folder string
}

var (
	anyPath = regexp.MustCompile(``)
	// samePath matches a target that is the request's own path, perhaps at another host name or with another ending.
	samePath = whole(`(https?://[^/?]+?)?/?(\$1|\$request_uri|\$uri|%\{REQUEST_URI\}|\{(uri|REQUEST_URI|R:[01])\}|:[a-z]\w*\*?)(/|\.html|/index\.html|\\?\.(gz|br))?`)
	// wildcard matches where a host's pattern stops being a plain path.
	wildcard = regexp.MustCompile(`[*:(\[{?\\$|+@!]|\.[*+]`)
)

// isDiverted reports whether a redirect or a rewrite of some paths takes readers away from a file.
// One that leads every path to itself only changes how the site is spelt.
func (s site) isDiverted(from *regexp.Regexp, to string) bool {
	isForAll := slices.ContainsFunc(append(pathsTo("any.html"), "any/", "/any/"), from.MatchString)
	if isForAll && samePath.MatchString(to) {
		return false
	}
	return slices.ContainsFunc(s.files, func(file object.File) bool {
		below, isBelow := strings.CutPrefix(file.Key, s.folder)
		matches := slices.ContainsFunc(append(pathsTo(below), "/"+file.Key), from.MatchString)
		return isBelow && matches && !leadsTo(to, file.Key)
	})
}

// isProxied reports whether a rewrite hands the requests for a file to another server, which may do anything.
func (s site) isProxied(from *regexp.Regexp, to string) bool {
	return strings.Contains(to, "://") && s.isDiverted(from, "")
}

// pathsTo gives a key's own path and its clean URLs, each with a first slash and without.
func pathsTo(key string) []string {
	folder := strings.TrimSuffix(key, "/index.html")
	clean := strings.TrimSuffix(folder, ".html")
	paths := []string{key, "/" + key, clean, "/" + clean}
	if folder != key {
		paths = append(paths, folder+"/", "/"+folder+"/")
	}
	return paths
}

// leadsTo reports whether a path is a key's own, or its clean URL.
func leadsTo(path, key string) bool {
	return slices.Contains([]string{path, strings.TrimSuffix(path, "/") + ".html", strings.TrimSuffix(path, "/") + "/index.html"}, "/"+key)
}

// hasFolder reports whether a path on another server's disk may be a folder of the release. If that is its root, it serves no other.
func (s site) hasFolder(path string) bool {
	segments := strings.Split(strings.Trim(path, "/"), "/")
	for i := range segments {
		prefix := strings.Join(segments[i:], "/") + "/"
		if slices.ContainsFunc(s.files, func(file object.File) bool { return strings.HasPrefix(file.Key, prefix) }) {
			return true
		}
	}
	return false
}

// byRegexp gives the paths that another server's regular expression matches. One that Go can't read may match any.
func byRegexp(pattern string) *regexp.Regexp {
	compiled, err := regexp.Compile("(?i)" + pattern)
	if err != nil || strings.HasPrefix(pattern, "!") {
		return anyPath
	}
	return compiled
}

// byGlob gives at least the paths that a host's pattern matches, whichever wildcards it has.
func byGlob(pattern string) *regexp.Regexp {
	_, address, hasHost := strings.Cut(pattern, "://")
	if hasHost {
		_, pattern, _ = strings.Cut(address, "/")
	}
	pattern = strings.TrimLeft(pattern, "^/")
	at := wildcard.FindStringIndex(pattern)
	if at == nil {
		return byRegexp("^/" + regexp.QuoteMeta(pattern) + "$")
	}
	return byRegexp("^/" + regexp.QuoteMeta(pattern[:at[0]]))
}
