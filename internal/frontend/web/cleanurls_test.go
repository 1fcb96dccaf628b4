package web_test

import (
	"strings"
	"testing"

	"harborline.example/tidewater/internal/object"
)

func TestAPageIsServedAtItsCleanURLAsItsFileIs(t *testing.T) {
	r := newRuledSite(t, "/about\nX-Path: 1\n/*.html\nX-Path: 2\n"+policy, everyRoute)
	r.asAdmin("PUT", "/app/about.html", "about", "Cache-Control: max-age=60").want(201)

	got := r.get("/about", atSite).wantBody("about")
	got.want(200, "Content-Type: text/html; charset=utf-8", "Cache-Control: max-age=60", "Vary: ", "X-Path: 1", policy)
	r.get("/about", atSite, "If-None-Match: "+got.etag()).want(304)
	r.get("/about", atSite, "Tidewater-Min-Version: "+got.version()).want(200)
	r.get("/about", atSite, "Range: bytes=1-", "If-Range: "+got.etag()).want(206).wantBody("bout")
	r.get("/app/about").want(404)
}

func TestAPageIsRedirectedToWhereItsRelativeLinksWork(t *testing.T) {
	r := newRuledSite(t, "", everyRoute)
	r.publish("/app/about.html", "about")
	r.publish("/app/help me/index.html", "help")

	r.get("/help%20me?q=a%26b", atSite).want(301, "Location: /help%20me/?q=a%26b", "Cache-Control: no-cache")
	r.get("/about/?q=1", atSite).want(301, "Location: /about?q=1")
	r.get("/about/?tidewater-redirect=manual", atSite).want(300)
}

func TestACleanURLNeverGoesBackwards(t *testing.T) {
	put := func(key string) func(rig) { return func(r rig) { r.publish("/app/"+key, key) } }
	remove := func(r rig) { r.asAdmin("DELETE", "/app/about.html", "").want(204) }
	for what, c := range map[string]struct {
		before, after func(rig)
		status        int
	}{
		"a page is new":               {before: put("other"), after: put("about.html"), status: 200},
		"a page changes":              {before: put("about.html"), after: put("about.html"), status: 200},
		"a page hides a folder":       {before: put("about/index.html"), after: put("about.html"), status: 200},
		"a file hides a page":         {before: put("about.html"), after: put("about"), status: 200},
		"a page yields to a fallback": {before: put("about.html"), after: remove, status: 200},
	} {
		t.Run(what, func(t *testing.T) {
			r := newSite(t)
			r.client.CheckRedirect = stay
			c.before(r)
			behind := newRig(t, r.box.CutOff())
			behind.client.CheckRedirect = stay
			c.after(r)
			for _, memory := range r.get("/about", atSite, asBrowser).want(c.status).memories() {
				behind.get("/about", atSite, asBrowser, memory).want(503)
			}
		})
	}
}

func TestADeletedPagesCleanURLHasItsDeletion(t *testing.T) {
	r := newRuledSite(t, "", "")
	seen := r.publish("/app/about.html", "about").version()
	behind := newRig(t, r.box.CutOff())
	deletion := "Tidewater-Version: " + r.asAdmin("DELETE", "/app/about.html", "").version()

	r.get("/about", atSite, "Tidewater-Min-Version: "+seen).want(404, deletion)
	memories := r.get("/about", atSite).want(404, deletion).memories()
	behind.get("/about", atSite, memories[1]).want(503)
	behind.get("/about", atSite, memories[0]).want(503)
	behind.get("/about.html", atSite, memories[0]).want(503)
}

func TestARuleMayGiveAnErrorPageOrHideAFile(t *testing.T) {
	r := newRuledSite(t, "", "")
	r.publish("/app/secret", "secret")
	r.publish("/app/beta", "beta")
	behind := newRig(t, r.box.CutOff())
	r.rewrite("/secret /404.html 404!\n/beta /index.html 200!\n/* /404.html 410")

	for path, want := range map[string]int{"/secret": 404, "/gone": 410, "/beta": 200} {
		got := r.get(path, atSite)
		if got.StatusCode != want || strings.Contains(path, got.body) {
			t.Errorf("%s gave %d %s", path, got.StatusCode, got.body)
		}
		for _, memory := range got.memories() {
			behind.get(path, atSite, memory).want(503)
		}
	}
	r.get("/", atSite).want(200)
}

func TestAPublishedPageAnswersWhereTheOriginHasNothing(t *testing.T) {
	r := newSite(t)
	r.configure(object.BucketChange{Origin: new("https://origin.example")})
	r.publish("/app/about.html", "about")
	r.get("/about", atSite, asBrowser).want(200).wantBody("about")
	r.get("/cart", atSite, asBrowser).want(200).wantBody("home")
}

func TestAFilesHeadersHoldAtItsFolderAndWhereARuleServesIt(t *testing.T) {
	headers := "/*.html\nX-Frame-Options: DENY\n/embed/*\n! X-Frame-Options\n/map.gz\nContent-Encoding: gzip\n/*.br\nContent-Encoding: br"
	r := newRuledSite(t, headers, "/map /map.gz 200\n/* /index.html 200")
	r.publish("/app/help/index.html", "help")
	r.publish("/app/map.gz", "packed")

	for _, path := range []string{"/", "/help/", "/trains/42"} {
		r.get(path, atSite).want(200, "X-Frame-Options: DENY")
	}
	r.get("/embed/42", atSite).want(200, "X-Frame-Options: ")
	r.get("/map", atSite, "Accept-Encoding: br").want(200, "Content-Encoding: gzip").wantBody("packed")
	r.get("/gone.br", atSite).want(200, "Content-Encoding: ").wantBody("home")
}

func TestARedirectKeepsTheReadersSpellingOfWhatItsWildcardsMatch(t *testing.T) {
	r := newRuledSite(t, "", "/caf%C3%A9/:shelf/*.zip https://files.example/:shelf/:splat.zip?name=:splat\n/old/* /:splat")

	r.get("/caf%C3%A9/c%2B%2B/a+b%2Fc%20d.zip", atSite).want(302, "Location: https://files.example/c%2B%2B/a+b%2Fc%20d.zip?name=a%2Bb%2Fc+d")
	r.get("/%6Fld/%5Celsewhere.example", atSite).want(302, "Location: /%5Celsewhere.example")
	r.get("/old//elsewhere.example", atSite).want(302, "Location: /elsewhere.example")
}
