package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// A seed means one run only until the code next changes, so each that found a bug is kept here
// as the script that it boiled down to. journal/simulation.md has the seeds. The checkers run as ever.

// mustPublish returns the new version.
func (s *sim) mustPublish(name object.Name) (v *version) {
	if !s.publish(s.boxes[0].run, api.Upload{Name: name}, fmt.Append(nil, time.Now())) {
		s.t.Fatalf("%s could not be published", name)
	}
	s.wait(time.Second)
	s.locked(func() { v = s.history.order[len(s.history.order)-1] })
	return v
}

// moveCopy has one box hand its floor copy on to another, unless it has none or the other has one.
func (s *sim) moveCopy(v *version, from, to *box) {
	if v.intactOn(from.disk) && !v.intactOn(to.disk) {
		if err := from.run.repairer.HandOn(s.t.Context(), v.Record, to.Box); err != nil {
			s.t.Fatal(err)
		}
	}
}

func (s *sim) mustServe(b *box, v *version) {
	if got := s.read(&reader{habit: remembersNothing}, b.run, api.Query{Name: v.Name}); got.version() != v.Version {
		s.t.Errorf("%s gave version %d of %s, not %d: %v", b.Box, got.version(), v.Name, v.Version, got.refusal)
	}
}

func TestACopyThatMovedInsideACutOffSiteIsFound(t *testing.T) {
	t.Parallel()
	play(t, 0, []int{3, 3, 3}, false, func(s *sim) {
		site := s.boxes[3:6]
		var moved []*version // several, so that some have their other holders in other sites
		for i := range 8 {
			v := s.mustPublish(nameOf(i))
			if at := slices.IndexFunc(site, func(b *box) bool { return v.intactOn(b.disk) }); at >= 0 {
				s.moveCopy(v, site[at], site[(at+1)%len(site)])
				moved = append(moved, v)
			}
		}
		if len(moved) == 0 {
			s.t.Fatal("no version has a copy in the site")
		}
		s.locked(func() { s.cut("cuts of a site", site, true, true, time.Now().Add(time.Hour)) })
		for _, v := range moved {
			for _, b := range site {
				s.mustServe(b, v)
			}
		}
		s.lull()
	})
}

func TestABoxGetsPastManyUnreachableVersionsToItsOwnCopyInTime(t *testing.T) {
	t.Parallel()
	play(t, 0, []int{2, 2, 2}, false, func(s *sim) {
		b := s.boxes[2]
		old := s.mustPublish(nameOf(0))
		s.moveCopy(old, s.holders(old, never())[0], b)
		for range 14 {
			v := s.mustPublish(old.Name)
			for _, other := range s.boxes {
				if other != b {
					s.moveCopy(v, b, other)
				}
			}
		}
		s.wait(2 * idleAfter) // for any copy that was fetched ahead to dissolve
		// It still hears the others, so none of them seems silent.
		s.locked(func() { s.cut("one-way cuts", []*box{b}, true, false, time.Now().Add(time.Hour)) })
		s.work.Go(func() {
			for range 100 {
				for _, other := range s.boxes {
					other.run.net.Send(b.Box, peer.Message{Kind: peer.KindPing})
				}
				time.Sleep(200 * time.Millisecond)
			}
		})
		s.mustServe(b, old)
		s.lull()
	})
}

func TestFloorsThatWereRepairedApartFindEachOther(t *testing.T) {
	t.Parallel()
	play(t, 0, []int{3, 3, 3}, false, func(s *sim) {
		for i := range 12 {
			v := s.mustPublish(nameOf(i))
			first := s.holders(v, never())
			for _, from := range first {
				at := slices.IndexFunc(s.boxes, func(b *box) bool {
					return b.Site == from.Site && !slices.Contains(first, b) && !v.intactOn(b.disk)
				})
				if at >= 0 {
					s.moveCopy(v, from, s.boxes[at])
				}
			}
		}
		// All restart, and at first they have neither a leader nor each other's announcements.
		s.world.SetFilter(func(_, _ roster.Box, m peer.Message) bool {
			return m.Kind != peer.KindRaft && m.Kind != peer.KindUnnamedCopies && m.Kind != peer.KindAskUnnamed
		})
		s.locked(func() {
			for _, b := range s.boxes {
				s.kill(b, 0)
			}
		})
		s.wait(10 * time.Second)
		s.world.SetFilter(nil)
		s.lull()
	})
}

func TestTheFounderOnItsFirstDiskDoesNotStartASecondHistory(t *testing.T) {
	t.Parallel()
	play(t, 0, []int{2, 2, 1}, false, func(s *sim) {
		s.mustPublish(nameOf(0))
		founder := s.boxes[0]
		s.locked(func() {
			s.kill(founder, time.Second)
			s.cut("cuts of some boxes", []*box{founder}, true, true, time.Now().Add(time.Hour))
		})
		s.bury(founder)
		// This backup is from its first moment, when it was the only voter.
		if err := s.files.replace(founder.ledgerDir, founder.ledgerDir+".old"); err != nil {
			s.t.Fatal(err)
		}
		s.wait(20 * time.Second)
		if status := founder.run.ledger.Status(); status.Fresh {
			s.t.Fatalf("the founder leads a ledger of its own: %+v", status)
		}
		s.lull()
	})
}

// A cut-off side makes a copy that no leader can record, and then loses the only holder that the ledger names there.
func TestACopyThatWasRepairedBehindACutIsFoundWhenItsNamedHolderDies(t *testing.T) {
	t.Parallel()
	play(t, 0, []int{2, 2, 2, 2, 2, 2, 2}, false, func(s *sim) {
		side := s.boxes[8:]
		v := s.mustPublish(nameOf(0))
		s.moveCopy(v, s.holders(v, never())[0], side[0])
		named := slices.DeleteFunc(slices.Clone(side), func(b *box) bool { return !v.intactOn(b.disk) })
		if len(named) != 1 {
			t.Fatalf("the side has copies on %v", namesOf(named))
		}
		s.locked(func() { s.cut("cuts of some boxes", side, true, true, time.Now().Add(time.Hour)) })
		s.wait(3 * time.Minute)
		if side[0].run.ledger.HasLeader() {
			t.Fatal("the small side has the leader")
		}
		s.locked(func() { s.kill(named[0], time.Hour) })
		for _, b := range side {
			if b != named[0] {
				s.mustServe(b, v)
			}
		}
		s.lull()
	})
}
