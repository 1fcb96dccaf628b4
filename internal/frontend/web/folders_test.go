package web_test

import (
	"net/http/httptest"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/frontend/web"
	"harborline.example/tidewater/internal/object"
)

// notesFolder reports whether an answer's cookie has a folder.
func notesFolder(setCookie, folder string) bool {
	cookie, _, _ := strings.Cut(setCookie, ";")
	jar := session.NetworkOf("test").ParseCookies(cookie)
	return jar.Seen().Position(session.Subfolder(folder)) != 0
}

func TestAClientRemembersThatADeletedFilesNameHasBecomeAFolder(t *testing.T) {
	r := newRig(t, apitest.New())
	r.publish("/app/notice/may/first", "earlier")
	r.get("/app/notice/may/first").want(200)
	r.asAdmin("DELETE", "/app/notice/may/first", "").want(204)
	r.publish("/app/notice", "withdrawn")
	r.asAdmin("DELETE", "/app/notice", "").want(204)

	published := r.publish("/app/notice/may/first", "two folders down")
	for _, answer := range []result{published, r.get("/app/notice/may/first").want(200)} {
		cookie := answer.Header.Get("Set-Cookie")
		if !notesFolder(cookie, "app/notice/") || notesFolder(cookie, "app/notice/may/") {
			t.Errorf("after a %s, %s should have just the folder that was a file", answer.Request.Method, cookie)
		}
	}
}

func TestSoItDoesEveryFolderOfWhichTheBoxCannotTell(t *testing.T) {
	box := apitest.New()
	newRig(t, box).publish("/app/notice/today", "below")
	for way, change := range map[string]func(*web.Config){
		"it has forgotten some names": func(cfg *web.Config) { cfg.Catalog = tidyBox{box} },
		"it was lent the version":     func(cfg *web.Config) { cfg.Catalog = lentBox{box} },
	} {
		w := httptest.NewRecorder()
		frontendOf(box, change).ServeHTTP(w, httptest.NewRequest("GET", "/app/notice/today", nil))
		if !notesFolder(w.Header().Get("Set-Cookie"), "app/notice/") {
			t.Errorf("%s, and its %d leaves the folder out", way, w.Code)
		}
	}
}

func TestAPrivateNamesCookieDoesNotTellWhichOfItsFoldersWereFiles(t *testing.T) {
	r := newRig(t, apitest.New())
	r.publish("/app/notice/today", "below")
	if err := r.box.Configure(t.Context(), "app", object.BucketChange{Private: new(true)}); err != nil {
		t.Fatal(err)
	}
	if cookie := r.asAdmin("GET", "/app/notice/today", "").want(200).Header.Get("Set-Cookie"); !notesFolder(cookie, "app/notice/") {
		t.Errorf("%s shows that there was never such a file", cookie)
	}
}
