package catalog

import (
	"testing"

	"harborline.example/tidewater/internal/object"
)

func TestACopyIsDatedWhenItIsMadeAndBeforeItsSourcesNextVersion(t *testing.T) {
	for _, isOvertaken := range []bool{false, true} {
		s := newSiteOf(t, Format5)
		publish := func(r object.Record) *object.Record {
			s.order(Command{Op: OpPublish, Record: r})
			newest, _ := s.Before(r.Name, anyVersion)
			return &newest
		}
		source := publish(object.Record{Name: "app/fares", PublishedUnixMs: 1000})
		slow := object.Record{Name: source.Name, BeganUnixMs: 2000, PublishedUnixMs: 5000}
		mirror := object.Record{Name: "app/mirror", BeganUnixMs: 1000, PublishedUnixMs: 5000, Copied: &object.Source{Name: source.Name, Version: source.Version}}
		var next, copied *object.Record
		if isOvertaken {
			next = publish(slow)
			copied = publish(mirror)
		} else {
			copied = publish(mirror)
			next = publish(slow)
		}
		if !isOvertaken && copied.DateUnixMs() != 5000 || next.DateUnixMs() <= copied.DateUnixMs() {
			t.Errorf("overtaken %v: the copy is dated %d, and its source's next version %d", isOvertaken, copied.DateUnixMs(), next.DateUnixMs())
		}
		if later := publish(object.Record{Name: source.Name, BeganUnixMs: 6000, PublishedUnixMs: 9000}); later.DateUnixMs() != 6000 {
			t.Errorf("an upload during which nothing was copied is dated %d", later.DateUnixMs())
		}
		s.order(Command{Op: OpRelease, Record: *source})
		if _, isKept := s.Setting(source.TagsKey() + "/copied"); isKept || copied.Copied != nil {
			t.Error("a note of the copy outlives its source")
		}
	}
}
