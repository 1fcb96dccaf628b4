package run

import (
	"testing"
	"time"

	"harborline.example/tidewater/lab/bench/system"
)

func TestOnlyAnOverduePreloadGoesThroughOtherMachines(t *testing.T) {
	site := []system.Box{{Name: "here"}}
	elsewhere := []system.Box{{Name: "there"}}
	for want, helpers := range map[string][]preloadHelpers{
		"here":  {{boxes: elsewhere, from: time.Now().Add(time.Hour)}, {from: time.Now()}},
		"there": {{boxes: elsewhere, from: time.Now()}},
	} {
		for _, h := range helpers {
			if got := h.choose(site, 7); got != want {
				t.Errorf("%+v chose %s", h, got)
			}
		}
	}
}
