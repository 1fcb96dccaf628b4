package forward

import (
	"fmt"
	"net/http"
	"path"
	"strings"
)

// This is "Where a path leads" of docs/reference/sites.md, with no code in common with a box.

// A file is a name's newest version. The zero one was never published.
type file struct {
	// says is what a read or a call gets, and is empty for a deletion.
	says string
	// step is the one that wrote it, from 1.
	step       int
	isReleased bool
}

// A rule is a line of _redirects.
type rule struct {
	from, to string
	status   int
	isForced bool
}

func (r rule) String() string {
	line := fmt.Sprint(r.from, " ", r.to, " ", r.status)
	if r.isForced {
		line += "!"
	}
	return line
}

func (r rule) redirects() bool { return r.status/100 == 3 }

// service is the key of the one that the rule calls, if any.
func (r rule) service() string {
	stem, _, isCall := strings.Cut(r.to, ".wasm")
	if !isCall {
		return ""
	}
	return path.Base(stem) + ".wasm"
}

// A layout is all that a site's answers rest on.
type layout struct {
	files    map[string]file
	rules    []rule
	fallback string
	// release is the step that made the present one.
	release int
}

// An outcome is where a request leads: to a key, to a redirect, or with neither to a denial.
type outcome struct {
	key      string
	status   int
	location string
	// absent are the keys that the answer says are not there.
	absent []string
}

func (l *layout) ruleFor(path string) rule {
	for _, r := range l.rules {
		prefix, isWild := strings.CutSuffix(r.from, "*")
		splat, hasPrefix := strings.CutPrefix(path, prefix)
		if hasPrefix && (isWild || splat == "") {
			r.to = strings.ReplaceAll(r.to, ":splat", splat)
			return r
		}
	}
	return rule{}
}

func (l *layout) lead(at target) outcome {
	if at.host == "" {
		_, key, _ := strings.Cut(at.path[1:], "/")
		return l.firstOf(key)
	}
	r := l.ruleFor(at.path)
	if at.method == http.MethodPost {
		return outcome{key: r.service()}
	}
	if r.redirects() {
		return outcome{status: r.status, location: r.to}
	}
	var own outcome
	if !r.isForced {
		own = l.page(at.path)
	}
	if own.key != "" {
		return l.spell(at.path, own.key)
	}
	var standIn outcome
	switch {
	case r.service() != "":
		standIn.key = r.service()
	case r.status == http.StatusOK:
		standIn = l.page(r.to)
	case r.status == 0 && l.fallback != "" && at.wantsPage:
		standIn = l.page("/" + l.fallback)
	}
	standIn.absent = append(standIn.absent, own.absent...)
	return standIn
}

// page finds a path's own file, or that of its clean URL.
func (l *layout) page(path string) outcome {
	key := path[1:]
	if key == "" {
		return l.firstOf("index.html")
	}
	if bare, isFolder := strings.CutSuffix(key, "/"); isFolder {
		return l.firstOf(key+"index.html", bare+".html")
	}
	return l.firstOf(key, key+".html", key+"/index.html")
}

// firstOf prefers a file that no release has dropped, and then the one that was dropped last.
func (l *layout) firstOf(keys ...string) outcome {
	found := outcome{absent: keys}
	for _, key := range keys {
		f := l.files[key]
		switch {
		case f.says == "":
		case !f.isReleased || f.step == l.release:
			return outcome{key: key}
		case f.step > l.files[found.key].step:
			found = outcome{key: key}
		}
	}
	return found
}

// spell redirects to the URL at which a page's relative links work, unless a rule redirects that.
func (l *layout) spell(path, key string) outcome {
	proper := strings.TrimSuffix(path, "/")
	if "/"+key == proper+"/index.html" {
		proper += "/"
	}
	if proper == path || l.ruleFor(proper).redirects() {
		return outcome{key: key}
	}
	return outcome{status: http.StatusMovedPermanently, location: proper}
}
