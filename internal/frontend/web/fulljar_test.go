package web_test

import (
	"fmt"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

// fullJar is the Cookie header of a browser that has had a burst of answers, and has dropped the note of /b/0.
func (r rig) fullJar() string {
	var notes []string
	for i := range 151 {
		for _, cookie := range r.publish(fmt.Sprint("/b/", i), "new").Cookies() {
			if !strings.HasPrefix(cookie.Name, session.CookiePrefix) {
				notes = append(notes, cookie.Name+"="+cookie.Value)
			}
		}
	}
	return "Cookie: " + strings.Join(notes[1:], "; ")
}

func TestABrowserThatMayHaveDroppedACookieIsConfirmedOrRefused(t *testing.T) {
	r := newRig(t, apitest.New())
	old := r.publish("/b/0", "old").version()
	behind := newRig(t, r.box.CutOff())
	full := r.fullJar()

	behind.get("/b/0", full).want(503, "Set-Cookie: ")
	behind.get("/b/0?version="+old, full).want(200)
	r.publish("/b/other", "other")
	for _, answer := range []result{r.get("/b/other", full).want(200), r.get("/b/never", full).want(404), r.asAdmin("PUT", "/b/other", "", full).want(201)} {
		var kept []string
		for _, cookie := range answer.Cookies() {
			if cookie.MaxAge > 1 {
				kept = append(kept, cookie.Name+"="+cookie.Value)
			}
		}
		if ended := len(answer.Cookies()) - len(kept); ended < 32 {
			t.Errorf("a %s ends only %d notes", answer.Request.Method, ended)
		}
		behind.get("/b/0", "Cookie: "+strings.Join(kept, "; ")).want(503)
		r.get("/b/0", "Cookie: "+strings.Join(kept, "; ")).want(200).wantBody("new")
	}
}

func TestAFullJarIsNotConfirmedForABucketThatSetsNoCookie(t *testing.T) {
	r := newRig(t, apitest.New())
	r.publish("/app/page", "page")
	r.configure(object.BucketChange{NoCookie: new(true)})
	full := r.fullJar()
	newRig(t, r.box.CutOff()).get("/app/page", full).want(200)
}

// cookiesAfterBurst is the Cookie header of a client whose reads of so many new names were all in flight at once.
func (r rig) cookiesAfterBurst(names int) string {
	var notes []string
	var whole string
	for i := range names {
		for _, cookie := range r.publish(fmt.Sprint("/app/", i), "new").Cookies() {
			if strings.HasPrefix(cookie.Name, session.CookiePrefix) {
				whole = cookie.Name + "=" + cookie.Value
			} else {
				notes = append(notes, cookie.Name+"="+cookie.Value)
			}
		}
	}
	return "Cookie: " + strings.Join(append(notes, whole), "; ")
}

func TestACutOffBoxRefusesFiftyCookiesUnlessTheClientIsKnownToKeepMore(t *testing.T) {
	r := newRig(t, apitest.New())
	cookies := r.cookiesAfterBurst(49)
	behind := newRig(t, r.box.CutOff())
	behind.get("/app/0", cookies).want(503)
	for _, agent := range []string{
		"Mozilla/5.0 (X11; Linux x86_64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/140.0.0.0 Safari/537.36",
		"Mozilla/5.0 (X11; Linux x86_64; rv:140.0) Gecko/20100101 Firefox/140.0",
		"curl/7.88.1",
	} {
		behind.get("/app/0", cookies, "User-Agent: "+agent).want(200)
	}
}

func TestEveryKindOfAnswerFitsItsCookiesIntoAProxysFourKilobytes(t *testing.T) {
	r := newRuledSite(t, "/*\n  Content-Security-Policy: default-src "+strings.Repeat("x", 2000), "/old /about.html 302")
	r.publish("/app/about.html", "about")
	cookies := r.cookiesAfterBurst(120)
	for path, status := range map[string]int{"/about.html": 200, "/old": 302, "/missing.png": 404} {
		answer := r.get(path, atSite, cookies).want(status)
		if bytes := reply.LengthOf(answer.Header); bytes < 2000 || bytes > 4000 || len(answer.Cookies()) < 8 {
			t.Errorf("%s has %d bytes of headers, with %d cookies", path, bytes, len(answer.Cookies()))
		}
	}
}

// A browser's cache keeps nothing of a 404, so only its cookies tell of the deletion.
func TestABrowserThatHasSeenADeletionIsNotToldThatItsOldCopyIsCurrent(t *testing.T) {
	r := newRig(t, apitest.New())
	tag := "If-None-Match: " + r.publish("/b/menu", "soup").etag()
	behind := newRig(t, r.box.CutOff())
	behind.get("/b/menu", tag).want(304)
	r.asAdmin("DELETE", "/b/menu", "").want(204)
	r.withCookies(&behind).get("/b/menu", tag).want(404)
	behind.get("/b/menu", tag).want(503)
}
