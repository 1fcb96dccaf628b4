package service_test

import (
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/service/servicetest"
)

func TestAPublicAnswerIsReusedAsASharedCacheWould(t *testing.T) {
	n := newNetwork(t, time.Hour, "north-0", "kiosk-0")
	module := servicetest.Script(t)
	n.publish("app/script.wasm", module)
	n.start("north-0", "app/script.wasm")
	call := func(cacheControl, steps string) string {
		return "app/script.wasm?nonce;header,Cache-Control," + url.QueryEscape(cacheControl) + ";" + steps
	}
	const public = "public, max-age=3600"
	for path, want := range map[string]bool{
		call(public, ""):                            true,
		call("public, s-maxage=3600", ""):           true,
		call("max-age=3600", ""):                    false,
		call("public", ""):                          false,
		call(public+", s-maxage=0", ""):             false,
		call(public+", no-cache", ""):               false,
		call(public+", private", ""):                false,
		call(public, "header,Age,3600"):             false,
		call(public, "header,Vary,*"):               false,
		call(public, "header,Status,404"):           false,
		call(public, "header,Set-Cookie,rider%3D1"): false,
	} {
		first := n.get("north-0", path)
		if isReused := n.get("north-0", path).body == first.body; isReused != want {
			t.Errorf("%s: reused is %v", path, isReused)
		}
	}

	plain := n.get("north-0", call(public, ""))
	if n.do("north-0", http.MethodPost, "/-/run/"+call(public, ""), "").body == plain.body || plain.header.Get("Age") == "" {
		t.Errorf("a POST was given a GET's answer, or that has no Age: %v", plain.header)
	}
	n.expect(n.get("kiosk-0", call(public, "")), http.StatusOK, plain.body)
	n.expect(n.get("north-0", call(public, "env,TIDEWATER_SITE;header,Vary,Tidewater-Site")), http.StatusOK, "north")
	n.expect(n.get("kiosk-0", call(public, "env,TIDEWATER_SITE;header,Vary,Tidewater-Site"), "Tidewater-Site", "north"), http.StatusOK, "kiosk")
	for _, language := range []string{"welsh", "irish", "welsh"} {
		n.expect(n.get("north-0", call(public, "env,HTTP_ACCEPT_LANGUAGE;header,Vary,accept-language"), "Accept-Language", language), http.StatusOK, language)
	}

	for _, read := range []string{"get,menu/soup", "ls,menu"} {
		old := n.get("north-0", call(public, read))
		n.publish("app/menu/soup", []byte(read))
		var cookies []string
		for _, cookie := range n.get("north-0", "app/script.wasm?get,menu/soup").header["Set-Cookie"] {
			pair, _, _ := strings.Cut(cookie, ";")
			cookies = append(cookies, pair)
		}
		n.expect(n.get("north-0", call(public, read)), http.StatusOK, old.body)
		n.expect(n.get("north-0", call(public, ""), "Cookie", strings.Join(cookies, "; ")), http.StatusOK, plain.body)
		if n.get("north-0", call(public, read), "Cookie", strings.Join(cookies, "; ")).body == old.body {
			t.Errorf("%s: a client that has seen a newer file was given the old answer", read)
		}
	}

	const customSection = "\x00\x10\x01nTIDEWATER_SITE"
	n.publish("app/script.wasm", append(module[:len(module):len(module)], customSection...))
	if n.get("north-0", call(public, "")).body == plain.body {
		t.Error("an answer outlived its version of the service")
	}
	n.eventually("the new version runs", func() bool {
		a := n.get("north-0", call(public, "env,TIDEWATER_SITE"))
		return a.status == http.StatusOK && a.header.Get("Tidewater-Stale") == ""
	})
	n.eventually("the kiosk has compiled any copy of its own", func() bool {
		a := n.get("kiosk-0", "app/script.wasm")
		return a.status == http.StatusOK && a.header.Get("Tidewater-Stale") == ""
	})
	n.expect(n.get("kiosk-0", call(public, "env,TIDEWATER_SITE")), http.StatusOK, "kiosk")
}
