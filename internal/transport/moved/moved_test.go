package moved

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/peertest"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

func TestBoxesThatHaveMovedMeetAmongManyThoughHalfOfThemLie(t *testing.T) {
	meetAmongLiars(t, func(i int) roster.Site { return roster.Site(fmt.Sprint("s", i)) })
}

func TestBoxesThatHaveMovedMeetThoughHalfOfTheirSiteMatesLie(t *testing.T) {
	meetAmongLiars(t, func(i int) roster.Site {
		if i == 3 {
			return "elsewhere"
		}
		return "stadium"
	})
}

// meetAmongLiars moves the trusted boxes b0 and b1. The liars also say that b3 has moved, which is ordinary, and must be in another site.
func meetAmongLiars(t *testing.T, siteOf func(box int) roster.Site) {
	synctest.Test(t, func(t *testing.T) {
		world := peertest.New(1)
		defer world.Close()
		var members []roster.Member
		for i := range 400 {
			members = append(members, roster.Member{Box: roster.Box(fmt.Sprint("b", i)), Site: siteOf(i), Addr: "old:1", Trusted: i < 2})
		}
		listed := roster.New(members)
		var movers []*Hints
		for i, m := range members {
			if m.Trusted {
				m.Addr = string(m.Box) + ":2"
			}
			box := world.Add(m)
			if !m.Trusted && i%2 == 0 {
				wire.Handle(box, peer.KindMoved, func(context.Context, roster.Member, string) (map[roster.Box]string, error) {
					return map[roster.Box]string{"b0": "lie:1", "b1": "lie:1", "b3": "lie:1"}, nil
				})
				continue
			}
			hints := New(box, func() string { return box.Self().Addr }, func() *roster.Roster { return listed })
			go hints.Run(box.Context())
			if m.Trusted {
				movers = append(movers, hints)
			}
		}
		world.CutOneWay("b0", "b1")
		world.CutOneWay("b1", "b0")
		time.Sleep(hintLife)
		if a, b := movers[0].Elsewhere("b1"), movers[1].Elsewhere("b0"); !slices.Contains(a, "b1:2") || !slices.Contains(b, "b0:2") {
			t.Errorf("they look for each other at %v and %v", a, b)
		}
		if got := movers[0].Elsewhere("b3"); len(got) > 0 {
			t.Errorf("an ordinary box is looked for at %v", got)
		}

		world.Isolate("b0")
		time.Sleep(2 * hintLife)
		if got := movers[0].Elsewhere("b1"); len(got) > 0 {
			t.Errorf("%v is never forgotten", got)
		}
	})
}

func TestOrdinarySiteMatesThatHaveMovedMeetAtOneThatStayed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		world := peertest.New(1)
		defer world.Close()
		hints := map[roster.Box]*Hints{}
		for name, addr := range map[roster.Box]string{"a": "new-a:1", "b": "new-b:1", "stayer": "old:1"} {
			box := world.Add(roster.Member{Box: name, Site: "quay", Addr: "old:1"})
			hints[name] = New(box, func() string { return addr }, world.Roster)
			go hints[name].Run(box.Context())
		}
		world.CutOneWay("a", "b")
		world.CutOneWay("b", "a")
		time.Sleep(5 * roundTime)
		if a, b := hints["b"].Elsewhere("a"), hints["a"].Elsewhere("b"); !slices.Contains(a, "new-a:1") || !slices.Contains(b, "new-b:1") {
			t.Errorf("they look for each other at %v and %v", a, b)
		}
	})
}
