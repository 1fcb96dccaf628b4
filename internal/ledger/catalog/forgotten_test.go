package catalog

import (
	"math"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
)

func TestHowLargeAForgottenNameWasOutlastsIt(t *testing.T) {
	for _, format := range []Format{Format4, Format5} {
		s := newSiteOf(t, format)
		s.configure(object.BucketChange{ExpireAfterMs: new(int64(30_000))})
		s.write("once", 7)
		s.write("twice", 9)
		s.write("twice", 1)
		s.wait(time.Minute)
		for name, want := range map[object.Name]int64{"app/once": 7, "app/twice": math.MaxInt64, "app/never": 0} {
			if format == Format4 {
				want = math.MaxInt64
			}
			if got := s.ForgottenSize(name); got != want {
				t.Errorf("in format %d, %s has %d", format, name, got)
			}
		}
	}
}
