package catalog

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
)

const megabyte = 1 << 20

// newSite makes the bucket "app" with some settings.
func newSite(t *testing.T, origin string, quotaBytes int64) *site {
	s := &site{Catalog: open(t), t: t}
	s.configure(object.BucketChange{Origin: &origin, QuotaBytes: &quotaBytes})
	return s
}

func (s *site) configure(change object.BucketChange) {
	s.order(Command{Op: OpConfigure, Key: "app", Bucket: change})
}

func (s *site) put(key string, size int64) Result {
	return s.order(Command{Op: OpPublish, Record: object.Record{Name: "app/" + object.Name(key), Size: size}})
}

func (s *site) pull(key string, size int64) Result {
	return s.order(Command{Op: OpPublish, Record: object.Record{Name: "app/" + object.Name(key), Size: size, Origin: &object.Origin{LifetimeMs: 1000}}})
}

func (s *site) delete(key string) Result {
	return s.order(Command{Op: OpPublish, Record: object.Record{Name: "app/" + object.Name(key), Deleted: true}})
}

func (s *site) purge(prefix string) Result {
	return s.order(Command{Op: OpPurge, Key: "app", Value: []byte(prefix)})
}

func (s *site) answers(r Result, want object.Reason) {
	s.t.Helper()
	if r.Refused != want {
		s.t.Fatalf("entry %d was refused for reason %d, want %d", r.Position, r.Refused, want)
	}
}

// fetchesAgain checks whether the next read of a deleted or unknown name would ask the origin.
func (s *site) fetchesAgain(key string, want bool) {
	s.t.Helper()
	r, known := s.Newest("app/" + object.Name(key))
	if got := !known || r.Deleted && r.Origin != nil; got != want {
		s.t.Fatalf("%s is fetched again: %v, want %v; its newest record is %+v", key, got, want, r)
	}
}

func TestAQuotaCountsEveryKeptVersion(t *testing.T) {
	s := newSite(t, "", 3*megabyte)
	first := s.put("a", megabyte)
	s.answers(s.put("a", megabyte), 0)
	s.stage("b", megabyte)
	s.answers(s.put("c", 0), object.NoRoom)
	s.answers(s.order(Command{Op: OpStage, Record: object.Record{Name: "app/c", Size: 1}}), object.NoRoom)
	s.answers(s.order(Command{Op: OpPublish, Record: object.Record{Name: "apple/c", Size: megabyte}}), 0)

	s.answers(s.delete("a"), 0)
	s.answers(s.put("c", 1), object.NoRoom)
	s.release("a", first.Position)
	s.answers(s.put("c", megabyte+1), object.NoRoom)
	s.answers(s.put("c", megabyte), 0)
	if got := copyOf(t, s.Catalog).Usage("app").Bytes; got != 3*megabyte {
		t.Errorf("a box that starts from a snapshot counts %d bytes", got)
	}
}

func TestVariantsAreCountedApartFromTheQuota(t *testing.T) {
	s := newSite(t, "", megabyte)
	variant := s.order(Command{Op: OpStage, Record: object.Record{Name: "app/a", Size: 1000, Upload: object.UploadID{}.AsEncoded()}})
	s.answers(s.put("b", megabyte), 0)
	if u := copyOf(t, s.Catalog).Usage("app"); u.Bytes != megabyte || u.VariantBytes != 1000 {
		t.Errorf("with a variant, the usage is %+v", u)
	}
	s.release("a", variant.Position)
	if u := s.Usage("app"); u.Bytes != megabyte || u.VariantBytes != 0 {
		t.Errorf("once it is erased, the usage is %+v", u)
	}
}

func TestOnlyWhatWasPulledMakesWayOldestFirst(t *testing.T) {
	s := newSite(t, "http://old", 4*megabyte)
	s.put("ours", megabyte)
	evicted := s.pull("b", megabyte)
	s.pull("a", megabyte)
	s.pull("c", megabyte)
	s.serves(map[string]int64{"ours": megabyte, "a": megabyte, "b": megabyte, "c": megabyte})
	s.Catalog = copyOf(t, s.Catalog)

	s.pull("d", megabyte)
	s.serves(map[string]int64{"ours": megabyte, "a": megabyte, "c": megabyte, "d": megabyte})
	s.fetchesAgain("b", true)
	if s.Forgotten("app") <= evicted.Position {
		t.Error("a 404 for the evicted name would not keep its client from going back")
	}

	s.answers(s.pull("huge", 3*megabyte+1), object.NoRoom)
	s.keeps(4)
	s.answers(s.put("ours too", 2*megabyte), 0)
	s.serves(map[string]int64{"ours": megabyte, "ours too": 2 * megabyte, "d": megabyte})

	s.configure(object.BucketChange{QuotaBytes: new(int64(1))})
	s.serves(map[string]int64{"ours": megabyte, "ours too": 2 * megabyte})
}

func TestNothingMakesWayOnceTheOriginIsGone(t *testing.T) {
	s := newSite(t, "http://old", megabyte)
	s.pull("a", megabyte)
	s.configure(object.BucketChange{Origin: new(""), QuotaBytes: new(int64(megabyte / 2))})
	s.answers(s.put("b", 1), object.NoRoom)
	s.serves(map[string]int64{"a": megabyte})
}

func TestAScanOfEmptyAndVanishingObjectsLeavesFewRecords(t *testing.T) {
	const room = 16
	s := newSite(t, "http://old", 0)
	for i := range 50 * room {
		r := object.Record{Name: object.Name(fmt.Sprint("app/", i/2)), Deleted: i%2 == 1, Origin: &object.Origin{}}
		s.answers(s.order(Command{Op: OpPublish, Record: r, DefaultQuota: room * leastPulledBytes}), 0)
	}
	s.keeps(room)
	if got := len(s.Versions("app/", "", 0, 100*room)); got != room {
		t.Errorf("%d versions are listed, want %d", got, room)
	}
}

func TestAnEvictionUncoversNoOlderVersion(t *testing.T) {
	s := newSite(t, "http://old", 2*megabyte)
	s.put("a", 1000)
	for range 10 {
		s.pull("a", megabyte)
		s.pull("b", megabyte)
		s.serves(map[string]int64{"b": megabyte})
		s.fetchesAgain("a", true)
	}
	if got := s.Versions("app/a", "", 0, 100); len(got) != 2 {
		t.Errorf("the name has %d records, want the publisher's and one deletion", len(got))
	}
}

func TestAPurgeBringsBackOnlyTheOriginsDeletedObjects(t *testing.T) {
	s := newSite(t, "http://old", 2*megabyte)
	s.pull("maps/pulled", 1)
	s.release("maps/released", s.pull("maps/released", 1).Position)
	s.pull("maps/replaced", 1)
	s.pull("menus/pulled", 1)
	s.put("maps/ours", 1)
	for _, key := range []string{"maps/pulled", "maps/pulled", "maps/unread", "maps/replaced", "menus/pulled", "maps/ours"} {
		s.delete(key)
	}
	s.put("maps/replaced", 7)
	s.pull("large", 2*megabyte-2*leastBytes) // which evicts all else that was pulled
	s.fetchesAgain("maps/pulled", false)

	s.Catalog = copyOf(t, s.Catalog)
	s.answers(s.purge("maps/"), 0)
	for _, key := range []string{"maps/pulled", "maps/released", "maps/unread"} {
		s.fetchesAgain(key, true)
	}
	for _, key := range []string{"maps/ours", "maps/replaced", "menus/pulled"} {
		s.fetchesAgain(key, false)
	}
}

func TestALargeObjectWaitsWhileManySmallOnesMakeWay(t *testing.T) {
	const small = MaxEvictions + 100
	s := newSite(t, "http://old", small*leastPulledBytes)
	for i := range small {
		s.pull(fmt.Sprint(i), 0)
	}
	s.answers(s.put("large", small*leastPulledBytes), object.NotNow)
	s.keeps(100)
	s.answers(s.put("large", small*leastPulledBytes), 0)
	s.keeps(1)
}

func TestAFetchHasVariantsOnlyIfTheyFitAndCannotShareAVersionWithADeletion(t *testing.T) {
	const quota = 4 * megabyte
	s := newSite(t, "http://old", quota)
	s.put("ours", megabyte)
	s.pull("refreshed", 1)
	s.pull("refreshed", 1)
	s.delete("once-withheld")
	s.answers(s.purge("once-"), 0)
	s.pull("once-withheld", 1)
	for _, c := range []struct {
		name  object.Name
		bytes int64
		want  bool
	}{
		{name: "app/new", bytes: megabyte, want: true},
		{name: "app/new", bytes: megabyte + 1},
		{name: "app/refreshed", bytes: 1, want: true},
		{name: "app/once-withheld", bytes: 1},
	} {
		if got := s.MayPullVariants(c.name, quota, c.bytes, megabyte, megabyte); got != c.want {
			t.Errorf("%s, of %d bytes, may have variants: %t", c.name, c.bytes, got)
		}
	}
}

func TestAFileThatEvictsItsOwnNameAndIsNeverDeployedTakesNothingDown(t *testing.T) {
	for how, end := range map[string]func(*site, object.Version){
		"left for a day": func(s *site, _ object.Version) { s.wait(25 * time.Hour) },
		"released":       func(s *site, staged object.Version) { s.release("a", staged) },
	} {
		s := newSite(t, "https://old.example", 2*megabyte)
		s.order(Command{Op: OpFormat, Format: Format5})
		s.delete("a")
		s.purge("")
		s.answers(s.pull("a", megabyte), 0)
		staged := s.stage("a", megabyte*3/2)
		end(s, staged)
		s.fetchesAgain("a", true)
		if _, isKept := s.Lookup(staged); isKept {
			t.Errorf("a staged file that is %s stays", how)
		}
	}
}

func TestOnlyCallsAnswersPassAQuotaAndOnlyByALittle(t *testing.T) {
	for format, want := range map[Format]object.Reason{Format5: object.NoRoom, Format6: 0} {
		s := newSiteOf(t, format)
		s.configure(object.BucketChange{QuotaBytes: new(int64(megabyte))})
		s.answers(s.put("full", megabyte), 0)
		stage := func(key string, size int64) Result {
			return s.order(Command{Op: OpStage, Record: object.Record{Name: "app/" + object.Name(key), Size: size}})
		}
		s.answers(stage("file", 1), object.NoRoom)
		s.answers(stage(object.AnswersKey, object.AnswersPastQuota), want)
		s.answers(stage(object.AnswersKey, 1), object.NoRoom)
	}
}
