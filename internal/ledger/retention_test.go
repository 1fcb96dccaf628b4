package ledger

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// A shelf is a catalogue with no network, whose days pass in one tick. Its one bucket is "b".
type shelf struct {
	*catalog.Catalog
	t testing.TB
}

const forgetAfter = 24 * time.Hour

func newUnformattedShelf(t testing.TB) shelf {
	c, err := catalog.Open(filepath.Join(t.TempDir(), "catalog.db"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	s := shelf{Catalog: c, t: t}
	return s
}

func newShelf(t testing.TB, rule Retention) shelf {
	s := newUnformattedShelf(t)
	s.do(catalog.BeginFormat(catalog.Format4, 0))
	s.retain(rule)
	return s
}

func (s shelf) retain(rule Retention) {
	value, _ := json.Marshal(rule)
	s.do(catalog.Command{Op: catalog.OpSet, Key: RetentionKey("b"), Value: value})
}

func (s shelf) do(c catalog.Command) object.Version {
	c.ID = catalog.NewRequestID()
	c.Until = s.Summary().Tick
	s.Apply([]chain.Entry{{Position: s.Position() + 1, Command: wire.Encode(c)}}, func(catalog.Change) {})
	return s.Position()
}

func (s shelf) publish(name object.Name, times int) (versions []object.Version) {
	for range times {
		versions = append(versions, s.do(catalog.Command{Op: catalog.OpPublish, Record: object.Record{Name: name, Size: 1}}))
	}
	return versions
}

func (s shelf) delete(name object.Name) object.Version {
	return s.do(catalog.Command{Op: catalog.OpPublish, Record: object.Record{Name: name, Deleted: true}})
}

func (s shelf) release(name object.Name, v object.Version) {
	s.do(catalog.Command{Op: catalog.OpErase, Record: object.Record{Name: name, Version: v}})
}

func (s shelf) stage(name object.Name) object.Version {
	return s.do(catalog.Command{Op: catalog.OpStage, Record: object.Record{Name: name, Size: 1}})
}

func (s shelf) deploy(files ...object.Version) object.Version {
	return s.do(catalog.Command{Op: catalog.OpDeploy, Key: "b", Files: catalog.FilesOf(files)})
}

func (s shelf) expireAfter(d time.Duration) {
	s.do(catalog.Command{Op: catalog.OpConfigure, Key: "b", Bucket: object.BucketChange{ExpireAfterMs: new(d.Milliseconds())}})
}

func (s shelf) tick(d time.Duration) object.Version {
	return s.do(catalog.Command{Op: catalog.OpTick, Time: catalog.Time{ElapsedMs: d.Milliseconds()}})
}

// wait lets some time pass, and finishes the sweep as a leader would.
func (s shelf) wait(d time.Duration) {
	s.tick(max(d, time.Millisecond))
	for s.NeedsSweep() {
		s.sweep()
	}
}

func (s shelf) sweep() { s.do(catalog.Command{Op: catalog.OpSweep}) }

// keeps checks which of a name's versions have bytes, oldest first.
func (s shelf) keeps(name object.Name, want ...object.Version) {
	s.t.Helper()
	var got []object.Version
	for _, r := range slices.Backward(s.Versions(string(name), "", 0, 10_000)) {
		if !r.Deleted {
			got = append(got, r.Version)
		}
	}
	if !slices.Equal(got, want) {
		s.t.Errorf("%s has versions %v, want %v", name, got, want)
	}
}

func TestErasingABadVersionLeavesWhatTheRuleKeeps(t *testing.T) {
	for _, rule := range []Retention{{KeepVersions: 3}, {KeepVersions: 3, KeepDays: 2}} {
		s := newShelf(t, rule)
		v := s.publish("b/undone", 6)
		s.release("b/undone", v[5])
		// S3's way to undo a deletion is to erase it.
		w := s.publish("b/undeleted", 2)
		s.release("b/undeleted", s.delete("b/undeleted"))
		s.wait(365 * 24 * time.Hour)
		s.keeps("b/undone", v[2:5]...)
		s.keeps("b/undeleted", w...)

		s.delete("b/undone")
		s.wait(49 * time.Hour)
		s.keeps("b/undone")
	}
}

func TestARuleKeepsADeletedNamesVersionsForADayAndThenFreesThem(t *testing.T) {
	s := newShelf(t, Retention{KeepVersions: 2})
	v := s.publish("b/a", 3)
	s.delete("b/a")
	s.wait(24 * time.Hour)
	s.keeps("b/a", v[1:]...)

	s.wait(time.Minute)
	if left := s.Versions("b/", "", 0, 100); len(left) > 0 {
		t.Errorf("%+v is left", left)
	}
}

func TestAnExpiryCountsFromTheLastDeployOfAnUnchangedFile(t *testing.T) {
	s := newShelf(t, Retention{})
	logo := s.stage("b/logo")
	script := s.stage("b/script")
	first := s.deploy(logo, script, s.stage("b/index"))
	s.publish("b/by-hand", 1)
	s.wait(10 * time.Hour)
	s.deploy(logo, script, s.stage("b/index"))
	third := s.deploy(logo, s.stage("b/index"))
	s.wait(30 * time.Minute)
	s.expireAfter(time.Hour)

	s.wait(30 * time.Minute)
	s.keeps("b/logo", first)
	s.keeps("b/script", first)
	s.keeps("b/by-hand")
	if r, _ := s.Newest("b/index"); r.Version != third {
		t.Errorf("the page is %+v", r)
	}
	s.wait(time.Minute)
	s.keeps("b/")
}

func TestErasingABadVersionHastensNoExpiry(t *testing.T) {
	s := newShelf(t, Retention{})
	s.expireAfter(time.Hour)
	good := s.publish("b/a", 1)
	s.wait(50 * time.Minute)
	s.release("b/a", s.publish("b/a", 1)[0])
	s.wait(time.Hour)
	s.keeps("b/a", good...)
	s.wait(time.Minute)
	s.keeps("b/a")
}

func TestNoDeletionPutsAnExpiryOff(t *testing.T) {
	s := newShelf(t, Retention{})
	s.expireAfter(time.Hour)
	undone := s.publish("b/undone", 2)
	undeleted := s.publish("b/undeleted", 2)
	both := s.publish("b/both", 2)
	s.wait(30 * time.Minute)
	s.release("b/undone", undone[1])
	deletion := s.delete("b/undeleted")
	s.delete("b/both")
	s.wait(20 * time.Minute)
	s.release("b/undeleted", deletion)
	s.release("b/both", both[1])

	s.wait(10 * time.Minute)
	s.keeps("b/undone", undone[0])
	s.keeps("b/undeleted", undeleted...)
	s.keeps("b/both", both[0])
	s.wait(time.Minute)
	s.keeps("b/")
}

func TestAVersionExpiresWithTheNextPublishThoughADeletionCameBetween(t *testing.T) {
	s := newShelf(t, Retention{})
	s.expireAfter(time.Hour)
	first := map[object.Name]object.Version{}
	for _, name := range []object.Name{"b/early", "b/late", "b/twice", "b/undone"} {
		first[name] = s.publish(name, 1)[0]
	}
	s.delete("b/early")
	s.delete("b/twice")
	s.wait(50 * time.Minute)
	s.delete("b/late")
	s.delete("b/twice")
	s.delete("b/undone")
	second := map[object.Name]object.Version{}
	for name := range first {
		second[name] = s.publish(name, 1)[0]
	}
	s.release("b/undone", second["b/undone"])

	s.wait(time.Hour)
	for _, name := range []object.Name{"b/early", "b/late", "b/twice"} {
		s.keeps(name, first[name], second[name])
	}
	s.keeps("b/undone", first["b/undone"])
	s.wait(time.Minute)
	s.keeps("b/")
}

func TestDeletionsOfNamesThatNeverExistedStayWithinTheQuota(t *testing.T) {
	const roomForRecords = 10
	s := newShelf(t, Retention{})
	s.do(catalog.Command{Op: catalog.OpConfigure, Key: "b", Bucket: object.BucketChange{QuotaBytes: new(int64(roomForRecords * 256))}})
	published := s.publish("b/published", 1)
	for i := range 10 * roomForRecords {
		s.delete(object.Name(fmt.Sprint("b/", i)))
		s.delete("b/again")
		s.delete("b/published")
	}
	s.wait(2 * forgetAfter)
	s.keeps("b/", published...)
	if newest, _ := s.Newest("b/published"); !newest.Deleted {
		t.Error("a deleted version came back")
	}
	if kept := s.Summary().Records; kept > roomForRecords {
		t.Errorf("%d records are kept, in a quota that has room for %d", kept, roomForRecords)
	}
	s.release("b/published", published[0])
	s.remembers("b/published", false)
}

func TestSettingAnExpiryAgainDoesNotPutItOff(t *testing.T) {
	s := newShelf(t, Retention{})
	s.expireAfter(time.Hour)
	s.deploy(s.stage("b/index"))
	s.wait(50 * time.Minute)
	s.expireAfter(time.Hour)
	s.wait(11 * time.Minute)
	s.keeps("b/")
}

func (s shelf) setOrigin(url string) {
	s.do(catalog.Command{Op: catalog.OpConfigure, Key: "b", Bucket: object.BucketChange{Origin: &url}})
}

func (s shelf) remembers(name object.Name, want bool) {
	s.t.Helper()
	newest, known := s.Newest(name)
	if known != want || known && newest.Origin != nil {
		s.t.Errorf("%s is known: %v, want %v, and its newest record is %+v", name, known, want, newest)
	}
}

func TestARuleDoesNotGiveADeletedNameBackToTheOrigin(t *testing.T) {
	s := newShelf(t, Retention{KeepVersions: 1})
	s.setOrigin("http://origin.test")
	s.delete("b/the-origins")
	s.publish("b/the-publishers", 1)
	s.delete("b/the-publishers")
	s.wait(2 * forgetAfter)
	s.keeps("b/")
	s.remembers("b/the-origins", true)
	s.remembers("b/the-publishers", true)

	s.setOrigin("")
	s.wait(0)
	s.remembers("b/the-origins", false)
	s.remembers("b/the-publishers", false)
}

func TestAnExpiryDoesNotEndTheDeletionOfAnOriginsObjectUntilItIsPurged(t *testing.T) {
	s := newShelf(t, Retention{})
	s.setOrigin("http://origin.test")
	s.expireAfter(time.Hour)
	s.delete("b/the-origins")
	s.publish("b/segment", 1)
	s.wait(2 * time.Hour)
	s.wait(2 * time.Hour)
	s.remembers("b/the-origins", true)
	s.remembers("b/segment", false)

	s.do(catalog.Command{Op: catalog.OpPurge, Key: "b"})
	s.wait(2 * time.Hour)
	s.wait(2 * time.Hour)
	s.remembers("b/the-origins", false)
}
