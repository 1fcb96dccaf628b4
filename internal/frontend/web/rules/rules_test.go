package rules_test

import (
	"fmt"
	"net/url"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/frontend/web/rules"
	"harborline.example/tidewater/internal/object"
)

func parse(t testing.TB, files object.RuleFiles) *rules.Rules {
	t.Helper()
	r, err := rules.Parse(files, []string{"app.example"})
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestTheFirstRedirectThatMatchesApplies(t *testing.T) {
	r := parse(t, object.RuleFiles{Redirects: "\ufeff# Moved in spring\r\n" + `
/blog/first      /welcome       308 # before the splat
/blog/*          /news/:splat   301
/blog/never      /shadowed
/docs            /docs/
/line/:line/map  /maps?line=:line#top  303
/caf%C3%A9       https://cafe.example  307!
/old/*           /:splat
/app/*           /app/index.html  200
`})
	for path, want := range map[string]string{
		"/blog/first":         "308 /welcome",
		"/blog/2026/a b?.txt": "301 /news/2026/a%20b%3F.txt",
		"/blog/":              "301 /news/",
		"/blog/never":         "301 /news/never",
		"/docs":               "302 /docs/",
		"/line/a&b/map":       "303 /maps?line=a%26b#top",
		"/café":               "307 https://cafe.example/",
		"/old//evil.example":  "302 /evil.example",
		`/old/\evil.example`:  "302 /%5Cevil.example",
		"/old/a\r\nb":         "302 /a%0D%0Ab",
		"/app/trains":         "200 /app/index.html",
		"/blog":               "0 ",
		"/docs/":              "0 ",
		"/line/a/b/map":       "0 ",
	} {
		to := r.RouteAt("app.example", path)
		got := fmt.Sprint(to.Status, " ", to.Host, to.Path, to.Query, to.Fragment)
		if got != want {
			t.Errorf("%q leads to %q, want %q", path, got, want)
		}
	}
}

func TestAPathGetsTheHeadersOfEveryRuleThatItMatches(t *testing.T) {
	r := parse(t, object.RuleFiles{Headers: `
/*
  x-frame-options: DENY
  # for crawlers
  X-Robots-Tag: noindex
/*.js
  X-Frame-Options: DENY
  X-Robots-Tag: nofollow
/feed
	Link: <https://example.com/a>; rel=preload
`})
	for range 2 { // joining must leave the rules as they were
		for path, want := range map[string]string{
			"/":       "[{X-Frame-Options DENY} {X-Robots-Tag noindex}]",
			"/a/b.js": "[{X-Frame-Options DENY} {X-Robots-Tag noindex, nofollow}]",
			"/feed":   "[{X-Frame-Options DENY} {X-Robots-Tag noindex} {Link <https://example.com/a>; rel=preload}]",
		} {
			got := fmt.Sprint(r.HeadersAt("app.example", path))
			if got != want {
				t.Errorf("%s has %s, want %s", path, got, want)
			}
		}
	}
}

func TestBadRulesAreRefusedWithTheirFileAndLine(t *testing.T) {
	refused := func(files object.RuleFiles, where string) {
		t.Helper()
		_, err := rules.Parse(files, []string{"app.example"})
		if err == nil || !strings.HasPrefix(err.Error(), where) || object.AsRefusal(err).Reason != object.Malformed {
			t.Errorf("%.80q: got %v, want a refusal at %s", files, err, where)
		}
	}
	for _, bad := range []string{
		"no colon", "Bad Name: x", "X-Empty:", "X-Split: a\rSet-Cookie: b", "X-Binary: \xff", "! Content-Type", "! ETag", "https://a b/*", "X-Comment: # only",
		"Content-Length: 1", "transfer-encoding: chunked", "Connection: close",
		"ETag: \"1\"", "Tidewater-Version: 9", "Set-Cookie: a=b", "Clear-Site-Data: \"cookies\"", "/a/*/b/*",
	} {
		refused(object.RuleFiles{Headers: "/*\n\n  " + bad}, "_headers:3: ")
	}
	refused(object.RuleFiles{Headers: "X-Frame-Options: DENY"}, "_headers:1: ")
	for _, bad := range []string{
		"/a", "a /b", "/a b", "/a /b 999", "/a /b 301 Country=nz", "/a?x=1 /b", "/%zz /b", "/-/boxes /b",
		"/a //other.example", "/a javascript:alert(1)", "/a /:splat", "/a https://other.example/ 200", "/* https://:splat/",
		"/a /a", "/a /a?again", "/a /b\n/b /a", "/* /closed.html", "/a/* /a/b/:splat", "/a/* /a/:splat:splat:splat:splat",
		"/a https://APP.example/a", "/a /b/../a", "https://www.example/* https://www.example/:splat", "/a https://other.example/ 404",
		"/store id=:id /blog/:id", "/a/* /b" + strings.Repeat("/:splat", 17),
	} {
		refused(object.RuleFiles{Redirects: "# fine\n" + bad}, "_redirects:2: ")
	}
	refused(object.RuleFiles{Redirects: strings.Repeat("/a/* /b\n", 101)}, "_redirects:101: ")
	refused(object.RuleFiles{Redirects: strings.Repeat("/aa /bb\n", 7000)}, "_redirects:6145: ")
}

func FuzzNoPathLeadsOffTheSite(f *testing.F) {
	f.Add("/old/* /:splat\n/:a/x /:a/y?:a", "/old//evil.example")
	f.Fuzz(func(t *testing.T, text, path string) {
		r, err := rules.Parse(object.RuleFiles{Redirects: text}, nil)
		if err != nil {
			return
		}
		route := r.RouteAt("app.example", path)
		to, err := url.Parse(route.Path)
		if route.Status != 0 && (err != nil || to.Host != "") {
			t.Errorf("%q leads to %q (%v)", path, route.Path, err)
		}
	})
}

func TestARuleThatWouldKeepReadersOutIsRefusedAndItsSecretIsNotShown(t *testing.T) {
	for _, files := range []object.RuleFiles{
		{Headers: "/staff/*\n  Basic-Auth: staff:hunter2"},
		{Headers: "/staff/*\n  basic-auth : staff:hunter2"},
		{Headers: "# old Mac\r/staff/*\r  Basic-Auth: staff:hunter2\r"},
		{Headers: "/*\n  Authorization: Bearer hunter2"},
		{Redirects: "/admin/* 200! Role=hunter2"},
		{Redirects: "/admin/* /admin/:splat 200! Role=hunter2"},
		{Redirects: "/* /closed 302 Country=hunter2"},
		{Redirects: "/* /beta/:splat 200 Cookie=hunter2"},
		{Redirects: "/api/* https://api.example/:splat 200 Signed=hunter2"},
		{Redirects: "/admin/* /login 401!"},
	} {
		_, err := rules.Parse(files, nil)
		if err == nil || !strings.Contains(err.Error(), "--private") || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%q: %v", files, err)
		}
	}
}

func TestAPasswordThatAnEarlierBuildStoredIsLeftOutAndTheOtherRulesHold(t *testing.T) {
	r := rules.Stored(object.RuleFiles{Headers: "/*\n  Basic-Auth: a:b\n  X-Frame-Options: DENY", Redirects: "/a /b"})
	got := fmt.Sprint(r.HeadersAt("", "/"), r.RouteAt("", "/a").Path)
	if got != "[{X-Frame-Options DENY}]/b" {
		t.Error(got)
	}
}

func TestARuleThatOnlySeemsToHideAFileIsRefused(t *testing.T) {
	files := []object.File{{Key: "404.html"}, {Key: "drafts/plan.html"}, {Key: "staff/index.html"}}
	for rule, isRefused := range map[string]bool{
		"/drafts/* /404.html 404!":     true,
		"/drafts/* /404.html 403!":     true,
		"/drafts/plan /404.html 404!":  true,
		"/drafts/plan/ /404.html 404!": true,
		"/staff /404.html 404!":        true,
		"/staff/ /404.html 404!":       true,
		"/404 /404 404!":               false,
		"/gone/* /404.html 410!":       false,
		"/404.html /404.html 404!":     false,
		"/* /404.html 404":             false,
	} {
		err := parse(t, object.RuleFiles{Redirects: rule}).CheckFiles(files, "index.html")
		if (err != nil) != isRefused {
			t.Errorf("%s: %v", rule, err)
		}
	}
}

func TestRulesMayNameAHostOrServeAFileWithAStatus(t *testing.T) {
	r := parse(t, object.RuleFiles{Redirects: `
http://app.example/*           https://app.example/:splat 301!
https://WWW.app.example:443/*  https://app.example/:splat 301!
https://:line.app.example/     /lines/:line
/app/*                         index.html 200!
/*                             /404.html 404
`})
	for request, want := range map[string]rules.Route{
		"www.app.example/a":   {Status: 301, Host: "https://app.example", Path: "/a"},
		"red.app.example/":    {Status: 302, Path: "/lines/red"},
		"app.example/app/x":   {Status: 200, Force: true, Path: "/index.html"},
		"app.example/a":       {Status: 404, Path: "/404.html"},
		"www.app.example.nz/": {Status: 404, Path: "/404.html"},
	} {
		host, path, _ := strings.Cut(request, "/")
		if got := r.RouteAt(host, "/"+path); got != want {
			t.Errorf("%s leads to %+v, want %+v", request, got, want)
		}
	}
}

func TestHeadersMayHaveCommentsAndPlaceholdersAndBeTakenOff(t *testing.T) {
	r := parse(t, object.RuleFiles{Headers: `
/*  # everything
  X-Frame-Options: DENY  # no frames
/embed/*
  ! X-Frame-Options  # but here
/own/*
  ! X-Frame-Options
  X-Frame-Options: SAMEORIGIN
/text
  Link: </a#b>; title="no # comment" #but this is
  X-Colour: #fff
https://preview.app.example/line/:name
  X-Line: :name
`})
	for request, want := range map[string]string{
		"app.example/":                   "[{X-Frame-Options DENY}]",
		"app.example/embed/map":          "[{X-Frame-Options }]",
		"app.example/own/map":            "[{X-Frame-Options SAMEORIGIN}]",
		"app.example/text":               `[{X-Frame-Options DENY} {Link </a#b>; title="no # comment"} {X-Colour #fff}]`,
		"app.example/line/red":           "[{X-Frame-Options DENY}]",
		"preview.app.example/line/a\r\n": "[{X-Frame-Options DENY} {X-Line a%0D%0A}]",
	} {
		host, path, _ := strings.Cut(request, "/")
		if got := fmt.Sprint(r.HeadersAt(host, "/"+path)); got != want {
			t.Errorf("%q has %s, want %s", request, got, want)
		}
	}
}

func TestAWrappedValueIsNotTakenForAPath(t *testing.T) {
	const policy = "Content-Security-Policy: script-src 'self'\n"
	for text, isRefused := range map[string]bool{
		"/*\n  " + policy + "    https://cdn.example\n": true,
		"/*\n\t" + policy + "\t/csp-report\n":           true,
		"/*\n" + policy + "https://cdn.example/a.js\n":  true,
		"/*\n  " + policy + "https://app.example/*\n":   false,
		"/*\n  " + policy + "\nhttps://app.example/a\n": false,
		"  /*\n    " + policy + "  /about\n":            false,
		"/*\n    " + policy + "  /about\n":              false,
	} {
		_, err := rules.Parse(object.RuleFiles{Headers: text + "  X-Frame-Options: DENY\n"}, nil)
		if (err != nil) != isRefused || isRefused && !strings.Contains(err.Error(), "_headers:3") {
			t.Errorf("%q: %v", text, err)
		}
	}
}

func TestACleanURLsOwnRuleBringsBackNothingThatItsFileTookOff(t *testing.T) {
	r := parse(t, object.RuleFiles{Headers: "/*\n  Cache-Control: immutable\n/*.html\n  ! Cache-Control\n  Cache-Control: no-store\n/account\n  Cache-Control: no-transform"})
	got := fmt.Sprint(r.HeadersVia("app.example", "/account", "/account.html", func(string) bool { return false }))
	if got != "[{Cache-Control no-store, no-transform}]" {
		t.Error(got)
	}
}

func TestAFileThatIsReachedByAnotherPathGetsEachLineInItsPlace(t *testing.T) {
	for text, want := range map[string]string{
		"/*\n  X-Robots-Tag: a\n/a/file\n  ! X-Robots-Tag\n  X-Robots-Tag: b\n/a/path\n  X-Robots-Tag: c": "[{X-Robots-Tag b, c}]",

		"/*\n  A: public\n/a/file\n  A: year\n/a/path\n  A: now":        "[{A public, now}]",
		"/*\n  A: public\n/a/file\n  ! A\n  A: year\n/a/path\n  A: now": "[{A now}]",
		"/*\n  Link: </:splat>\n  A: day\n/a/*\n  ! A":                  "[{Link </a/path>} {A }]",
		"/*\n  Link: </:splat>\n  A: day\n/a/file\n  ! A\n  A: never":   "[{Link </a/path>} {A never}]",
	} {
		r := parse(t, object.RuleFiles{Headers: text})
		if got := fmt.Sprint(r.HeadersVia("app.example", "/a/path", "/a/file", func(string) bool { return false })); got != want {
			t.Errorf("%q gives %s", text, got)
		}
	}
}
