package web_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/object"
)

func TestAReadDescribesItsVersion(t *testing.T) {
	r := newRig(t, apitest.New())
	old := r.publish("/maps/a", "old")
	put := r.asAdmin("PUT", "/maps/a", "newer", "Content-Type: image/png").want(201)

	headers := []string{"ETag: " + put.etag(), "Tidewater-Version: " + put.version(), "Tidewater-Source: box", "Tidewater-Stale: ",
		"Content-Length: 5", "Content-Type: image/png", "Cache-Control: no-cache"}
	r.get("/maps/a").want(200, headers...).wantBody("newer")
	r.do("HEAD", "/maps/a", "", "Range: bytes=0-1").want(200, headers...).wantBody("")
	r.get("/maps/a?x=1&version="+old.version()).want(200, "Cache-Control: public, max-age=31536000, immutable").wantBody("old")
	r.get("/maps/b?version=" + old.version()).want(404)
}

func TestRangesAndConditions(t *testing.T) {
	r := newRig(t, apitest.New())
	old := r.publish("/b/k", "earlier").etag()
	etag := r.publish("/b/k", "0123456789").etag()
	for _, c := range []struct {
		headers            []string
		status             int
		body, contentRange string
	}{
		{headers: []string{"Range: bytes=2-4"}, status: 206, body: "234", contentRange: "bytes 2-4/10"},
		{headers: []string{"Range: bytes=7-"}, status: 206, body: "789", contentRange: "bytes 7-9/10"},
		{headers: []string{"Range: bytes=-3"}, status: 206, body: "789", contentRange: "bytes 7-9/10"},
		{headers: []string{"Range: bytes=-30"}, status: 206, body: "0123456789", contentRange: "bytes 0-9/10"},
		{headers: []string{"Range: bytes=8-99999999999999999999999"}, status: 206, body: "89", contentRange: "bytes 8-9/10"},
		{headers: []string{"Range: bytes=20-30, 1-1"}, status: 206, body: "1", contentRange: "bytes 1-1/10"},
		{headers: []string{"Range: bytes=0-1,4-5"}, status: 200, body: "0123456789", contentRange: ""},
		{headers: []string{"Range: lines=1-2"}, status: 200, body: "0123456789", contentRange: ""},
		{headers: []string{"Range: bytes=10-"}, status: 416, body: "", contentRange: "bytes */10"},
		{headers: []string{"Range: bytes=-0"}, status: 416, body: "", contentRange: "bytes */10"},
		{headers: []string{"Range: bytes=5-2"}, status: 416, body: "", contentRange: "bytes */10"},
		{headers: []string{"Range: bytes=+1-2"}, status: 416, body: "", contentRange: "bytes */10"},
		{headers: []string{"Range: bytes=0-1", "If-Range: " + etag}, status: 206, body: "01", contentRange: "bytes 0-1/10"},
		{headers: []string{"Range: bytes=0-1", "If-Range: W/" + etag}, status: 200, body: "0123456789", contentRange: ""},
		{headers: []string{"Range: bytes=50-", "If-Range: " + old}, status: 200, body: "0123456789", contentRange: ""},
		{
			headers:      []string{"Range: bytes=0-1", "If-Range: Mon, 04 Jan 2027 10:00:00 GMT"},
			status:       200,
			body:         "0123456789",
			contentRange: "",
		},
		{headers: []string{"If-None-Match: " + etag, "Range: bytes=50-"}, status: 304, body: "", contentRange: ""},
		{headers: []string{"If-None-Match: " + old, "If-None-Match: \"a,b\", W/" + etag}, status: 304, body: "", contentRange: ""},
		{headers: []string{"If-None-Match: *"}, status: 304, body: "", contentRange: ""},
		{headers: []string{"If-None-Match: " + old}, status: 200, body: "0123456789", contentRange: ""},
		{headers: []string{`If-None-Match: "99999"`}, status: 200, body: "0123456789", contentRange: ""},
		{headers: []string{"If-Match: " + etag}, status: 200, body: "0123456789", contentRange: ""},
		{headers: []string{"If-Match: " + old, "If-None-Match: " + etag}, status: 412, body: "", contentRange: ""},
	} {
		got := r.get("/b/k", c.headers...).want(c.status, "Content-Range: "+c.contentRange)
		if c.status < 400 {
			got.want(c.status, "ETag: "+etag).wantBody(c.body)
		}
	}

	r.publish("/b/empty", "")
	r.get("/b/empty").want(200, "Content-Length: 0")
	r.get("/b/empty", "Range: bytes=0-").want(416, "Content-Range: bytes */0")
	r.get("/b/empty", "Range: bytes=-5").want(200)
}

func TestAwkwardNamesStayDistinct(t *testing.T) {
	r := newRig(t, apitest.New())
	paths := []string{"/b/a/b", "/b/a//b", "/b//a/b", "/b/a/b/", "/b/a%20b", "/b/a+b", "/b/%3F%23%25", "/b/caf%C3%A9", "/b/...", "/b/-/run/x"}
	for _, path := range paths {
		r.publish(path, path)
	}
	for _, path := range paths {
		r.get(path).want(200).wantBody(path)
	}
	for _, path := range []string{"/", "/b", "/b/", "/B/k", "/b/../k", "/b/%2e%2e/k", "/b/%00", "/b/%ff", "/b/" + strings.Repeat("k", 1025), "/b/a/b?version=0", "/b/a/b?version=x"} {
		r.get(path).want(400)
	}
	r.get("/b/a/b", "Tidewater-Min-Version: -1").want(400)
	r.do("POST", "/b/a/b", "").want(405)
}

func TestEachWayOfNeverGoingBackwards(t *testing.T) {
	ahead := newRig(t, apitest.New())
	ahead.publish("/b/menu", "old")
	behind := newRig(t, ahead.box.CutOff())
	put := ahead.publish("/b/menu", "new")

	behind.get("/b/menu").want(200).wantBody("old")
	for _, header := range []string{"Tidewater-Min-Version: " + put.version(), "If-None-Match: " + put.etag(), "If-None-Match: W/" + put.etag(), "If-Range: " + put.etag()} {
		behind.get("/b/menu", header, "Range: bytes=1-").want(503)
	}
	for _, glance := range []func(rig){
		func(r rig) { r.get("/b/menu").want(200) },
		func(r rig) { r.do("HEAD", "/b/menu", "").want(200) },
		func(r rig) { r.get("/b/menu", "If-None-Match: "+put.etag()).want(304) },
		func(r rig) { r.get("/b/menu?version=" + put.version()).want(200) },
		func(r rig) { r.publish("/b/menu", "its own") },
		func(r rig) {
			ahead.asAdmin("DELETE", "/b/menu", "")
			r.get("/b/menu").want(404)
		},
	} {
		glance(ahead.withCookies(&behind))
		behind.get("/b/menu").want(503)
	}
}

func TestACookieLeavesACutOffBoxUseful(t *testing.T) {
	ahead := newRig(t, apitest.New())
	for i := range 100 {
		ahead.publish(fmt.Sprint("/b/", i), "old")
	}
	behind := newRig(t, ahead.box.CutOff())
	for i := range 5 {
		ahead.publish(fmt.Sprint("/b/", i), "new")
	}
	rider := ahead.withCookies(&behind)
	for i := range 100 {
		rider.get(fmt.Sprint("/b/", i)).want(200)
	}
	for i := range 5 {
		behind.get(fmt.Sprint("/b/", i)).want(503)
	}
	for i := 5; i < 100; i++ {
		behind.get(fmt.Sprint("/b/", i)).want(200, "Set-Cookie: ")
	}
}

func TestATransferThatCannotFinishIsBrokenOff(t *testing.T) {
	box := apitest.New()
	box.BreakAfterBytes = 100_000
	r := newRig(t, box)
	clip := strings.Repeat("0123456789", 50_000)
	r.publish("/b/clip", clip)
	got := r.get("/b/clip").want(200, "Content-Length: 500000")
	if got.bodyErr != io.ErrUnexpectedEOF || len(got.body) < 100_000 || !strings.HasPrefix(clip, got.body) {
		t.Fatalf("got %d bytes and %v; want the verified start, and then a broken connection", len(got.body), got.bodyErr)
	}
}

func TestPagesOnOtherOriginsMayRead(t *testing.T) {
	r := newRig(t, apitest.New())
	r.do("OPTIONS", "/b/k", "", "Origin: https://app.example", "Access-Control-Request-Headers: tidewater-min-version").
		want(204, "Access-Control-Allow-Origin: *", "Access-Control-Allow-Headers: tidewater-min-version")
	r.get("/b/k", "Origin: https://app.example").want(404, "Access-Control-Allow-Origin: *", "Access-Control-Expose-Headers: *")
}

func TestAnAnswerThatABrowserMayKeepIsFitForAPageWhoeverAsked(t *testing.T) {
	box := apitest.New()
	picture := api.Upload{Name: "b/logo.png", Size: 1, Body: strings.NewReader("x"), Meta: map[string]string{object.MetaCacheControl: "max-age=3600"}}
	if _, err := box.Publish(t.Context(), picture); err != nil {
		t.Fatal(err)
	}
	newRig(t, box).get("/b/logo.png").want(200, "Access-Control-Allow-Origin: *", "Access-Control-Expose-Headers: *")
}

func FuzzRead(f *testing.F) {
	const content = "0123456789"
	box := apitest.New()
	box.Publish(f.Context(), api.Upload{Name: "b/k", Body: strings.NewReader(content)})
	f.Add("/b/k", "version=1", "bytes=1-2", `"1-00000000"`, "tidewater-x=AA", "1")
	f.Add("/b/k", "", "bytes=-4,", "", "", "")
	d := frontendOf(box)
	f.Fuzz(func(t *testing.T, path, query, ranges, etag, cookie, minVersion string) {
		req := httptest.NewRequest("GET", "/", nil)
		w := httptest.NewRecorder()
		req.URL.Path = path
		req.URL.RawQuery = query
		req.Header = http.Header{"Range": {ranges}, "If-None-Match": {etag}, "If-Range": {etag}, "Cookie": {cookie}, "Tidewater-Min-Version": {minVersion}}
		d.ServeHTTP(w, req)
		first := 0
		last := len(content) - 1
		if w.Code == http.StatusPartialContent {
			fmt.Sscanf(w.Header().Get("Content-Range"), "bytes %d-%d/", &first, &last)
		}
		if want := content[first : last+1]; w.Code < 300 && (w.Body.String() != want || w.Header().Get("Content-Length") != fmt.Sprint(len(want))) {
			t.Fatalf("%d %v %q", w.Code, w.Header(), w.Body)
		}
	})
}

type discard struct{ header http.Header }

func (d discard) Header() http.Header       { return d.header }
func (discard) WriteHeader(int)             {}
func (discard) Write(p []byte) (int, error) { return len(p), nil }

// BenchmarkRead is the frontend's own share of a read, for a client that keeps no cookies and so is always sent one.
func BenchmarkRead(b *testing.B) {
	box := apitest.New()
	box.Publish(b.Context(), api.Upload{Name: "maps/central/level-1.png", Body: strings.NewReader("map")})
	d := frontendOf(box)
	req := httptest.NewRequest("GET", "/maps/central/level-1.png", nil)
	w := discard{http.Header{}}
	b.ReportAllocs()
	for b.Loop() {
		clear(w.header)
		d.ServeHTTP(w, req)
	}
}

func TestTheNotFoundOfADeletionIsMarkedAtABoxThatIsCutOff(t *testing.T) {
	r := newRig(t, apitest.New())
	r.publish("/b/alert", "calm")
	r.asAdmin("DELETE", "/b/alert", "").want(204)
	r.get("/b/alert").want(404, "Tidewater-Stale: ")
	newRig(t, r.box.CutOff()).get("/b/alert").want(404, "Tidewater-Stale: 1")
}

func TestAnswersInFlightTogetherDoNotEraseEachOthersCookies(t *testing.T) {
	r := newRig(t, apitest.New())
	r.publish("/b/score", "0:0")
	r.publish("/b/photo", "photo")
	behind := newRig(t, r.box.CutOff())
	r.publish("/b/score", "1:0")

	// Both requests leave before either answer has come.
	answers := []result{r.get("/b/score").want(200), r.get("/b/photo").want(200)}
	browser := behind.withCookies()
	for _, answer := range answers {
		browser.client.Jar.SetCookies(answer.Request.URL, answer.Cookies())
	}
	browser.get("/b/score").want(503)
	browser.get("/b/photo").want(200)
}
