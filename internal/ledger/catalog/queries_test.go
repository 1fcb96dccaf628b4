package catalog

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
)

func queryOf(key string, i int) string { return string(object.Name(key).WithQuery(fmt.Sprint(i))) }

func TestAFloodOfQueriesPushesOutOnlyQueries(t *testing.T) {
	s := newSite(t, "https://old.example", 16*megabyte)
	for i := range 12 {
		s.answers(s.pull(fmt.Sprint("map", i), megabyte), 0)
	}
	for i := range 40 {
		s.answers(s.pull(queryOf("times", i), megabyte), 0)
	}
	s.answers(s.pull("new", megabyte), 0)
	s.fetchesAgain("map0", false)
	s.fetchesAgain(queryOf("times", 36), true)
	s.fetchesAgain(queryOf("times", 37), false)
}

func TestQueriesTakeNoMoreFromAFullBucketThanTheRoomForOne(t *testing.T) {
	s := newSite(t, "https://old.example", 16*megabyte)
	for i := range 16 {
		s.answers(s.pull(fmt.Sprint("map", i), megabyte), 0)
	}
	for i := range 100 {
		s.answers(s.pull(queryOf("app.js", i), megabyte/10), 0)
	}
	s.fetchesAgain(queryOf("app.js", 99), false)
	s.fetchesAgain(queryOf("app.js", 0), true)
	s.fetchesAgain("map1", false)
	s.answers(s.put("all", 16*megabyte), 0)
}

func TestAListingLeavesOutTheAnswersToQueries(t *testing.T) {
	s := newSite(t, "https://old.example", megabyte)
	for _, key := range []string{"a", queryOf("a", 1), "a b", queryOf("b", 1), queryOf("b", 2), "c"} {
		s.answers(s.pull(key, 1), 0)
	}
	var listed []object.Name
	for page := s.List("app/", "", 1); len(page) > 0; page = s.List("app/", string(page[0].Name), 1) {
		listed = append(listed, page[0].Name)
	}
	if fmt.Sprintf("%q", listed) != `["app/a" "app/a b" "app/c"]` {
		t.Errorf("it has %q", listed)
	}
}

func TestTheAnswersToQueriesOutlastTheirOriginThoughTheirRoomIsNeeded(t *testing.T) {
	s := newSite(t, "https://old.example", megabyte)
	s.order(Command{Op: OpFormat, Format: Format5})
	s.pull("a", leastPulledBytes)
	s.pull(queryOf("a", 1), leastPulledBytes)
	s.configure(object.BucketChange{Origin: new("")})
	if got := s.Usage("app").Bytes; got != 2*leastPulledBytes {
		t.Errorf("the bucket counts %d bytes", got)
	}
	s.answers(s.put("rest", megabyte-leastPulledBytes), object.NoRoom)
	s.answers(s.put("rest", megabyte-2*leastPulledBytes), 0)
	if got := s.Usage("app"); got.Bytes != megabyte || got.Queries.Records != 1 {
		t.Errorf("once it is full, the bucket counts %+v", got)
	}
}

func TestInFormat4TheAnswersToQueriesGoWithTheirOrigin(t *testing.T) {
	s := newSite(t, "https://old.example", megabyte)
	s.order(Command{Op: OpFormat, Format: Format4})
	s.pull(queryOf("a", 1), leastPulledBytes)
	s.configure(object.BucketChange{Origin: new("")})
	if got := s.Usage("app").Bytes; got != 0 {
		t.Errorf("the bucket counts %d bytes", got)
	}
}

func TestOnceTheOriginIsGoneAPurgeReleasesTheAnswersToQueries(t *testing.T) {
	s := newSite(t, "https://old.example", megabyte)
	s.order(Command{Op: OpFormat, Format: Format5})
	for _, key := range []string{queryOf("a", 1), queryOf("a", 1), "a", queryOf("a", 2), queryOf("ab", 1), queryOf("b", 1)} {
		s.pull(key, leastPulledBytes)
	}
	s.configure(object.BucketChange{Origin: new("")})
	s.answers(s.order(Command{Op: OpPurge, Key: "app", Value: []byte("a")}), 0)
	if got := s.Usage("app"); got.Bytes != 3*leastPulledBytes || got.Queries.Records != 2 {
		t.Errorf("the bucket counts %+v", got)
	}
}

func TestOnceTheOriginIsGoneAKeyThatHasOnlyAnswersToQueriesCanBeDeleted(t *testing.T) {
	s := newSite(t, "https://old.example", megabyte)
	s.order(Command{Op: OpFormat, Format: Format5})
	s.pull(queryOf("logo.png", 1), leastPulledBytes)
	s.delete("old.png")
	s.purge("old.png")
	s.pull(queryOf("old.png", 1), leastPulledBytes)
	s.configure(object.BucketChange{Origin: new("")})
	for name, want := range map[object.Name]object.Reason{"app/logo.png": 0, "app/old.png": 0, "app/logo": object.ConditionFailed} {
		s.answers(s.order(Command{Op: OpPublish, Record: object.Record{Name: name, Deleted: true}, Condition: object.Condition{Present: true}}), want)
	}
}

func TestADeletionIsNotForgottenWhileItHidesAnswersToQueries(t *testing.T) {
	s := newSite(t, "https://old.example", megabyte)
	s.order(Command{Op: OpFormat, Format: Format5})
	s.pull(queryOf("logo.png", 1), leastPulledBytes)
	s.configure(object.BucketChange{Origin: new("")})
	s.delete("logo.png")
	s.wait(49 * time.Hour)
	if newest, _ := s.Newest("app/logo.png"); !newest.Deleted {
		t.Error("the takedown has ended")
	}
}
