package object

import (
	"slices"
	"strings"
	"testing"
)

func TestAPrefixThatIsSpeltAsAPatternOrAURLIsRefusedWithTheKeysSpelling(t *testing.T) {
	names := []string{"assets/maps/north map.png", "assets/50%25 off", "assets/c++/a", "assets/5*/hotel"}
	hasNames := func(prefix string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, prefix) })
	}
	for prefix, meant := range map[string]string{
		"maps/north%20map.png": "maps/north map.png",
		"maps/north+map.png":   "maps/north map.png",
		"/maps/":               "maps/",
		"./maps//n":            "maps/n",
		"maps/n#top":           "maps/n",
		"maps/n\r":             "maps/n",
		"maps/*":               "maps/",
		"maps/n?v=2":           "maps/n",
		"":                     "",
		"maps/north ":          "",
		"50%25":                "",
		"c++/":                 "",
		"5*/":                  "",
		"never/fetched+":       "",
	} {
		parsed, err := ParsePrefix("assets/"+prefix, hasNames)
		if meant == "" && parsed != "assets/"+prefix || meant != "" && (err == nil || !strings.HasSuffix(err.Error(), ": assets/"+meant)) {
			t.Errorf("%q gives %q, %v", prefix, parsed, err)
		}
	}
}
