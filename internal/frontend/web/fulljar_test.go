package web_test

import (
	"fmt"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/auth/session"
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
