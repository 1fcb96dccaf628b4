package catalog

import (
	"encoding/binary"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
)

// upload proposes a file whose upload has a number, and gives its record.
func (s *site) upload(op Op, key string, number uint64, condition object.Condition) object.Record {
	r := object.Record{Name: "app/" + object.Name(key), Size: 1}
	binary.BigEndian.PutUint64(r.Upload[8:], number)
	r.Version = s.order(Command{Op: op, Record: r, Condition: condition}).Position
	return r
}

func (s *site) endingOf(r object.Record) Ending { return s.EndingOf(r.Upload, r.Version-1) }

func TestTheCatalogueListsEveryEndOfAnUploadButARules(t *testing.T) {
	s := newSiteOf(t, Format6)
	s.configure(object.BucketChange{ExpireAfterMs: new(time.Hour.Milliseconds())})
	expired := s.upload(OpPublish, "segment", 1, object.Condition{})
	s.wait(2 * time.Hour)
	s.keeps(0)
	s.store.View(func(v *tables.View) {
		v.Ascend(writeOffs, "", func(key string, _ []byte) bool {
			t.Errorf("a publish and its expiry left the row %q", key)
			return true
		})
	})

	ended := map[string]object.Record{
		"erased":    s.upload(OpPublish, "leak", 2, object.Condition{}),
		"refused":   s.upload(OpPublish, "rival", 3, object.Never()),
		"unclaimed": s.upload(OpStage, "file", 4, object.Condition{}),
		"reported":  {Upload: object.UploadID{15: 5}, Version: s.Position()},
	}
	s.answers(s.release("leak", ended["erased"].Version), 0)
	s.answers(s.order(Command{Op: OpWriteOff, Uploads: []object.UploadID{ended["reported"].Upload}}), 0)
	s.wait(48 * time.Hour)
	s.Catalog = copyOf(t, s.Catalog)
	for how, r := range ended {
		same(t, how, s.endingOf(r), WrittenOff)
	}
	same(t, "expired", s.endingOf(expired), EndedByNoPublisher)
}

func TestAnErasureThatTheCatalogueDoesNotListIsNeverTakenForARules(t *testing.T) {
	s := newSiteOf(t, Format5)
	early := s.upload(OpPublish, "early", 1, object.Condition{})
	s.release("early", early.Version)
	same(t, "in format 5", s.endingOf(early), EndedUnknown)
	s.answers(s.order(Command{Op: OpWriteOff}), object.Malformed)
	s.order(Command{Op: OpFormat, Format: Format6})
	same(t, "from format 5", s.endingOf(early), EndedUnknown)

	oldest := s.upload(OpPublish, "oldest", 2, object.Condition{})
	s.release("oldest", oldest.Version)
	summary := s.Summary()
	summary.WriteOffs.Erased += writeOffRingRows - 1 // as if the ring had gone round
	s.mirrorSummary(summary)
	latest := s.upload(OpPublish, "latest", 3, object.Condition{})
	s.release("latest", latest.Version)
	same(t, "the oldest", s.endingOf(oldest), EndedUnknown)
	same(t, "the latest", s.endingOf(latest), WrittenOff)
	same(t, "a later version", s.EndingOf(object.UploadID{15: 9}, oldest.Version), EndedByNoPublisher)
}
