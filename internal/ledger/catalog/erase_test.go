package catalog

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
)

func (s *site) repeat(key string, original object.Version) Result {
	r := object.Record{Name: "app/" + object.Name(key), Size: 1, Multipart: object.RepeatMark(original)}
	return s.order(Command{Op: OpPublish, Record: r})
}

func TestAFileThatAnUndoRepeatedIsErasedWholeByItsLatestNumberAlone(t *testing.T) {
	s := newSiteOf(t, Format6)
	older := s.write("menu", 2)
	original := s.write("menu", 1)
	first := s.repeat("menu", original).Position
	between := s.write("menu", 3)
	latest := s.repeat("menu", original).Position
	s.Catalog = copyOf(t, s.Catalog)
	for _, number := range []object.Version{original, first} {
		s.answers(s.release("menu", number), object.Conflict)
		same(t, "the number to erase", s.LatestNumber("app/menu", number), latest)
	}
	s.keeps(5)

	s.answers(s.release("menu", latest), 0)
	s.serves(map[string]int64{})
	s.keeps(3)
	for _, number := range []object.Version{older, between} {
		s.answers(s.release("menu", number), 0)
	}
	s.answers(s.repeat("menu", original), object.ConditionFailed)
}

func TestARepeatWhoseOriginalARuleErasedCanBeRepeatedAndErased(t *testing.T) {
	s := newSiteOf(t, Format6)
	s.configure(object.BucketChange{ExpireAfterMs: new(time.Hour.Milliseconds())})
	original := s.write("menu", 1)
	s.repeat("menu", original)
	for range 3 {
		s.wait(45 * time.Minute)
		s.answers(s.repeat("menu", original), 0)
	}
	if _, isKept := s.At("app/menu", original); isKept {
		t.Fatal("the original has not expired")
	}
	newest, _ := s.Newest("app/menu")
	s.answers(s.release("menu", newest.Version), 0)
	s.keeps(1)
}

func TestAPurgeEndsATakedownThatAnErasedUploadHadCovered(t *testing.T) {
	s := newSiteOf(t, Format6)
	s.configure(object.BucketChange{Origin: new("https://origin.example")})
	s.pull("fetched", 1)
	s.put("own", 1)
	for key, isTakedown := range map[string]bool{"fetched": true, "never-fetched": true, "own": false} {
		s.delete(key)
		s.answers(s.release(key, s.put(key, 1).Position), 0)
		s.fetchesAgain(key, false)
		s.purge(key)
		s.fetchesAgain(key, isTakedown)
	}
}
