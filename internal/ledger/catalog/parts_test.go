package catalog

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
)

const filmPartBytes = 10_000

// A film is a large version on its way in.
type film struct {
	*site
	record object.Record
	parts  []object.Part
}

func (s *site) beginFilm(key string, origin *object.Origin) *film {
	f := &film{site: s, record: object.Record{Name: "app/" + object.Name(key), Origin: origin}}
	f.record.Slot.Staging = object.StagingID(rand.Text())
	s.order(Command{Op: OpOpenStaging, Staging: &object.Staging{ID: f.record.Slot.Staging, Name: f.record.Name}})
	return f
}

func (f *film) stageAt(place object.PartPlace) Result {
	part := f.record
	part.Name = part.Name.Part(place)
	part.Size = filmPartBytes
	part.Root = object.Sum([]byte(place.String()))
	part.Slot.Label = place.String() + rand.Text()
	rand.Read(part.Upload[:])
	return f.order(Command{Op: OpStage, Record: part})
}

func (f *film) add(parts int) *film {
	for range parts {
		staged := f.stageAt(object.PartPlace{Offset: int64(len(f.parts)) * filmPartBytes})
		f.answers(staged, 0)
		f.parts = append(f.parts, object.Part{Version: staged.Position, Size: filmPartBytes})
	}
	return f
}

func (f *film) commit(op Op, parts []object.Part) Result {
	r := f.record
	r.Manifest = object.ManifestOf(parts)
	rand.Read(r.Upload[:])
	for _, part := range parts {
		r.Size += part.Size
	}
	if op == OpStage {
		r.Slot = object.Slot{}
	}
	return f.order(Command{Op: op, Record: r})
}

func (f *film) publish() object.Version {
	f.t.Helper()
	result := f.commit(OpPublish, f.parts)
	f.answers(result, 0)
	f.sweepAll()
	return result.Position
}

func (s *site) countsBytes(want int64) {
	s.t.Helper()
	if used, onFloor := s.Usage("app").Bytes, s.Summary().Bytes; used != want || onFloor != want {
		s.t.Fatalf("the bucket uses %d bytes and the floor %d, want %d", used, onFloor, want)
	}
}

func TestALargeVersionMayFillItsQuotaKeepsOnlyItsOwnPartsAndIsErasedWithThem(t *testing.T) {
	const parts = sweepSteps + 9
	s := newSiteOf(t, Format6)
	s.configure(object.BucketChange{QuotaBytes: new(int64((parts + 1) * filmPartBytes))})
	f := s.beginFilm("match", nil).add(parts)
	s.answers(f.stageAt(object.PartPlace{}), 0)
	s.answers(f.stageAt(object.PartPlace{}), object.NoRoom)
	s.serves(map[string]int64{})
	version := f.publish()
	s.wait(25 * time.Hour)
	s.serves(map[string]int64{"match": parts * filmPartBytes})
	s.keeps(parts + 1)
	s.countsBytes(parts * filmPartBytes)

	part, _ := s.Lookup(f.parts[3].Version)
	s.answers(s.order(Command{Op: OpErase, Record: part}), object.NotFound)
	s.answers(s.release("match", version), 0)
	s.keeps(1) // the deletion
	s.countsBytes(0)
	s.hasNoStagingRows()
	if ending := s.endingOf(part); ending != WrittenOff {
		t.Errorf("a holder that missed the erasure finds that a part ended so: %v", ending)
	}
}

func TestAManifestThatIsNotWholeIsRefused(t *testing.T) {
	s := newSiteOf(t, Format6)
	earlier := s.beginFilm("match", nil).add(1)
	earlier.answers(earlier.commit(OpStage, earlier.parts), 0)
	other := s.beginFilm("other", nil).add(1)
	f := s.beginFilm("match", nil).add(1)
	own := f.parts[0]
	for what, part := range map[string]object.Part{
		"a part twice":              own,
		"another name's part":       other.parts[0],
		"another version's part":    earlier.parts[0],
		"a version that is no part": {Version: s.stage("match", 5), Size: 5},
		"a part that is gone":       {Version: s.Position() + 100, Size: filmPartBytes},
	} {
		if f.commit(OpPublish, []object.Part{own, part}).Refused == 0 {
			t.Errorf("it may have %s", what)
		}
	}
	if f.commit(OpPublish, []object.Part{{Version: own.Version, Size: own.Size - 1}}).Refused == 0 {
		t.Error("it may give a part another size")
	}
	f.publish()
}

func TestTheLastFormatTakesNoLargeVersion(t *testing.T) {
	f := &film{site: newSiteOf(t, Format5), record: object.Record{Name: "app/match"}}
	f.answers(f.add(2).commit(OpPublish, f.parts), object.Malformed)
}

func TestARuleErasesALargeVersionsPartsAsARule(t *testing.T) {
	s := newSiteOf(t, Format6)
	s.configure(object.BucketChange{ExpireAfterMs: new(time.Hour.Milliseconds())})
	s.beginFilm("match", nil).add(3).publish()
	s.wait(2 * time.Hour)
	s.keeps(0)
	s.countsBytes(0)
	trashed := slices.DeleteFunc(s.changes, func(c Change) bool { return !c.ByRule || !c.Record.HasFile() })
	if len(trashed) != 3 {
		t.Errorf("%d parts go to the trash", len(trashed))
	}
}

func TestAnOriginsLargeVersionMakesWayAsOne(t *testing.T) {
	s := newSiteOf(t, Format6)
	s.configure(object.BucketChange{Origin: new("https://example.com"), QuotaBytes: new(int64(10 * filmPartBytes))})
	for i := range 4 {
		key := fmt.Sprint("match", i)
		s.beginFilm(key, &object.Origin{}).add(7).publish()
		s.serves(map[string]int64{key: 7 * filmPartBytes})
		s.countsBytes(7 * filmPartBytes)
		if u := s.Usage("app"); u.PulledRecords != 1 || u.Queries.Records != 0 {
			t.Errorf("the bucket's usage is %+v", u)
		}
	}
}

func TestPartsOfUnknownFateAreJoinedInLostAndFoundAsFarAsTheyAreUnbroken(t *testing.T) {
	const parts = 2*sweepSteps + 1
	s := newSiteOf(t, Format6)
	f := s.beginFilm("match", nil).add(parts)
	f.stageAt(object.PartPlace{Offset: filmPartBytes}) // a second try
	f.stageAt(object.PartPlace{Offset: (parts + 1) * filmPartBytes})
	s.order(Command{Op: OpLead})
	s.wait(25 * time.Hour)
	s.sweepAll()
	s.keeps(parts + 1)
	found := s.List(object.LostFound+"/app/match.part-00000-", "", parts)
	if len(found) != 2 || found[0].Size != parts*filmPartBytes || found[1].Size != filmPartBytes {
		t.Fatalf("lost+found has %d versions", len(found))
	}
	for _, rec := range found {
		s.answers(s.order(Command{Op: OpErase, Record: rec}), 0)
	}
	s.countsBytes(0)
	s.hasNoStagingRows()
}

func TestAnUploadThatAnElectionHasBrokenLeavesItsQuotaToTheNextTry(t *testing.T) {
	const parts = 7
	s := newSiteOf(t, Format6)
	s.configure(object.BucketChange{QuotaBytes: new(int64((parts + 1) * filmPartBytes))})
	s.beginFilm("match", nil).add(parts)
	s.order(Command{Op: OpLead})
	s.wait(25 * time.Hour)
	s.sweepAll()
	if own, lost := s.Usage("app").Bytes, s.Usage(object.LostFound).Bytes; own != 0 || lost != parts*filmPartBytes {
		t.Fatalf("the bucket uses %d bytes, and lost+found %d", own, lost)
	}
	s.beginFilm("match", nil).add(parts).publish()
	s.serves(map[string]int64{"match": parts * filmPartBytes})
	for _, rec := range s.List(object.LostFound+"/", "", anyCount) {
		s.answers(s.order(Command{Op: OpErase, Record: rec}), 0)
	}
	s.countsBytes(parts * filmPartBytes)
	if u := s.Usage(object.LostFound); u != (Usage{}) {
		t.Errorf("an empty lost+found uses %+v", u)
	}
}

func TestAFileInLostAndFoundCountsTowardItsBucketAgainOnceAReleaseUsesIt(t *testing.T) {
	const size = 5000
	s := newSiteOf(t, Format6)
	file := s.stage("in-doubt", size)
	s.order(Command{Op: OpLead})
	s.wait(25 * time.Hour)
	if own, lost := s.Usage("app").Bytes, s.Usage(object.LostFound).Bytes; own != 0 || lost != size {
		t.Fatalf("the bucket uses %d bytes, and lost+found %d", own, lost)
	}
	s.answers(s.deploy(file), 0)
	s.countsBytes(size)
	for _, rec := range s.List(object.LostFound+"/", "", anyCount) {
		s.answers(s.order(Command{Op: OpErase, Record: rec}), 0)
	}
	s.countsBytes(size)
}

func TestALargeVersionsPartsAreExcerptedOnlyByThePage(t *testing.T) {
	s := newSiteOf(t, Format6)
	f := s.beginFilm("match", nil).add(object.PartsPerPage + 1)
	f.publish()
	x := s.Excerpt(object.Topic{Name: "app/match"}, 0)
	if len(x.Staged) != 0 {
		t.Errorf("the name's excerpt has %d staged versions", len(x.Staged))
	}
	for page, want := range map[int]int{-1: 0, 1: object.PartsPerPage, 2: 1, 3: 0} {
		got := s.Excerpt(object.Topic{Name: "app/match", Version: x.Entries[0].Newest.Version, PartsPage: page}, 0)
		if len(got.Staged) != want || want > 0 && got.Staged[0].Version != f.parts[(page-1)*object.PartsPerPage].Version {
			t.Errorf("page %d has %d parts, or the wrong ones", page, len(got.Staged))
		}
	}
}

func TestAnOriginsLargeAnswerPushesOutNothingUnlessItIsCommitted(t *testing.T) {
	s := newSiteOf(t, Format6)
	s.configure(object.BucketChange{Origin: new("https://example.com"), QuotaBytes: new(int64(10 * filmPartBytes))})
	s.pull("page", filmPartBytes)
	s.beginFilm("match", &object.Origin{}).add(7).publish()
	endless := s.beginFilm("radio", &object.Origin{}).add(11)
	s.answers(endless.commit(OpPublish, endless.parts), object.NoRoom)
	s.abortStaging(endless.record.Slot.Staging)
	s.serves(map[string]int64{"page": filmPartBytes, "match": 7 * filmPartBytes})
	s.countsBytes(8 * filmPartBytes)
}

func TestAnOriginsLargeVersionIsTakenThoughOneEntryCannotMakeWayForIt(t *testing.T) {
	const pages = MaxEvictions + 10
	s := newSiteOf(t, Format6)
	s.configure(object.BucketChange{Origin: new("https://example.com"), QuotaBytes: new(int64(pages * leastPulledBytes))})
	for i := range pages {
		s.pull(fmt.Sprint("page", i), 1)
	}
	const parts = pages * leastPulledBytes / filmPartBytes
	s.beginFilm("match", &object.Origin{}).add(parts).publish()
	s.configure(object.BucketChange{}) // as its box does next
	if used := s.Usage("app").Bytes; used > pages*leastPulledBytes || used < parts*filmPartBytes {
		t.Errorf("the bucket uses %d bytes", used)
	}
}

func TestALargeVersionCannotTakeAPartOfAnotherUploadOfItsName(t *testing.T) {
	s := newSiteOf(t, Format7)
	other := s.beginFilm("match", nil).add(2)
	f := s.beginFilm("match", nil).add(2)
	f.answers(f.commit(OpPublish, []object.Part{f.parts[0], other.parts[1]}), object.NotFound)
	f.publish()
	other.publish()
}

func TestEachPartOfUnknownFateIsListedAloneAndNamesItsUpload(t *testing.T) {
	const parts = sweepSteps + 3
	s := newSiteOf(t, Format7)
	films := []*film{s.beginFilm("match", nil).add(parts), s.beginFilm("match", nil).add(2)}
	s.order(Command{Op: OpLead})
	s.wait(25 * time.Hour)
	s.sweepAll()
	found := s.List(object.LostFound+"/", "", anyCount)
	for _, f := range films {
		var listed []object.Part
		for _, rec := range found {
			place := object.PartPlace{Offset: int64(len(listed)) * filmPartBytes}
			isNext := strings.HasPrefix(rec.Name.Key(), "app/match.part-"+place.String()+"@")
			if isNext && strings.HasSuffix(rec.Name.Key(), ".of-"+string(f.record.Slot.Staging[:8])) {
				listed = append(listed, object.Part{Version: rec.Stored, Size: rec.Size})
			}
		}
		if !slices.Equal(listed, f.parts) {
			t.Errorf("lost+found lists %d of an upload's %d parts, or the wrong ones", len(listed), len(f.parts))
		}
	}
	same(t, "the bytes in the bucket's quota", s.Usage("app").Bytes, 0)
	for _, rec := range found {
		s.answers(s.order(Command{Op: OpErase, Record: rec}), 0)
	}
	s.countsBytes(0)
	s.hasNoStagingRows()
}
