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

// formerMirror is a bucket whose origin gave some keys, in order, and was then taken away.
func formerMirror(t *testing.T, keys ...string) *site {
	s := newSite(t, "https://old.example", 64*megabyte)
	s.order(Command{Op: OpFormat, Format: Format5})
	for _, key := range keys {
		s.answers(s.pull(key, leastPulledBytes), 0)
	}
	s.configure(object.BucketChange{Origin: new("")})
	return s
}

func (s *site) keepsAnswers(want int64) {
	s.t.Helper()
	s.wait(time.Second)
	for s.NeedsSweep() {
		s.order(Command{Op: OpSweep})
	}
	got := s.Usage("app").Queries.Records
	if got != want {
		s.t.Errorf("the bucket keeps %d answers to queries, and not %d", got, want)
	}
}

func TestOnlyTheAnswersThatUpdateTheirKeysOutlastTheOrigin(t *testing.T) {
	keys := []string{queryOf("a", 1), "a", queryOf("a", 2), queryOf("ab", 1)}
	for i := range 2 * sweepSteps {
		keys = append(keys, queryOf("b", i), queryOf("c", 1))
	}
	s := formerMirror(t, append(keys, "d", queryOf("d", 1))...)
	s.keepsAnswers(2)
	s.fetchesAgain(queryOf("a", 2), false)
	s.fetchesAgain(queryOf("d", 1), false)
}

func TestAnAnswerThatOutlastsItsOriginGoesWithItsKeysFile(t *testing.T) {
	s := formerMirror(t, "a", queryOf("a", 1), "ab", queryOf("ab", 1), "c", queryOf("c", 1))
	s.keepsAnswers(3)
	s.put("a", 1)
	s.keepsAnswers(2)
	s.delete("ab")
	s.keepsAnswers(1)
	last, _ := s.Newest("app/c")
	s.answers(s.order(Command{Op: OpErase, Record: last}), 0)
	s.keepsAnswers(0)
}

func TestAnOriginThatIsGivenBackAtOnceKeepsItsAnswers(t *testing.T) {
	s := formerMirror(t, queryOf("a", 1))
	s.configure(object.BucketChange{Origin: new("https://old.example")})
	s.keepsAnswers(1)
}

func TestADeletionIsNotForgottenWhileItMayHideWhatAnOriginLeft(t *testing.T) {
	s := formerMirror(t, "docs//logo.png", queryOf("docs/logo.png", 1))
	s.delete("docs/logo.png")
	s.keepsAnswers(0)
	s.wait(49 * time.Hour)
	newest, _ := s.Newest("app/docs/logo.png")
	if !newest.Deleted {
		t.Error("the takedown has ended")
	}
}

func TestAQuerysExpiryDoesNotOutlastItsOrigin(t *testing.T) {
	s := newSite(t, "https://old.example", megabyte)
	s.order(Command{Op: OpFormat, Format: Format5})
	s.configure(object.BucketChange{ExpireAfterMs: new(time.Hour.Milliseconds())})
	s.pull(queryOf("app.js", 1), leastPulledBytes)
	s.wait(40 * time.Minute)
	s.pull("app.js", leastPulledBytes)
	s.wait(40 * time.Minute)
	expiry, _ := s.Newest(object.Name("app/" + queryOf("app.js", 1)))
	own, _ := s.Newest("app/app.js")
	if !expiry.Deleted || expiry.Updates(&own) {
		t.Errorf("%+v would hide %+v", expiry, own)
	}
}

func TestTheAnswersThatFormat4HadYetToReleaseGoWhenFormat5Begins(t *testing.T) {
	s := newSite(t, "https://old.example", 64*megabyte)
	s.order(Command{Op: OpFormat, Format: Format4})
	s.pull("a", leastPulledBytes)
	for i := range MaxEvictions + 2 {
		s.pull(queryOf("a", i), leastPulledBytes)
	}
	s.configure(object.BucketChange{Origin: new("")})
	s.keepsAnswers(2)
	s.order(Command{Op: OpFormat, Format: Format5})
	s.keepsAnswers(0)
}
