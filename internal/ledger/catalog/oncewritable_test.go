package catalog

import (
	"fmt"
	"testing"

	"harborline.example/tidewater/internal/object"
)

func TestAPrefixThatIsNoLongerWritableStaysPrivateUntilItsBucketIsMadePublic(t *testing.T) {
	s := newWritableSite(t)
	for i, step := range []struct {
		change    object.BucketChange
		isPrivate bool
	}{
		{object.BucketChange{Writable: &[]string{"votes/"}}, true},
		{object.BucketChange{Writable: &[]string{"s/inner/"}, Private: new(false)}, true},
		{object.BucketChange{Writable: &[]string{""}}, true},
		{object.BucketChange{Private: new(false)}, false},
		{object.BucketChange{Writable: &[]string{"s/"}}, true},
		{object.BucketChange{Private: new(false)}, true},
	} {
		s.configure(step.change)
		b := s.Bucket("app")
		if b.IsPrivate("app/s/card") != step.isPrivate || b.IsPrivate("app/") != step.isPrivate || b.HasPrivate() != step.isPrivate || b.IsPrivate("app/page") {
			t.Errorf("after change %d, s/ and listings should be private: %v; the bucket is %+v", i, step.isPrivate, b)
		}
	}
}

func TestABucketKeepsABoundedNumberOfPrefixesThatWereWritable(t *testing.T) {
	s := newWritableSite(t)
	replace := func(i int) Result {
		return s.order(Command{Op: OpConfigure, Key: "app", Bucket: object.BucketChange{Writable: &[]string{fmt.Sprint(i, "/")}}})
	}
	for i := range 64 {
		s.answers(replace(i), 0)
	}
	s.answers(replace(-1), object.TooLarge)
}
