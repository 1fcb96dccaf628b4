package ledger

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
)

func (s shelf) publishNames(prefix string, count int) {
	for i := range count {
		s.publish(object.Name(fmt.Sprint(prefix, i)), 1)
	}
}

// live counts the names under a prefix that can be read.
func (s shelf) live(prefix string) (count int) {
	for _, r := range s.List(prefix, "", 100_000) {
		if !r.Deleted {
			count++
		}
	}
	return count
}

func TestTheTickThatExpiresANameIsItsDeletionAndLeavesNoRecord(t *testing.T) {
	s := newShelf(t, Retention{})
	s.expireAfter(time.Minute)
	version := s.publish("b/a", 1)[0]
	s.tick(time.Minute + catalog.MaxStep - time.Millisecond)
	s.keeps("b/a", version)

	tick := s.tick(time.Millisecond)
	s.remembers("b/a", false)
	if s.Summary().Records != 0 || s.Forgotten("b") != tick || s.NeedsSweep() {
		t.Errorf("the horizon is %d, and the tick was %d", s.Forgotten("b"), tick)
	}
}

func TestA404sVersionIsBelowAPublishThatCameJustAfterTheNameWasLookedUp(t *testing.T) {
	s := newShelf(t, Retention{})
	s.expireAfter(time.Minute)
	expired := s.publish("b/next", 1)[0]
	s.wait(2 * time.Minute)
	s.publish("b/old", 1)
	s.wait(time.Minute)
	s.remembers("b/next", false)

	next := s.publish("b/next", 1)[0]
	s.wait(time.Minute)
	if got := (&View{catalog: s.Catalog}).Forgotten("b/next"); got <= expired || got >= next {
		t.Errorf("the 404 has version %d, which is not between %d and %d", got, expired, next)
	}
}

func TestAnExpiryWithNothingDueNeedsNoEntryHoweverManyNamesItCovers(t *testing.T) {
	s := newShelf(t, Retention{})
	s.publishNames("b/", 3000)
	s.expireAfter(30 * 24 * time.Hour)
	s.retain(Retention{KeepDays: 7})
	for range 3 {
		s.tick(time.Hour)
		if s.NeedsSweep() {
			t.Fatal("one tick could not tell that nothing is due")
		}
	}
}

func TestOneBucketsBacklogHoldsUpNoOthersExpiry(t *testing.T) {
	const backlog = 5000
	s := newShelf(t, Retention{})
	versions := s.publish("b/a", backlog)
	s.do(catalog.Command{Op: catalog.OpConfigure, Key: "live", Bucket: object.BucketChange{ExpireAfterMs: new(int64(60_000))}})
	s.publish("live/a", 1)
	s.retain(Retention{KeepVersions: 1})
	s.tick(time.Minute)
	s.tick(time.Minute)
	s.sweep()
	if left := s.Summary().Records; s.live("live/") > 0 || left < backlog-3*512 || left == backlog {
		t.Errorf("after three entries, %d live names and %d records are left", s.live("live/"), left)
	}
	s.wait(0)
	s.keeps("b/a", versions[backlog-1])
}

func TestNoEntryOfASweepLeavesAPartOfARelease(t *testing.T) {
	const files = 1500
	for _, isSetFirst := range []bool{true, false} {
		s := newShelf(t, Retention{})
		if isSetFirst {
			s.expireAfter(time.Hour)
		}
		var staged []object.Version
		for i := range files {
			staged = append(staged, s.stage(object.Name(fmt.Sprint("b/site/", i))))
		}
		s.deploy(staged[:files/2]...)
		s.wait(30 * time.Minute)
		s.publishNames("b/other/", 700)
		s.deploy(staged...)
		s.expireAfter(time.Hour)
		s.wait(time.Hour)
		if s.live("b/site/") != files {
			t.Fatal("some of the release went early")
		}
		for s.tick(time.Minute); s.NeedsSweep(); s.sweep() {
			if left := s.live("b/site/"); left != 0 && left != files {
				t.Fatalf("%d of %d files are left at position %d", left, files, s.Position())
			}
		}
		s.keeps("b/")
	}
}

func TestADeletedNameWithMoreVersionsThanOneEntryReleasesLosesThemAll(t *testing.T) {
	s := newShelf(t, Retention{KeepVersions: 2000})
	versions := s.publish("b/a", 1500)
	s.delete("b/a")
	s.wait(time.Hour)
	s.keeps("b/a", versions...)
	s.wait(forgetAfter)
	s.remembers("b/a", false)
}

func TestRecordsFromBeforeFormat4ExpireByTheirOwnAge(t *testing.T) {
	s := newUnformattedShelf(t)
	s.expireAfter(time.Hour)
	s.publishNames("b/old/", 1200)
	s.delete("b/deleted")
	s.deploy(s.stage("b/old/index"))
	s.wait(40 * time.Minute)
	s.publishNames("b/new/", 1200)
	s.do(catalog.BeginFormat(catalog.Format4, 0))
	s.sweep()
	s.publish("b/old/7", 1)

	s.wait(30 * time.Minute)
	s.remembers("b/deleted", false)
	if s.live("b/old/") != 1 || s.live("b/new/") != 1200 {
		t.Errorf("%d old names and %d new ones are left", s.live("b/old/"), s.live("b/new/"))
	}
	s.wait(31 * time.Minute)
	s.keeps("b/")
}
