package catalog

import (
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

var threeHolders = []roster.Box{"a", "b", "c"}

// stageFile is stage for a file that has holders, as every real one does.
func (s *site) stageFile(r object.Record) object.Version {
	r.Size = 1
	r.Upload = object.UploadID{15: byte(s.Position())}
	r.Holders = threeHolders
	return s.order(Command{Op: OpStage, Record: r}).Position
}

func (s *site) canRead(when string, want ...object.Version) {
	s.t.Helper()
	var got []object.Version
	for f := range s.ReadableFiles() {
		got = append(got, f.Version)
	}
	if !slices.Equal(got, want) || slices.ContainsFunc(want, func(v object.Version) bool { return !s.IsReadable(v) }) {
		s.t.Errorf("%s, it can read %v, want %v", when, got, want)
	}
}

func TestAStagedFileIsReadableOnlyOnceItsVersionOrReleaseIsCommitted(t *testing.T) {
	s := newSiteOf(t, NewestFormat)
	variant := s.stageFile(object.Record{Name: "app/page"})
	page := s.stageFile(object.Record{Name: "app/page", Encoded: object.Encoded{Gzip: variant}})
	s.canRead("in no staging")
	s.amendTo("one", map[string]object.Version{"page": page})
	s.amendTo("other", map[string]object.Version{"page": page})
	s.canRead("in two unfinished deploys")

	f := s.beginFilm("film", nil)
	f.record.Holders = threeHolders
	f.add(1)
	f.record.Holders = nil
	part := f.parts[0].Version
	film := f.commit(OpStage, f.parts).Position
	s.canRead("in a large file that is only staged")
	if s.IsReadable(part) {
		t.Error("its part is readable")
	}
	s.deploy(page, film)
	s.canRead("in a release", variant, page, part)
}

func TestALargeVersionsErasureTellsOfAllItsPartsAtOnce(t *testing.T) {
	s := newSiteOf(t, NewestFormat)
	version := s.beginFilm("film", nil).add(3).publish()
	s.release("film", version)
	erased := slices.DeleteFunc(s.changes, func(c Change) bool { return !c.Erased })
	isAlone := func(c Change) bool { return !c.IsAmongParts }
	if len(erased) != 4 || erased[0].Record.Version != version || len(erased[0].Parts) != 3 || slices.ContainsFunc(erased[1:], isAlone) {
		t.Errorf("it tells of %+v", erased)
	}
}

func TestWhatARuleErasesEndsByThatRuleThoughAnUnfinishedDeployHasIt(t *testing.T) {
	for format, want := range map[Format]Ending{Format6: WrittenOff, Format7: EndedByNoPublisher} {
		s := newSiteOf(t, format)
		page := s.upload(OpStage, "page", 1, object.Condition{})
		s.amendTo("interrupted", map[string]object.Version{"page": page.Version})
		s.deploy(page.Version)
		s.configure(object.BucketChange{ExpireAfterMs: new(time.Hour.Milliseconds())})
		for range 3 {
			s.wait(2 * time.Hour)
			s.sweepAll()
		}
		s.abortStaging("interrupted")
		same(t, "the page", s.endingOf(page), want)
	}
}
