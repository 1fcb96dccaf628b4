package site_test

import (
	"slices"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/frontend/web/rules"
	"harborline.example/tidewater/internal/frontend/web/site"
	"harborline.example/tidewater/internal/object"
)

const presentRelease = 100

// A scene is a site whose files are of an earlier release. The present one has kept all but those whose key begins with "dropped:".
type scene struct {
	files, redirects, fallback string
	isScript                   bool
}

func (c scene) resolve(path string) site.Target {
	files := map[object.Name]site.File{}
	var kept []object.Version
	for i, key := range strings.Fields(c.files) {
		key, isDropped := strings.CutPrefix(key, "dropped:")
		key, isPulled := strings.CutPrefix(key, "pulled:")
		version := object.Version(i + 1)
		name := object.Name("app/" + key)
		files[name] = site.File{Name: name, Exists: true, Version: version, Stored: version, IsPulled: isPulled}
		if !isDropped {
			kept = append(kept, version)
		}
	}
	release := site.Release{
		Number:          presentRelease,
		Rules:           rules.Stored(object.RuleFiles{Redirects: c.redirects}),
		HasNotFoundPage: slices.Contains(strings.Fields(c.files), "404.html"),
		Has:             func(_ object.Name, stored object.Version) bool { return slices.Contains(kept, stored) },
	}
	s := site.Site{Bucket: "app", Index: "index.html", Fallback: c.fallback, Release: &release}
	return s.Resolve(path[1:], func() bool { return !c.isScript }, func(name object.Name) site.File {
		f := files[name]
		f.Name = name
		return f
	})
}

func describe(t site.Target) string {
	switch t.Kind {
	case site.Own, site.Page:
		return t.Name.Key()
	case site.Fallback:
		return "fallback " + t.Name.Key()
	case site.Slash, site.Redirect:
		return "to " + t.Route.Path
	case site.Withheld:
		return "withheld " + t.ErrorPage.Key()
	}
	return strings.TrimSpace("missing " + t.ErrorPage.Key())
}

func TestWhereAPathLeads(t *testing.T) {
	const export = "index.html about.html help/index.html v1.2.html 404.html"
	for what, c := range map[string]struct {
		scene
		leads map[string]string
	}{
		"clean URLs": {scene: scene{files: export}, leads: map[string]string{
			"/": "index.html", "/index": "index.html", "/about": "about.html", "/about.html": "about.html", "/about/": "to /about",
			"/help": "to /help/", "/help/": "help/index.html", "/v1.2": "v1.2.html", "/help//": "missing 404.html", "/nothing": "missing 404.html",
		}},
		"pages come before the fallback": {scene: scene{files: export, fallback: "index.html"}, leads: map[string]string{
			"/about": "about.html", "/help": "to /help/", "/cart": "fallback index.html",
		}},
		"and before a rewrite": {scene: scene{files: export, redirects: "/* /index.html 200"}, leads: map[string]string{
			"/about": "about.html", "/help": "to /help/", "/cart": "fallback index.html",
		}},
		"a script gets pages, and no stand-in": {scene: scene{files: export, fallback: "index.html", isScript: true}, leads: map[string]string{
			"/about": "about.html", "/cart": "missing",
		}},
		"each spelling has its own": {scene: scene{files: "a a.html a/index.html b.html b/index.html"}, leads: map[string]string{
			"/a": "a", "/a/": "a/index.html", "/b": "b.html", "/b/": "b/index.html",
		}},
		"a rewrite's target is clean too": {scene: scene{files: export, redirects: "/a /about 200\n/h /help 200\n/x /nothing 200"}, leads: map[string]string{
			"/a": "fallback about.html", "/h": "fallback help/index.html", "/x": "missing 404.html",
		}},
		"rules that spell otherwise make no loop": {scene: scene{files: export, redirects: "/help/ /help 301\n/about /about/ 301"}, leads: map[string]string{
			"/help/": "to /help", "/help": "help/index.html", "/about": "to /about/", "/about/": "about.html",
		}},
		"a rule serves a folder in place": {scene: scene{files: export, redirects: "/* /:splat/index.html 200"}, leads: map[string]string{
			"/help": "help/index.html", "/about/": "to /about",
		}},
		"a rule hides the extension": {scene: scene{files: export, redirects: "/about.html /about 301"}, leads: map[string]string{
			"/about.html": "to /about", "/about": "about.html",
		}},
		"a page that has moved": {scene: scene{files: "dropped:a.html a/index.html dropped:b/index.html b.html dropped:c.html"}, leads: map[string]string{
			"/a": "to /a/", "/a/": "a/index.html", "/a.html": "a.html", "/b/": "to /b", "/b": "b.html", "/b/index.html": "b/index.html", "/c": "c.html",
		}},
		"both were dropped": {scene: scene{files: "dropped:a.html dropped:a/index.html"}, leads: map[string]string{
			"/a": "to /a/", "/a/": "a/index.html",
		}},
		"error rules": {scene: scene{files: export, redirects: "/about /404.html 404!\n/v1.2 /index.html 200!\n/* /about.html 410"}, leads: map[string]string{
			"/about": "withheld 404.html", "/v1.2": "fallback index.html", "/help": "to /help/", "/cart": "missing about.html",
		}},
		"an origin's files have only their own URLs": {scene: scene{files: "pulled:a.html"}, leads: map[string]string{
			"/a": "missing", "/a.html": "a.html",
		}},
		"a redirect stays at the site": {scene: scene{files: `/evil.example/index.html \evil/index.html é?#/index.html`}, leads: map[string]string{
			"//evil.example": "to /.//evil.example/", `/\evil`: "to /%5Cevil/", "/é?#": "to /%C3%A9%3F%23/",
		}},
	} {
		for path, want := range c.leads {
			if got := describe(c.resolve(path)); got != want {
				t.Errorf("%s: %s gives %q, want %q", what, path, got, want)
			}
		}
	}
}

func TestAPageThatTakesADroppedOnesPlaceRanksAsThePresentRelease(t *testing.T) {
	target := scene{files: "a/index.html dropped:a.html"}.resolve("/a")
	if target.Since != presentRelease {
		t.Errorf("it has led there since %d", target.Since)
	}
}
