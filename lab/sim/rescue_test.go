package sim

import (
	"slices"
	"testing"
	"time"
)

// keepReading has some boxes read some versions every second, so that they keep demand copies.
func (s *sim) keepReading(length time.Duration, boxes []*box, versions ...*version) {
	for end := time.Now().Add(length); time.Now().Before(end); s.wait(time.Second) {
		for _, b := range boxes {
			for _, v := range versions {
				s.mustServe(b, v)
			}
		}
	}
}

func (s *sim) adoptions() (count int64) {
	for _, b := range s.boxes {
		count += b.run.repairer.Status().Adopted
	}
	return count
}

// orphan publishes a version, gives every box without a floor copy a demand copy, and then does something to the three holders.
func (s *sim) orphan(strike func(*box)) (v *version, rest []*box) {
	v = s.mustPublish(nameOf(0))
	holders := s.holders(v, never())
	rest = slices.DeleteFunc(slices.Clone(s.boxes), func(b *box) bool { return slices.Contains(holders, b) })
	s.keepReading(3*time.Second, rest, v)
	s.locked(func() {
		for _, b := range holders {
			strike(b)
		}
	})
	return v, rest
}

func TestAFloorThatIsWhollyLostIsMadeAgainFromADemandCopy(t *testing.T) {
	t.Parallel()
	play(t, 0, []int{3, 3, 3}, false, func(s *sim) {
		v, rest := s.orphan(func(b *box) {
			s.kill(b, time.Second)
			b.disk = emptyDisk()
		})
		s.keepReading(repairedIn, rest, v)
		if holders := s.holders(v, never()); !whole(holders) {
			t.Fatalf("it is on %v", namesOf(holders))
		}
		s.lull()
	})
}

// The holders come back in the end, and the two floors must then become one.
func TestAFloorThatStaysSilentIsMadeAgainFromADemandCopy(t *testing.T) {
	t.Parallel()
	play(t, 0, []int{3, 3, 3}, false, func(s *sim) {
		v, rest := s.orphan(func(b *box) { s.pause(b, time.Hour) })
		s.keepReading(time.Minute, rest, v)
		if s.adoptions() > 0 {
			t.Error("an outage of a minute had copies made")
		}
		s.keepReading(3*time.Minute, rest, v)
		if up := slices.DeleteFunc(s.holders(v, never()), func(b *box) bool { return b.paused }); !whole(up) {
			t.Errorf("it is on %v", namesOf(up))
		}
		s.lull()
	})
}

func TestTheSmallSideOfACutRescuesNothing(t *testing.T) {
	t.Parallel()
	play(t, 0, []int{2, 2, 2, 2, 2, 2}, false, func(s *sim) {
		site := s.boxes[10:]
		var elsewhere []*version
		for i := range 16 {
			if v := s.mustPublish(nameOf(i)); !v.intactOn(site[0].disk) && !v.intactOn(site[1].disk) {
				elsewhere = append(elsewhere, v)
			}
		}
		s.keepReading(2*time.Second, site, elsewhere...)
		s.locked(func() { s.cut("cuts of a site", site, true, true, time.Now().Add(time.Hour)) })
		s.keepReading(4*time.Minute, site, elsewhere...)
		for _, b := range site {
			if rescued := b.run.repairer.Status().Rescued; rescued > 0 || len(b.run.delivery.Begun()) == 0 {
				t.Errorf("%s rescued %d versions, and has %d demand copies", b.Box, rescued, len(b.run.delivery.Begun()))
			}
		}
		s.lull()
	})
}

// A box with no floor copy has no co-holders, whose silence would tell it that it is cut off.
func TestABoxWithNoCoHoldersRescuesNothingBehindACut(t *testing.T) {
	t.Parallel()
	play(t, 0, []int{2, 2, 2, 2, 2, 2}, false, func(s *sim) {
		v := s.mustPublish(nameOf(0))
		var site []*box
		for site = range slices.Chunk(s.boxes, 2) {
			if !v.intactOn(site[0].disk) && !v.intactOn(site[1].disk) {
				break
			}
		}
		s.keepReading(2*time.Second, site, v)
		s.locked(func() { s.cut("cuts of a site", site, true, true, time.Now().Add(time.Hour)) })
		s.keepReading(4*time.Minute, site, v)
		if v.intactOn(site[0].disk) || v.intactOn(site[1].disk) {
			t.Error("the cut-off site made a floor copy")
		}
		s.lull()
	})
}
