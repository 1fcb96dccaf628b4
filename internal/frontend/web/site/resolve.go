package site

import (
	"net/url"
	"strings"

	"harborline.example/tidewater/internal/frontend/web/rules"
	"harborline.example/tidewater/internal/object"
)

const (
	// pageExtension is what a clean URL leaves out.
	pageExtension    = ".html"
	movedPermanently = 301
	notFound         = 404
)

// A Kind is how a path comes by its answer.
type Kind int

const (
	Own      Kind = iota // the path's own name
	Page                 // by its clean URL: about.html for /about
	Slash                // a Page whose URL has a final slash where the path has none, or the reverse, so Route leads there
	Fallback             // the bucket's fallback, or the target of a rule with 200
	Redirect             // by Route
	Missing              // nothing: a 404, or a rule's status, once the names that were passed are known not to exist
	Withheld             // a refusal that rests on the rules alone
	Call                 // by Route, to the service at Name
)

// A Target is where a path leads.
type Target struct {
	Kind Kind
	// Name is the file, for a Page, a Slash or a Fallback. Otherwise it is the path's own name.
	Name object.Name
	// Version is the newest that the catalogue has of that file.
	Version object.Version
	// Passed are the names that were tried in vain. Whoever has seen one of those knows better than this Target.
	Passed []File
	// Absence is the highest version of the missing ones, and Deletion the highest that is a deletion's.
	Absence, Deletion object.Version
	// Since is a position from which the site's settings and erase have led the path this way.
	Since object.Version
	// Route is the path's rule, or the redirect of a Slash.
	Route rules.Route
	// ErrorPage, if set, is the body for Missing or Withheld, and goes with Status.
	ErrorPage object.Name
	Status    int
}

// IsFile reports whether the answer is the file at Name, with 200.
func (t *Target) IsFile() bool { return t.Kind == Own || t.Kind == Page || t.Kind == Fallback }

// Equal reports whether two targets lead to the same answer.
func (t *Target) Equal(other *Target) bool {
	isSameWay := t.Route == other.Route && t.ErrorPage == other.ErrorPage && t.Since == other.Since
	return t.Kind == other.Kind && t.Name == other.Name && t.Absence == other.Absence && isSameWay
}

// A Finder looks a name up in the catalogue.
type Finder func(object.Name) File

// Own is the target of a path that has a file of its own.
func (s *Site) Own(path string) Target { return Target{Name: s.Document(path), Since: s.Since} }

// Resolve takes the first of: a redirect or a forced rule, the path's own file, its page, any other rule, and the fallback.
// The last, and the release's 404 page, are only for a client that wants a page: a script that is missing must get a plain 404.
func (s *Site) Resolve(path string, wantsPage func() bool, find Finder) Target {
	t := s.Own(path)
	if s.Bucket == "" {
		return t
	}
	own := t.Name
	t.Route = s.Route(path)
	if isRedirect(t.Route) {
		t.Kind = Redirect
		return t
	}
	if !t.Route.Force && s.findPage(&t, path, own, find) {
		if t.Name != own {
			s.spell(&t, path)
		}
		return t
	}

	if call, isCall := s.CallBy(t.Route); isCall {
		t.Kind = Call
		t.Name = call.Name
		return t
	}
	t.Kind = Missing
	t.Status = notFound
	switch {
	case t.Route.Status == rules.Rewrite:
		s.fallBack(&t, pathOf(t.Route), find)
	case t.Route.Status != 0:
		t.Status = t.Route.Status
		t.ErrorPage = s.Document(pathOf(t.Route))
	case s.Fallback != "" && wantsPage():
		s.fallBack(&t, s.Fallback, find)
	}
	if t.Kind == Missing && len(t.Passed) == 0 {
		t.Kind = Withheld
	}
	if t.ErrorPage == "" && s.Release != nil && s.Release.HasNotFoundPage && s.Fallback == "" && wantsPage() {
		t.ErrorPage = object.Name(s.Name(object.NotFoundPage))
	}
	return t
}

// CallBy is the target of a route to a service.
func (s *Site) CallBy(route rules.Route) (t Target, isCall bool) {
	called, isCall := route.Call(s.Bucket)
	if !isCall {
		return t, false
	}
	called, _ = url.PathUnescape(called) // the rules have escaped it
	stem, _, _ := strings.Cut(called+"/", ".wasm/")
	return Target{Kind: Call, Name: object.Name(stem + ".wasm"), Since: s.Since, Route: route}, true
}

// ResolveWrite is Resolve for a method that no file answers.
func (s *Site) ResolveWrite(path string) Target {
	if call, isCall := s.CallBy(s.Route(path)); isCall {
		return call
	}
	return Target{Kind: Withheld, Name: s.Document(path), Since: s.Since}
}

// Rewritten is where a target's rule would lead if the file that it names existed. It reports false if no rewrite applies.
func (s *Site) Rewritten(t *Target) (Target, bool) {
	if t.Route.Status != rules.Rewrite || t.Kind != Fallback && t.Kind != Missing && t.Kind != Withheld {
		return Target{}, false
	}
	return Target{Kind: Fallback, Name: s.Document(pathOf(t.Route)), Since: s.Since, Route: t.Route}, true
}

func pathOf(route rules.Route) string {
	path, _ := url.PathUnescape(strings.TrimPrefix(route.Path, "/")) // the rules have escaped it
	return path
}

func isRedirect(route rules.Route) bool { return route.Status != 0 && !route.ServesFile() }

// findPage reports whether a path has a file, under its own name or a clean URL's, and makes that the target's.
// A page that the release has dropped yields to one that it has, or about.html would hide about/index.html for a day.
func (s *Site) findPage(t *Target, path string, name object.Name, find Finder) bool {
	own := find(name)
	if own.Exists && !(s.IsFolder(path) && s.isDropped(own)) {
		t.take(own)
		return true
	}
	files := []File{own}
	for _, clean := range s.cleanNames(path) {
		f := find(clean)
		if f.IsPulled {
			continue // the origin has its own idea of its URLs, and must not depend on what else has been read
		}
		files = append(files, f)
		if f.Exists && !s.isDropped(f) {
			break
		}
	}
	best := s.choose(t, files)
	for _, f := range files {
		if f.Name != best.Name {
			t.pass(f)
		}
	}
	if best.Exists {
		t.take(best)
	}
	return best.Exists
}

// cleanNames are what a path may stand for, after its own name.
func (s *Site) cleanNames(path string) []object.Name {
	bare, isFolder := strings.CutSuffix(path, "/")
	switch {
	case bare == "" || strings.HasSuffix(bare, "/"):
		return nil
	case isFolder:
		return []object.Name{s.Document(bare + pageExtension)}
	}
	return []object.Name{s.Document(path + pageExtension), s.Document(path + "/")}
}

// choose gives the first file that exists and was not dropped, or else the one that was the release's last.
func (s *Site) choose(t *Target, files []File) (best File) {
	for _, f := range files {
		if !f.Exists {
			continue
		}
		if !s.isDropped(f) {
			return f
		}
		t.Since = max(t.Since, s.Release.Number)
		if f.Version > best.Version {
			best = f
		}
	}
	return best
}

func (t *Target) take(f File) {
	t.Name = f.Name
	t.Version = f.Version
}

func (t *Target) pass(f File) {
	t.Passed = append(t.Passed, f)
	if !f.Exists {
		t.Absence = max(t.Absence, f.Version)
	}
	if f.IsDeleted {
		t.Deletion = max(t.Deletion, f.Version)
	}
}

// spell sends a client to the URL at which a page's relative links work: a folder's ends in a slash, and a file's doesn't.
// If a rule redirects that URL, perhaps back here, or rewrites this one to the page, the page is served where it was asked for.
func (s *Site) spell(t *Target, path string) {
	t.Kind = Page
	proper, hasSlash := strings.CutSuffix(path, "/")
	if !hasSlash && t.Name == s.Document(path+"/") {
		proper += "/"
	}
	isRewritten := t.Route.Status == rules.Rewrite && s.Document(pathOf(t.Route)) == t.Name
	if proper == path || isRewritten || isRedirect(s.Route(proper)) {
		return
	}
	escaped := strings.ReplaceAll(url.PathEscape(proper), "%2F", "/")
	if strings.HasPrefix(escaped, "/") {
		escaped = "./" + escaped // two slashes would begin another host's name
	}
	t.Kind = Slash
	t.Route = rules.Route{Status: movedPermanently, Path: "/" + escaped}
}

// fallBack has the file at another path stand in, if there is one. An origin may have one that the catalogue lacks.
func (s *Site) fallBack(t *Target, path string, find Finder) {
	name, err := object.ParseName(string(s.Document(path)))
	switch {
	case err != nil:
	case s.HasOrigin:
		t.Kind = Fallback
		t.take(find(name))
	case s.findPage(t, path, name, find):
		t.Kind = Fallback
	}
}
