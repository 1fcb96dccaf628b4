package session

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"harborline.example/tidewater/internal/object"
)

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
			v.Note(name, version)
			text := v.Text()
			v = Parse(text)
			if len(text) > maxBytes || v.Highest() != highest {
				t.Fatalf("seed %d: after version %d the cookie is %s", seed, highest, text)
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
	v = Parse(v.Text())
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

func TestAnotherNetworksCookiesAreIgnored(t *testing.T) {
	jar := NetworkOf("yesterday's").ParseCookies()
	jar.Shown.Note("b/k", 1000)
	jar = NetworkOf("today's").ParseCookies(jar.SetCookies()...)
	if got := jar.Seen.Text(); got != "" {
		t.Fatalf("got %s", got)
	}
}

func FuzzAnyText(f *testing.F) {
	f.Add("0-abcd5", uint64(1<<63))
	f.Fuzz(func(t *testing.T, text string, version uint64) {
		v := Parse(text)
		v.marks = nil // forged ones may leave no room
		v.Note("b/k", object.Version(version))
		if again := Parse(v.Text()); again.Position("b/k") < object.Version(version) {
			t.Fatalf("%q became %q", text, v.Text())
		}
	})
}
