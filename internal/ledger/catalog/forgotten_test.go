package catalog

import (
	"fmt"
	"math"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/knownbug"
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

func TestANewNameIsNotTakenForAnyOfManyThatWereForgotten(t *testing.T) {
	s := newSiteOf(t, Format5)
	s.configure(object.BucketChange{ExpireAfterMs: new(int64(30_000))})
	const names = 200
	for i := range names {
		s.write(fmt.Sprint("old-", i), 7)
	}
	s.wait(time.Minute)
	var symptom error
	for i := range names {
		name := object.Name(fmt.Sprint("app/new-", i))
		if s.ForgottenSize(name) != 0 {
			symptom = fmt.Errorf("%s counts as forgotten", name)
		}
	}
	knownbug.Expect(t, "s3-range-is-refused-once-another-name-expires", symptom)
}
