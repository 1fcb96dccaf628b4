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

// takenForForgotten has 200 names expire, and looks for one of the next 200 that counts as forgotten.
func takenForForgotten(t *testing.T, keyOf func(i int) string) (symptom error) {
	s := newSiteOf(t, Format5)
	s.configure(object.BucketChange{ExpireAfterMs: new(int64(30_000))})
	const names = 200
	for i := range names {
		s.write(keyOf(i), 7)
	}
	s.wait(time.Minute)
	for i := range names {
		if s.ForgottenSize(object.Name("app/"+keyOf(i))) != 7 {
			t.Errorf("%s doesn't count as forgotten", keyOf(i))
		}
		if s.ForgottenSize(object.Name("app/"+keyOf(names+i))) != 0 {
			symptom = fmt.Errorf("%s counts as forgotten", keyOf(names+i))
		}
	}
	return symptom
}

func TestAStreamsNextNamesAreNotTakenForThoseThatWereForgotten(t *testing.T) {
	for _, pattern := range []string{"stream0/part%d.m4s", "720p_%05d.ts", "%d/index.m3u8", "%030d"} {
		err := takenForForgotten(t, func(i int) string { return fmt.Sprintf(pattern, i) })
		if err != nil {
			t.Error(err)
		}
	}
}

func TestANewNameIsNotTakenForAnyOfManyThatWereForgotten(t *testing.T) {
	countsDown := func(i int) string { return fmt.Sprint("part", 1000-i) }
	knownbug.Expect(t, "s3-range-is-refused-once-another-name-expires", takenForForgotten(t, countsDown))
}

// upgradedAfterAnExpiry has forgotten app/once, of 7 bytes, in format 4.
func upgradedAfterAnExpiry(t *testing.T) *site {
	s := newSiteOf(t, Format4)
	s.configure(object.BucketChange{ExpireAfterMs: new(int64(30_000))})
	s.write("once", 7)
	s.wait(time.Minute)
	s.order(Command{Op: OpFormat, Format: Format5})
	return s
}

func TestANameThatWasForgottenBeforeFormat5StillCounts(t *testing.T) {
	s := upgradedAfterAnExpiry(t)
	s.wait(23 * time.Hour)
	if s.ForgottenSize("app/once") < 7 || s.ForgottenSize("other/once") != 0 {
		t.Errorf("it has %d, and another bucket's name %d", s.ForgottenSize("app/once"), s.ForgottenSize("other/once"))
	}
	s.wait(2 * time.Hour)
	if s.ForgottenSize("app/never") != 0 {
		t.Error("after a day, the bucket's other names still count as forgotten")
	}
}
