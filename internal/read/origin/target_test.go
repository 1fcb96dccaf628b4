package origin

import (
	"testing"

	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/object"
)

func TestAKeyCannotLeaveTheOriginsPath(t *testing.T) {
	u, err := locate("http://old.example/static", escapeKey(`%2e%2e/..;/a\b?c#d @e`))
	if want := "http://old.example/static/%252e%252e/..%3B/a%5Cb%3Fc%23d%20@e"; err != nil || u.String() != want {
		t.Errorf("got %v (%v), want %s", u, err, want)
	}
}

func TestAnOriginIsAskedForWhatTheReaderAskedFor(t *testing.T) {
	site := &object.Bucket{Hosts: []string{"old.example"}}
	for _, c := range []struct{ key, path, query, want string }{
		{key: "index.html", path: "", want: ""},
		{key: "news/index.html", path: "news/", query: "page=2", want: "news/?page=2"},
		{key: "news/index.html", path: "news/index.html", want: "news/index.html"},
		{key: "a+b", path: "a%2bb", want: "a%2Bb"},
		{key: "a+b", path: "a+b", want: "a+b"},
		{key: "@scope/name", path: "@scope%2fname", want: "@scope%2Fname"},
		{key: "café~", path: "%63af\xc3%a9%7E", want: "caf%C3%A9~"},
		{key: "tile;v=1,2", path: "tile;v=1,2", want: "tile;v=1,2"},
		{key: "..;/secret", path: "%2e.;/secret", want: "..%3B/secret"},
		{key: "menu", path: "menu", query: "q=a+b%2B&r= \r\n#é", want: "menu?q=a+b%2B&r=%20%0D%0A%23%C3%A9"},
		{key: "menu", path: "../other", query: "a", want: "menu?a"},
	} {
		got := targetOf(site, c.key, c.path, c.query)
		u, err := locate("http://old.example/top", got)
		if got != c.want || err != nil || u.RequestURI() != "/top/"+c.want {
			t.Errorf("%+v is asked as %q, at %v (%v)", c, got, u, err)
		}
	}
}

func TestAPullerTakesNoTargetButASpellingOfTheKey(t *testing.T) {
	r := &Reader{cfg: Config{Ledger: frozen{Box: apitest.New()}}}
	for target, isTaken := range map[string]bool{
		"menu?day=1":         true,
		"plans":              false,
		"":                   false,
		"../menu":            false,
		"menu?a HTTP/1.1\n":  false,
		"menu#a":             false,
		"//elsewhere/menu?a": false,
	} {
		_, err := r.questionOf(pullRequest{Name: menu, Target: &target})
		if (err == nil) != isTaken {
			t.Errorf("%q: %v", target, err)
		}
	}
}
