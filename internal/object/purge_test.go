package object

import (
	"fmt"
	"testing"
	"unicode/utf8"
)

func TestAPurgeCoversOnlyItsPrefix(t *testing.T) {
	purges := Purges{}.With(Purge{Prefix: "maps/", At: 5}).With(Purge{Prefix: "maps/north", At: 9})
	for key, want := range map[string]Version{"maps/north.png": 9, "maps/south.png": 5, "menus/a": 0} {
		if got := purges.Latest(key); got != want {
			t.Errorf("%s was purged at %d, want %d", key, got, want)
		}
	}
}

func TestNoPurgeIsForgottenHoweverManyFollow(t *testing.T) {
	const count = 10 * maxPurges
	keyOf := func(i int) string { return fmt.Sprintf("news/%c/", 'à'+i) } // neighbours share a first byte
	var purges Purges
	for i := 1; i <= count; i++ {
		purges = purges.With(Purge{Prefix: keyOf(i), At: Version(i)})
		if len(purges) > maxPurges || !utf8.ValidString(purges[0].Prefix) {
			t.Fatalf("after %d purges there are %d, the first of %q", i, len(purges), purges[0].Prefix)
		}
	}
	for i := 1; i <= count; i++ {
		if got := purges.Latest(keyOf(i)); got < Version(i) {
			t.Errorf("purge %d now counts as %d", i, got)
		}
	}
	if got := purges.Latest("maps/a"); got != 0 {
		t.Errorf("another folder was purged at %d", got)
	}
}
