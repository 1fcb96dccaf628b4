package mesh

import (
	"testing"
	"time"
)

func starve(t *testing.T, boxes []*host) {
	for _, h := range boxes {
		h.makeLate(t)
	}
	time.Sleep(3 * time.Second)
}

func TestBoxesThatAreShortOfCPUStandAsideThoughMostOfTheSiteIs(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		v := newVenue(w, 8)
		starve(t, v.mates[:6])
		v.expectSlow("with six of eight starved", v.mates[:6]...)
	})
}

func TestASiteThatIsAllShortOfCPUKeepsItsRoles(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		v := newVenue(w, 4)
		starve(t, v.mates)
		time.Sleep(10 * time.Second)
		v.expectSlow("with all starved")
	})
}

func TestASitesOneWellBoxGoesRoundTheOthersAndIsGivenNoneOfTheirRoles(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		v := newVenue(w, 8)
		well := v.mates[0]
		starve(t, v.mates[1:])
		time.Sleep(10 * time.Second)
		for _, h := range v.mates {
			for _, other := range v.mates[1:] {
				if link := h.Link(other.member.Box); link.Aside || link.Slow != (h == well) {
					t.Errorf("%s says of %s: %+v", h.member.Box, other.member.Box, link)
				}
			}
		}
	})
}

func TestABoxThatRunsOnlyInSnatchesTellsOtherSitesUntilItsConnectionIsLost(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		v := newVenue(w, 2)
		far := v.others[0]
		starved := v.mates[0]
		starved.makeLate(t)
		if !far.Link(starved.member.Box).Stalling || far.Link(v.mates[1].member.Box).Stalling {
			t.Errorf("it is seen as %+v", far.Link(starved.member.Box))
		}
		starved.cut.Store(true)
		far.Probe(starved.member.Box)
		time.Sleep(10 * time.Second)
		if link := far.Link(starved.member.Box); link.Stalling {
			t.Errorf("behind a cut it is seen as %+v", link)
		}
	})
}
