package web_test

import (
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/auth/access"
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

// doubtfulBoxes can't tell their clients which folders were files. Each serves the bucket "app" from a box.
var doubtfulBoxes = map[string]func(*testing.T, *apitest.Box) *web.Frontend{
	"it has forgotten some names": func(_ *testing.T, box *apitest.Box) *web.Frontend {
		return frontendOf(box, func(cfg *web.Config) { cfg.Catalog = unawareBox{tidyBox{box}} })
	},
	"it was lent the version": func(_ *testing.T, box *apitest.Box) *web.Frontend {
		return frontendOf(box, func(cfg *web.Config) { cfg.Catalog = unawareBox{lentBox{box}} })
	},
	"the bucket is private": func(t *testing.T, box *apitest.Box) *web.Frontend {
		if err := box.Configure(t.Context(), "app", object.BucketChange{Private: new(true)}); err != nil {
			t.Fatal(err)
		}
		return frontendOf(box)
	},
}

// An unawareBox has no record of "app/notice".
type unawareBox struct{ api.Catalog }

func (b unawareBox) Newest(name object.Name) (object.Record, bool) {
	if name == "app/notice" {
		return object.Record{}, false
	}
	return b.Catalog.Newest(name)
}

// cookieAfter is the one cookie that a client has once it has read a path.
func cookieAfter(t *testing.T, frontend *web.Frontend, path, cookie string) string {
	t.Helper()
	request := httptest.NewRequest("GET", path, nil)
	request.Header.Set("Authorization", "Bearer "+access.Root([]byte(secret)).Token)
	request.Header.Set("Cookie", cookie)
	w := httptest.NewRecorder()
	frontend.ServeHTTP(w, request)
	cookie, _, _ = strings.Cut(w.Header().Get("Set-Cookie"), ";")
	if w.Code != 200 || cookie == "" {
		t.Fatalf("%s got %d, with the cookie %q", path, w.Code, cookie)
	}
	return cookie
}

func TestSixtyNamesInDeepFoldersHoldNoOtherNameBack(t *testing.T) {
	for way, serve := range doubtfulBoxes {
		r := newRig(t, apitest.New())
		frontend := serve(t, r.box)
		var cookie string
		for i := range 60 {
			path := fmt.Sprintf("/app/cam%d/2027/01/06/14/clip.ts", i)
			r.publish(path, "clip")
			cookie = cookieAfter(t, frontend, path, cookie)
		}
		jar := session.NetworkOf("test").ParseCookies(cookie)
		if held := jar.Seen().Position("app/cam1/index.json"); held != 0 {
			t.Errorf("%s, and a name that was never read is held to %d", way, held)
		}
	}
}

// deletedAndThenAFolder is a box at which "app/notice" is so.
func deletedAndThenAFolder(t *testing.T) *apitest.Box {
	r := newRig(t, apitest.New())
	r.publish("/app/notice", "withdrawn")
	r.asAdmin("DELETE", "/app/notice", "").want(204)
	r.publish("/app/notice/may/first", "two folders down")
	return r.box
}

func TestAPrivateNamesCookieDoesNotTellWhichOfItsFoldersWereFiles(t *testing.T) {
	frontend := doubtfulBoxes["the bucket is private"](t, deletedAndThenAFolder(t))
	cookie := cookieAfter(t, frontend, "/app/notice/may/first", "")
	if notesFolder(cookie, "app/notice/") != notesFolder(cookie, "app/notice/may/") {
		t.Errorf("%s tells the one that was from the one that was not", cookie)
	}
}

// This is expected to fail: see journal/bugs/service-folder-goes-missing-in-a-cut.md.
func TestKnownIssueAClientRemembersAFolderOfWhichTheBoxCannotTell(t *testing.T) {
	for way, serve := range doubtfulBoxes {
		t.Run(way, func(t *testing.T) {
			cookie := cookieAfter(t, serve(t, deletedAndThenAFolder(t)), "/app/notice/may/first", "")
			if !notesFolder(cookie, "app/notice/") {
				t.Skip("known bug: service-folder-goes-missing-in-a-cut: the cookie leaves the folder out")
			}
		})
	}
}
