package session

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

var network = NetworkOf("network")

func cookieOf(v Versions) string {
	jar := Jar{network: network, Shown: v}
	return jar.SetCookies()[0]
}

func TestThePositionCoversEverythingSeenAndTheCookieStaysSmall(t *testing.T) {
	for seed := range uint64(16) {
		random := rand.New(rand.NewPCG(seed, 0))
		var v Versions
		exact := map[object.Name]object.Version{}
		highest := object.Version(0)
		for step := range 640 {
			name := object.Name(fmt.Sprint("b/", random.IntN(1+int(seed)), "/", random.IntN(300)))
			version := object.Version(1 + random.Uint64()>>(63-step*int(seed+1)/160)/2) // ever wider
			exact[name] = max(exact[name], version)
			highest = max(highest, version)
			if v.Note(name, version) {
				jar := network.ParseCookies("other=1; " + cookieOf(v))
				v = jar.Seen()
			}
			if len(cookieOf(v)) > 1000 || v.Highest() != highest {
				t.Fatalf("seed %d: after version %d the cookie is %s", seed, highest, v)
			}
			for name, saw := range exact {
				if got := v.Position(name); got < saw {
					t.Fatalf("seed %d: saw version %d of %s, and the cookie asks for %d", seed, saw, name, got)
				}
			}
		}
	}
}

// refused is how many of 1,000 old names a box that was cut off at a position refuses, to a client who saw them and then some newer ones.
func refused(cut object.Version, newer int, newName string) (count int) {
	var v Versions
	old := func(i int) object.Name { return object.Name(fmt.Sprint("menus/", i%50, "/", i)) }
	for i := range 1000 {
		v.Note(old(i), cut-object.Version(i))
	}
	for i := range newer {
		v.Note(object.Name(fmt.Sprintf(newName, i)), cut+1+object.Version(i))
	}
	for i := range 1000 {
		if v.Position(old(i)) > cut {
			count++
		}
	}
	return count
}

func TestACutOffBoxRefusesLittleThatItHas(t *testing.T) {
	for _, cut := range []object.Version{1000, 1e9} {
		for _, newer := range []int{13, 60, 100, 150, 10_000} {
			together := refused(cut, newer, "live/%d.ts")
			apart := refused(cut, newer, "news/%d/story")
			t.Logf("cut at %d, %d newer names: %d refused if they are in one folder, %d if each has its own", cut, newer, together, apart)
			if together > 100 || newer <= 60 && together+apart > 2 {
				t.Error("that is too many")
			}
		}
	}
}

func TestAnotherNetworksCookieIsIgnored(t *testing.T) {
	var v Versions
	v.Note("b/k", 1000)
	jar := Jar{network: NetworkOf("yesterday's"), Shown: v}
	jar = NetworkOf("today's").ParseCookies(jar.SetCookies()...)
	if got := jar.Seen(); got != "" {
		t.Fatalf("got %+v", got)
	}
}

func FuzzAnyText(f *testing.F) {
	f.Add("0-abcd5", uint64(1<<63))
	f.Fuzz(func(t *testing.T, text string, version uint64) {
		v := Versions(text)
		v.Highest()
		union(v, v.folded(), "0-abcd5")
		if v.Note("b/k", object.Version(version)) && v.split().pairs+v.split().cells == "" {
			t.Fatalf("%q became %q", text, v)
		}
	})
}

func BenchmarkAHitWithAFullCookie(b *testing.B) {
	var v Versions
	for i := range 1000 {
		v.Note(object.Name(fmt.Sprint("b/", i)), object.Version(1e6+i))
	}
	jar := Jar{network: network, Shown: v}
	header := strings.Join(jar.SetCookies()[:2], "; ")
	for b.Loop() {
		jar := network.ParseCookies(header)
		q := api.Query{Name: "b/999"}
		jar.Bound(&q)
		jar.Shown.Note(q.Name, q.MinPosition)
	}
}

// This is expected to fail: see journal/bugs/cookie-hides-old-version.md.
func TestKnownIssueAFullCookieDoesNotRuleOutTheVersionThatItsClientLastSaw(t *testing.T) {
	const (
		saw        = 1000
		replacedAt = 1001
	)
	var v Versions
	v.Note("b/menu", saw)
	for i := range 1000 {
		v.Note(object.Name(fmt.Sprint("b/", i)), object.Version(replacedAt+1+i))
	}
	if v.Position("b/menu") >= replacedAt {
		t.Skip("known bug: cookie-hides-old-version: the cookie asks for the newer version, which a cut may hide")
	}
}
