package session

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

func through(c Cookie, v *Versions) Versions { return c.Parse([]string{"other=1; " + c.Format(v)}) }

func TestTheBoundCoversEverythingSeen(t *testing.T) {
	cookie := CookieOf("network")
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		var v Versions
		exact := map[object.Name]object.Version{}
		for range 300 {
			name, version := object.Name(fmt.Sprint("b/", random.IntN(40))), object.Version(1+random.IntN(500))
			exact[name] = max(exact[name], version)
			if v.Note(name, version) {
				v = through(cookie, &v)
			}
			for name, saw := range exact {
				q := api.Query{Name: name}
				if v.Bound(&q); max(q.MinVersion, q.MinPosition) < saw || q.MinVersion > saw {
					t.Fatalf("seed %d: saw version %d of %s, and the cookie asks for %+v", seed, saw, name, q)
				}
			}
		}
	}
}

func TestTheCookieStaysSmall(t *testing.T) {
	var v Versions
	for i := range 10_000 {
		v.Note(object.Name(fmt.Sprint("b/", i)), object.Version(1e9+i*1000))
	}
	if header := CookieOf("network").Format(&v); len(header) > 240 {
		t.Fatalf("%d bytes: %s", len(header), header)
	}
}

func TestAnotherNetworksCookieIsIgnored(t *testing.T) {
	v := Versions{Position: 1000}
	if got := CookieOf("today's").Parse([]string{CookieOf("yesterday's").Format(&v)}); got != (Versions{}) {
		t.Fatalf("got %+v", got)
	}
}

func FuzzParse(f *testing.F) {
	f.Add("AQECAwQFBgcICQ")
	f.Fuzz(func(t *testing.T, value string) {
		v := Cookie("c").Parse([]string{"c=" + value})
		if again := through("c", &v); again != v {
			t.Fatalf("%+v became %+v", v, again)
		}
	})
}
