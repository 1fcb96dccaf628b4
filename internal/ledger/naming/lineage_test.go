package naming

import (
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// crowd enrols ten more boxes, and has b1 sponsor them all in one batch. It returns them.
func (l *line) crowd(v object.Version) (boxes []roster.Box) {
	var requests []request
	for i := range 10 {
		box := boxAt(lineLength + i)
		l.apply(catalog.Command{Op: catalog.OpEnrol, ID: catalog.NewRequestID(), Member: roster.Member{Box: box, Site: roster.Site(box)}})
		requests = append(requests, l.signed(catalog.Naming{Version: v, Box: box, Sponsor: "b1"}, ownKey(box), "b1"))
		boxes = append(boxes, box)
	}
	l.inject(requests...)
	return boxes
}

func TestALineageLeavesRoomForOthersUnlessTheyAreAllSilent(t *testing.T) {
	onALine(t, func(l *line) {
		v := l.publish()
		l.Kill("b2")
		names := append([]roster.Box{"b1", "b2", "b3"}, l.crowd(v)...)
		l.expectNames(v, names[:2+catalog.MaxPerLineage]...)

		l.tick(1)
		l.crowd(v)
		l.expectNames(v, names[:2+catalog.MaxPerLineage]...) // b2 is known to be dead by now, but b3 has answered

		l.Isolate("b3")
		time.Sleep(hailLife)
		for range 2 {
			l.tick(1)
			l.crowd(v)
			time.Sleep(10 * time.Second)
		}
		l.expectNames(v, names[:catalog.MaxHolders-1]...)
	})
}

func TestALeaderThatMissedALineageRecordsItsSecondingOnce(t *testing.T) {
	onALine(t, func(l *line) {
		v := l.publish()
		l.apply(catalog.Command{Op: catalog.OpName, Namings: []catalog.Naming{{Version: v, Box: "b4", Sponsor: "b1"}}})
		seconding := l.signed(catalog.Naming{Version: v, Box: "b4", Sponsor: "b2"}, "b4", "b2")
		for range 3 { // a replay would be at b2's cost
			l.inject(seconding)
			time.Sleep(time.Second)
		}
		if entries := l.entries.Load(); entries != 1 {
			t.Errorf("it made %d entries", entries)
		}
	})
}

func TestTheLeadersEntriesMakeLineagesAndKeepThem(t *testing.T) {
	onALine(t, func(l *line) {
		v := l.publish()
		l.sponsor("b1", "b4", v)
		l.expectNames(v, "b1", "b2", "b3", "b4")
		l.sponsor("b2", "b5", v)
		l.expectNames(v, "b1", "b2", "b3", "b4", "b5")
		want := object.Lineages{{Box: "b4", Senior: "b1"}, {Box: "b5", Senior: "b2"}}
		if rec, _ := l.catalog.Lookup(v); !slices.Equal(rec.Lineages, want) {
			t.Errorf("the lineages are %v, not %v", rec.Lineages, want)
		}
	})
}

func TestAStandInRelievesTheRoverOnlyIfTheLeaderFindsThatSilent(t *testing.T) {
	onALine(t, func(l *line) {
		v := l.publish()
		l.sponsor("b0", "b4", v)
		l.expectNames(v, "b1", "b2", "b3", "b4")
		roverAfterAsking := func() roster.Box {
			l.tick(1)
			request := l.signed(catalog.Naming{Version: v, Box: "b4", Sponsor: "b4"}, "b4", "b4")
			for range 2 { // as a courier does
				l.inject(request)
				time.Sleep(detourAfter)
			}
			rec, _ := l.catalog.Lookup(v)
			return rec.Rover()
		}
		if rover := roverAfterAsking(); rover != "b3" {
			t.Errorf("%s has taken over from a rover that answers", rover)
		}
		l.Kill("b3")
		time.Sleep(hailLife)
		if rover := roverAfterAsking(); rover != "b4" {
			t.Errorf("the rover is still %s", rover)
		}
	})
}

func TestAHolderThatAsksIsToldWhoTheRoverIsOnce(t *testing.T) {
	onALine(t, func(l *line) {
		v := l.publish()
		l.apply(catalog.Command{Op: catalog.OpName, Namings: []catalog.Naming{{Version: v, Box: "b4", Sponsor: "b1"}}})
		question := l.signed(catalog.Naming{Version: v, Box: "b2", Sponsor: "b2"}, "b2", "b2")
		for range 3 {
			l.inject(question)
			time.Sleep(time.Second)
		}
		if rec, _ := l.catalog.Lookup(v); !rec.KnowsDrawn() || l.entries.Load() != 1 {
			t.Errorf("after %d entries the marks are %v", l.entries.Load(), rec.Drawn)
		}
	})
}
