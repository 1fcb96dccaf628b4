package ledger

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
)

func newHeldShelf(t *testing.T, rule Retention) shelf {
	s := newShelf(t, rule)
	s.do(catalog.FreezeErasures(1, 0))
	return s
}

func (s shelf) confirm() { s.do(catalog.Command{Op: catalog.OpSet, Key: catalog.FreezeKey}) }

func TestNoRuleOrExpiryReleasesAVersionDuringAHold(t *testing.T) {
	s := newHeldShelf(t, Retention{KeepVersions: 1})
	versions := s.publish("b/a", 3)
	s.wait(100 * 24 * time.Hour)
	s.keeps("b/a", versions...)
	s.expireAfter(time.Hour)
	s.wait(time.Minute)
	s.keeps("b/a", versions...)

	s.release("b/a", versions[0]) // as a publisher still may
	s.keeps("b/a", versions[1:]...)
	s.confirm()
	s.wait(0)
	s.keeps("b/a")
}

func TestNoDeadlineEndsAStagedFileOrADroppedNameDuringAHold(t *testing.T) {
	s := newHeldShelf(t, Retention{})
	s.deploy(s.stage("b/dropped"))
	s.deploy(s.stage("b/kept"))
	unclaimed := s.stage("b/unclaimed")
	expect := func(want bool) {
		t.Helper()
		s.wait(48 * time.Hour)
		dropped, _ := s.Newest("b/dropped")
		_, staged := s.Lookup(unclaimed)
		if staged != want || dropped.Deleted == want {
			t.Errorf("the staged file is kept: %t; the dropped name is deleted: %t", staged, dropped.Deleted)
		}
	}
	expect(true)
	s.confirm()
	expect(false)
}

func TestNothingFromAnOriginMakesWayForAQuotaDuringAHold(t *testing.T) {
	const sizeBytes = 10_000
	s := newHeldShelf(t, Retention{})
	configure := func(quotaBytes int64) {
		s.do(catalog.Command{Op: catalog.OpConfigure, Key: "b", Bucket: object.BucketChange{Origin: new("http://origin.example"), QuotaBytes: &quotaBytes}})
	}
	pull := func(name object.Name) object.Version {
		return s.do(catalog.Command{Op: catalog.OpPublish, Record: object.Record{Name: name, Size: sizeBytes, Origin: &object.Origin{}}})
	}
	configure(2 * sizeBytes)
	first := pull("b/first")
	second := pull("b/second")
	pull("b/refused")
	configure(sizeBytes)
	s.keeps("b/first", first)
	s.keeps("b/second", second)
	s.keeps("b/refused")

	s.confirm()
	third := pull("b/third")
	s.keeps("b/first")
	s.keeps("b/third", third)
}
