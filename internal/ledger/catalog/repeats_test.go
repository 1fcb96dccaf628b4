package catalog

import (
	"errors"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/knownbug"
)

// undoMistake publishes over a key's version, and undoes that as the S3 port does.
func (s *site) undoMistake(key string, original object.Version) object.Version {
	mistake := s.write(key, 9)
	s.wait(time.Second)
	repeat := s.repeat(key, original).Position
	s.wait(time.Second)
	s.answers(s.release(key, mistake), 0)
	s.wait(time.Second)
	return repeat
}

func (s *site) hasNumbers(key string, want bool, numbers ...object.Version) {
	s.t.Helper()
	for _, number := range numbers {
		if _, isKept := s.At("app/"+object.Name(key), number); isKept != want {
			s.t.Errorf("version %d is kept: %v", number, isKept)
		}
	}
}

func TestARuleCountsARepeatAndItsOriginalAsOneVersion(t *testing.T) {
	s := newSiteOf(t, Format7)
	s.order(Command{Op: OpSet, Key: RetentionPrefix + "app", Value: []byte(`{"keep_versions": 3}`)})
	first := s.write("plan", 2)
	second := s.write("plan", 1)
	numbers := []object.Version{second, s.undoMistake("plan", second), s.undoMistake("plan", second)}
	s.hasNumbers("plan", true, first)

	s.write("plan", 3)
	s.write("plan", 4)
	s.wait(time.Second)
	s.hasNumbers("plan", false, first)
	s.hasNumbers("plan", true, numbers...)

	s.write("plan", 5)
	s.wait(time.Second)
	s.hasNumbers("plan", false, numbers...)
	s.keeps(3)
}

func TestARuleOfDaysKeepsEveryNumberOfAVersionThatAnUndoBroughtBack(t *testing.T) {
	s := newSiteOf(t, Format7)
	s.order(Command{Op: OpSet, Key: RetentionPrefix + "app", Value: []byte(`{"keep_days": 1}`)})
	original := s.write("plan", 1)
	repeat := s.undoMistake("plan", original)
	s.wait(48 * time.Hour)
	s.hasNumbers("plan", true, original, repeat)

	s.write("plan", 2)
	s.wait(48 * time.Hour)
	s.keeps(1)
}

func TestAnExpiryEndsEveryNumberOfARepeatedVersionTogether(t *testing.T) {
	s := newSiteOf(t, Format7)
	s.configure(object.BucketChange{ExpireAfterMs: new(time.Hour.Milliseconds())})
	original := s.write("plan", 1)
	mistake := s.write("plan", 9)
	s.wait(45 * time.Minute)
	repeat := s.repeat("plan", original).Position
	s.answers(s.release("plan", mistake), 0)
	s.wait(45 * time.Minute)
	s.hasNumbers("plan", true, original, repeat)
	s.wait(45 * time.Minute)
	s.keeps(0)
}

func TestTheMarkOfUnvettedBytesIsKeptOnlyFromFormat7(t *testing.T) {
	for format, want := range map[Format]bool{Format6: false, Format7: true} {
		s := newSiteOf(t, format)
		s.order(Command{Op: OpPublish, Record: object.Record{Name: "app/copy.wasm", Size: 1, Unvetted: true}})
		s.deploy(s.order(Command{Op: OpStage, Record: object.Record{Name: "app/link.wasm", Size: 1, Unvetted: true}}).Position)
		for _, name := range []object.Name{"app/copy.wasm", "app/link.wasm"} {
			if r, _ := copyOf(t, s.Catalog).Newest(name); r.Size != 1 || r.Unvetted != want {
				t.Errorf("in format %d, the record of %s is %+v", format, name, r)
			}
		}
	}
}

func TestARepeatTakesNoMoreOfAQuotaThanItsOriginal(t *testing.T) {
	const size = 5000
	s := newSiteOf(t, Format7)
	repeat := object.Record{Name: "app/plan", Size: size, Multipart: object.RepeatMark(s.write("plan", size))}
	s.answers(s.order(Command{Op: OpPublish, Record: repeat}), 0)
	var symptom error
	switch used := s.Usage("app").Bytes; used {
	case size:
	case 2 * size:
		symptom = errors.New("a version that an undo brought back counts twice")
	default:
		t.Fatalf("the bucket uses %d bytes", used)
	}
	knownbug.Expect(t, "undo-counts-twice-toward-a-quota", symptom)
}
