package object

import "testing"

func TestAStemDropsABundlersHashAndNothingElse(t *testing.T) {
	for name, want := range map[Name]Name{
		"app/assets/index-B3x_9fQa.js":     "app/assets/index.js",
		"app/line-map-x-9Zq2Lm.css":        "app/line-map.css",
		"app/main.07ab33fe07ab33fe07ab.js": "app/main.js",
		"app/my-settings.js":               "",
		"app/bundle-00001234.js":           "",
		"live/segment-07ab33fe.ts":         "",
		"app/v-2/Index.js":                 "",
		"app/07ab33fe07ab33fe.js":          "",
		"a/b.js":                           "",
	} {
		if got := name.Stem(); got != want && (want != "" || got != name) {
			t.Errorf("the stem of %s is %s", name, got)
		}
	}
}
