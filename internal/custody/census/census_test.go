package census_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/custody/census"
	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// A shelf is a ledger of records that are all of one age. Each look-up takes delay, which stands for a slow disk.
type shelf struct {
	members    *roster.Roster
	records    []object.Record
	age, delay time.Duration
}

func (s *shelf) Roster() *roster.Roster                      { return s.members }
func (s *shelf) Await(context.Context, object.Version) error { return nil }
func (s *shelf) Age(object.Record) time.Duration             { return s.age }

func (s *shelf) Lookup(v object.Version) (object.Record, bool) {
	for _, rec := range s.records {
		if rec.Version == v {
			time.Sleep(s.delay)
			return rec, true
		}
	}
	return object.Record{}, false
}

// start saves some versions on three boxes, and gives the census of one.
func start(t *testing.T, count int, s *shelf) (n *custodytest.Network, c *census.Census, versions []object.Version) {
	n = custodytest.Start(t, 1, 3, 1, 1<<30)
	s.records = n.Publish(count, 1000)
	var members []roster.Member
	for _, name := range n.Names() {
		members = append(members, n.Box(name).Net.Self())
		c = census.New(census.Config{Net: n.Box(name).Net, Ledger: s, Floor: n.Box(name).Floor})
	}
	s.members = roster.New(members)
	for _, rec := range s.records {
		versions = append(versions, rec.Version)
	}
	return n, c, versions
}

func TestACopyThatHasDecayedUnseenIsNotCountedForARelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := new(shelf)
		n, c, versions := start(t, 2, s)
		n.Box("s0-0").Disk.Rot(custodytest.Path(s.records[0]), 7)
		if short := c.BelowFloor(t.Context(), versions); len(short) != 1 || !short[versions[0]] {
			t.Errorf("below their floor are %v, want only %d", short, versions[0])
		}
	})
}

func TestAHolderThatRunsOutOfTimeIsAskedAgainAboutOldCopiesAndTakesNoneOnTrust(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &shelf{age: 48 * time.Hour, delay: 2 * time.Second}
		n, c, versions := start(t, 4, s)
		for _, name := range n.Names() { // so that no repair mends it meanwhile
			n.Box(name).Disk.Rot(custodytest.Path(s.records[3]), 7)
		}
		if short := c.BelowFloor(t.Context(), versions); len(short) != 1 || !short[versions[3]] {
			t.Errorf("below their floor are %v, want only %d", short, versions[3])
		}
	})
}

func TestAHolderThatRunsOutOfTimeVouchesForWhatItWasJustSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, c, versions := start(t, 4, &shelf{age: time.Minute, delay: 2 * time.Second})
		if short := c.BelowFloor(t.Context(), versions); len(short) != 0 {
			t.Errorf("%v are below their floor", short)
		}
	})
}
