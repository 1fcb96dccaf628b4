package catalog

import (
	"fmt"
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
		s.order(Command{Op: OpErase, Record: *source})
		if _, isKept := s.Setting(source.TagsKey() + "/copied"); isKept || copied.Copied != nil {
			t.Error("a note of the copy outlives its source")
		}
	}
}

// missedEdit has a file change on its publisher's disk during an upload that lasts from 2 to 20 s. The old version is copied at 5 s.
func missedEdit(t *testing.T, editedMs int64) error {
	s := newSiteOf(t, Format5)
	source := &object.Source{Name: "app/fares", Version: s.write("fares", 1)}
	s.order(Command{Op: OpPublish, Record: object.Record{Name: "app/mirror", PublishedUnixMs: 5000, Copied: source}})
	s.order(Command{Op: OpPublish, Record: object.Record{Name: source.Name, BeganUnixMs: 2000, PublishedUnixMs: 20_000}})
	uploaded, _ := s.Before(source.Name, anyVersion)
	if uploaded.DateUnixMs() >= editedMs {
		return fmt.Errorf("the upload is dated %d, so a sync takes the edit of %d to have been sent", uploaded.DateUnixMs(), editedMs)
	}
	return nil
}

func TestAnUploadIsDatedBeforeAnEditThatFollowedACopy(t *testing.T) {
	if err := missedEdit(t, 7000); err != nil {
		t.Error(err)
	}
}
