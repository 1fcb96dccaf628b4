package catalog

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
)

func newWritableSite(t *testing.T) *site {
	s := &site{Catalog: open(t), t: t}
	s.order(Command{Op: OpFormat, Format: Format4})
	s.configure(object.BucketChange{Writable: &[]string{"s/"}})
	return s
}

func (s *site) transact(t object.Transaction) Result {
	return s.order(Command{Op: OpTransact, Key: "app", Transaction: &t})
}

func (s *site) read(key string, aspect object.Aspect) []object.Read {
	subject := object.Subject{Key: key, Aspect: aspect}
	found, _ := subject.Look(s.Catalog, "app", object.MaxListedInTransaction)
	return []object.Read{{Subject: subject, State: found.State}}
}

func TestATransactionTakesEffectWholeAndOnlyIfWhatItReadIsUnchanged(t *testing.T) {
	for _, c := range []struct {
		key, published string
		aspect         object.Aspect
		want           object.Reason
	}{
		{key: "s/d/old", published: "s/d/old", want: object.Conflict},
		{key: "s/d/absent", published: "s/d/absent", want: object.Conflict},
		{key: "s/d/old", published: "s/d/other"},
		{key: "s/d/", aspect: object.FolderEntries, published: "s/d/other", want: object.Conflict},
		{key: "s/d/", aspect: object.FolderEntries, published: "s/d/e/deep", want: object.Conflict},
		{key: "s/d/", aspect: object.FolderEntries, published: "s/d/old"},
		{key: "s/", aspect: object.FolderEntries, published: "s/d/other"},
		{key: "s/e/", aspect: object.FolderExists, published: "s/e/first", want: object.Conflict},
		{key: "s/d/", aspect: object.FolderExists, published: "s/d/another"},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			s := newWritableSite(t)
			s.put("s/d/old", 1)
			s.put("s/gone", 1)
			reads := s.read(c.key, c.aspect)
			s.put(c.published, 1)
			files := []object.Version{s.stage("s/a", 2), s.stage("s/b", 3)}
			s.answers(s.transact(object.Transaction{Reads: reads, Files: files, Removed: []string{"s/gone", "s/never"}}), c.want)
			want := map[string]int64{"s/d/old": 1, c.published: 1, "s/a": 2, "s/b": 3}
			if c.want != 0 {
				want = map[string]int64{"s/d/old": 1, c.published: 1, "s/gone": 1}
				s.keeps(3)
			}
			s.serves(want)
		})
	}
}

func TestATransactionChangesNothingOutsideAWritablePrefix(t *testing.T) {
	s := newWritableSite(t)
	s.put("index.html", 1)
	s.answers(s.transact(object.Transaction{Files: []object.Version{s.stage("s/a", 2), s.stage("index.html", 2)}}), object.Conflict)
	s.answers(s.transact(object.Transaction{Removed: []string{"index.html"}}), object.Conflict)
	s.serves(map[string]int64{"index.html": 1})
}

func TestAReceiptRefusesARepeatForAnHourAndThenGoesWithItsAnswers(t *testing.T) {
	s := newWritableSite(t)
	call := func(size int64) Result {
		return s.transact(object.Transaction{Files: []object.Version{s.stage("s/a", size)}, Receipts: []object.ReceiptID{{7}}, Answers: s.stage(".answers", 9)})
	}
	s.answers(call(1), 0)
	s.wait(time.Hour)
	s.answers(call(2), object.Conflict)
	s.serves(map[string]int64{"s/a": 1})
	s.keeps(2)
	s.wait(time.Minute)
	s.keeps(1)
	s.answers(call(3), 0)
}

func TestAReleaseNeitherReplacesNorDropsAWritableName(t *testing.T) {
	s := &site{Catalog: open(t), t: t}
	s.order(Command{Op: OpFormat, Format: Format4})
	s.answers(s.deploy(s.stage("index.html", 1), s.stage("s/stock", 10), s.stage("s/untouched", 10)), 0)
	s.configure(object.BucketChange{Writable: &[]string{"s/"}})
	s.answers(s.transact(object.Transaction{Files: []object.Version{s.stage("s/stock", 9)}}), 0)
	s.answers(s.deploy(s.stage("index.html", 2), s.stage("s/stock", 10)), object.Conflict)
	s.serves(map[string]int64{"index.html": 1, "s/stock": 9, "s/untouched": 10})
	s.answers(s.deploy(s.stage("index.html", 3)), 0)
	s.answers(s.rollback("back"), object.Conflict)
	s.wait(25 * time.Hour)
	s.serves(map[string]int64{"index.html": 3, "s/stock": 9, "s/untouched": 10})
}
