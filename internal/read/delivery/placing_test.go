package delivery_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// demand reads a name five times a second.
func (r *rig) demand(at roster.Box, name object.Name, d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
		r.get(at, name)
	}
}

func brisk(sites, boxes int) layout {
	l := line(sites, boxes)
	l.idle = 10 * time.Second
	return l
}

func TestSteadyDemandDrawsACloneThenTheFloorAndTheCloneGoesWhenItStops(t *testing.T) {
	scenario(t, brisk(6, 2), func(r *rig) {
		menu := r.publish("b/menu", 300*kb, "a0", "b0", "c0")
		r.demand("f1", menu.Name, 5*time.Second)
		if r.held("f", menu) < menu.Size || len(r.moved()) > 0 {
			t.Errorf("after 5 s: %d bytes held, moves %v", r.held("f", menu), r.moved())
		}
		r.demand("f1", menu.Name, 12*time.Second)
		if got := r.moved(); !slices.Equal(got, []string{"b/menu to f1"}) {
			t.Errorf("moves: %v", got)
		}
		time.Sleep(10 * time.Second)
		if got := r.held("f", menu); got != 0 {
			t.Errorf("%d bytes outlived the idle time", got)
		}
	})
}

// Nothing can tell these three from stolen boxes that make their readers up.
func TestOrdinaryBoxesDrawOnlyOneOfAVersionsFloorCopies(t *testing.T) {
	scenario(t, brisk(9, 1), func(r *rig) {
		menu := r.publish("b/menu", 300*kb, "b0", "e0", "h0")
		var crowds sync.WaitGroup
		for box, reads := range map[roster.Box]int{"a0": 1, "d0": 1, "i0": 8} {
			for range reads {
				crowds.Go(func() { r.demand(box, menu.Name, 17*time.Second) })
			}
		}
		crowds.Wait()
		if got := r.moved(); !slices.Equal(got, []string{"b/menu to i0"}) {
			t.Errorf("moves: %v", got)
		}
	})
}

func TestDemandDrawsTheRoverThoughAnotherFloorCopyIsNearer(t *testing.T) {
	scenario(t, brisk(6, 2), func(r *rig) {
		menu := r.publish("b/menu", 300*kb, "c0", "b0", "a0")
		r.demand("f1", menu.Name, 17*time.Second)
		if got := r.moved(); !slices.Equal(got, []string{"b/menu to f1"}) {
			t.Errorf("moves: %v", got)
		}
	})
}

// Each record has a stand-in in the place of a box that is dead, and is still named as a former holder.
func TestDemandDrawsAFloorCopyThoughDeadHoldersAreStillNamed(t *testing.T) {
	for name, names := range map[string][]roster.Box{
		"the rover":             {"a0", "b0", "d0", "c0"},
		"another":               {"a0", "d0", "c0", "b0"},
		"the rover and another": {"a0", "d0", "e0", "b0", "c0"},
		"one in the same site":  {"d0", "b0", "c0", "f0"},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, brisk(6, 2), func(r *rig) {
				menu := r.publish("b/menu", 300*kb, names[:3]...)
				r.name(menu, names...)
				for _, dead := range names[3:] {
					r.world.Kill(dead)
				}
				r.demand("f1", menu.Name, 30*time.Second)
				if got := r.moved(); !slices.Contains(got, "b/menu to f1") {
					t.Errorf("moves: %v", got)
				}
			})
		})
	}
}

func TestAnOrdinaryBoxDrawsNoCopyButTheRovers(t *testing.T) {
	scenario(t, brisk(6, 2), func(r *rig) {
		r.ignoreClaims("c0")
		menu := r.publish("b/menu", 300*kb, "a0", "b0", "c0", "d0")
		r.demand("f1", menu.Name, 30*time.Second)
		if got := r.moved(); len(got) > 0 {
			t.Errorf("moves: %v", got)
		}
	})
}

// A relay can put any box's name on a claim.
func TestClaimsThatTheirBoxDoesNotConfirmMoveNothing(t *testing.T) {
	scenario(t, brisk(6, 2), func(r *rig) {
		menu := r.publish("b/menu", 300*kb, "a0", "b0", "c0")
		r.demand("f1", menu.Name, time.Second) // so that the distances are known
		forged := peer.Message{Kind: peer.KindClaim, Body: wire.Encode(map[int]any{1: menu.Version, 2: 50.0})}
		for range 30 {
			r.boxes["f0"].Engine.Net.Send("c0", forged)
			time.Sleep(time.Second)
		}
		if len(r.moved()) > 0 {
			t.Errorf("moves: %v", r.moved())
		}
	})
}

func TestSwingingDemandMovesNoFloorCopyAndFetchesNothingTwice(t *testing.T) {
	scenario(t, brisk(6, 1), func(r *rig) {
		menu := r.publish("b/menu", 50*kb, "a0", "b0", "c0")
		for range 10 {
			r.demand("e0", menu.Name, 4*time.Second)
			r.demand("f0", menu.Name, 4*time.Second)
		}
		if moved := r.fetched("e") + r.fetched("f"); moved != 2*menu.Size || len(r.moved()) > 0 {
			t.Errorf("%d bytes fetched, moves %v", moved, r.moved())
		}
	})
}

func TestAFullDiskKeepsWhatIsReadAgainAndMakesWayForTheFloor(t *testing.T) {
	l := line(2, 1)
	l.diskBytes = 5 * mb
	scenario(t, l, func(r *rig) {
		r.publish("b/own", 4*mb, "b0")
		hot := r.publish("b/hot", 100*kb, "a0")
		for i := range 40 {
			r.get("b0", r.publish(object.Name(fmt.Sprint("b/once", i)), 100*kb, "a0").Name)
			if o := r.get("b0", hot.Name); i > 0 && o.Source != api.FromBox {
				t.Fatalf("the hot object was pushed out by %d that were read once", i)
			}
			r.held("b", hot)
		}
		r.publish("b/more", 950*kb, "b0")
		if usage := r.boxes["b0"].budget.Usage(); usage.Floor+usage.Demand > usage.Limit {
			t.Errorf("over the budget: %+v", usage)
		}
	})
}

func TestASiteLearnsWhichNeighbourPredictsIt(t *testing.T) {
	if ahead, wasted, _ := fetchAheadOfRiders(t, 40*kb); ahead < 50 || wasted > ahead/4 {
		t.Errorf("of the last 100, %d arrived before their readers, and %d that nobody read were fetched", ahead, wasted)
	}
}

// Half of the folder is read, so fetching some on no news at all is right. It used to be nearly all.
func TestAFullDiskFetchesFewSmallObjectsThatNobodyReads(t *testing.T) {
	if ahead, wasted, onChance := fetchAheadOfRiders(t, 2*kb); ahead < 50 || wasted > ahead/4 || onChance > ahead*2/3 {
		t.Errorf("of the last 100, %d arrived before their readers. Unread, %d came on news and %d on none", ahead, wasted, onChance)
	}
}

// fetchAheadOfRiders counts the objects that came before their readers, and those with none that came on news of them, or with no news.
func fetchAheadOfRiders(t *testing.T, size int) (ahead, wasted, onChance int) {
	l := line(7, 1)
	l.diskBytes = 32 * mb
	scenario(t, l, func(r *rig) {
		// Waste is cheap until a disk has first been full.
		r.get("f0", r.publish("old/1", 17*mb, "b0").Name)
		r.get("f0", r.publish("old/2", 17*mb, "c0").Name)
		// Riders from e arrive at f five seconds later and read the same things. Those from g never do.
		var riding []object.Record
		var idle []object.Record
		var early []bool
		for i := range 200 {
			rider := r.publish(object.Name(fmt.Sprint("b/", i, "x")), size, "a0")
			other := r.publish(object.Name(fmt.Sprint("b/", i, "y")), size, "a0")
			riding = append(riding, rider)
			idle = append(idle, other)
		}
		filler := r.publish("b/filler", 200*object.ChunkBytes, "a0")
		time.Sleep(6 * time.Minute) // until their publishes are no longer news
		for i := range riding {
			early = append(early, r.held("f", idle[i]) > 0) // on the chance that any object has, and not on news of it
			r.get("e0", riding[i].Name)
			r.get("g0", idle[i].Name)
			r.try("f0", api.Query{Name: filler.Name, Span: only(int64(i)*object.ChunkBytes, object.ChunkBytes)}) // other traffic, to earn an allowance
			time.Sleep(time.Second)
			if i >= 5 && r.get("f0", riding[i-5].Name).Source == api.FromBox && i >= 100 {
				ahead++
			}
			if i >= 105 && !early[i-5] && r.held("f", idle[i-5]) > 0 {
				wasted++
			}
			if i >= 105 && early[i-5] {
				onChance++
			}
		}
	})
	return ahead, wasted, onChance
}

func TestANewVersionGoesWhereTheOldWasRead(t *testing.T) {
	scenario(t, line(3, 2), func(r *rig) {
		board := r.publish("b/board", 10*kb, "a0")
		lead, _ := r.roles("c", board.Name)
		r.demand(lead, board.Name, 5*time.Second)
		next := r.publish("b/board", 10*kb, "a0")
		time.Sleep(200 * time.Millisecond)
		if r.held("c", next) == 0 || r.held("b", next) != 0 {
			t.Errorf("held: %d bytes where it was read, %d where it wasn't", r.held("c", next), r.held("b", next))
		}
	})
}

func TestAPlayerSoonFindsEachRangesStartOnItsOwnBoxAndNoByteCrossesTwice(t *testing.T) {
	scenario(t, line(3, 3), func(r *rig) {
		const (
			rangeBytes = 1 * mb
			ranges     = 20
		)
		film := r.publish("c/film", ranges*rangeBytes, "a0")
		waits := 0
		for i := range int64(ranges) {
			o := r.try("c0", api.Query{Name: film.Name, Span: only(i*rangeBytes, rangeBytes)})
			if o.err != nil {
				t.Fatal(o.err)
			} else if i >= ranges/4 && o.Source != api.FromBox {
				waits++
			}
			time.Sleep(time.Second)
		}
		if got := r.fetched("c"); waits > 0 || got > film.Size+100*kb {
			t.Errorf("%d later ranges began on another box, and %d bytes crossed the uplink for a film of %d", waits, got, film.Size)
		}
	})
}

func TestOrdinaryBoxesDrawNoSecondFloorCopyAfterAHolderIsReplaced(t *testing.T) {
	scenario(t, brisk(6, 2), func(r *rig) {
		menu := r.publish("b/menu", 300*kb, "c0", "e0") // they have the bytes, for when they are named
		menu.Holders = []roster.Box{"a0", "b0", "d0"}
		r.recordMove(&menu, "d0", "c0") // drawn
		r.recordMove(&menu, "b0", "e0") // drained
		r.ignoreClaims("c0")
		r.demand("f1", menu.Name, 17*time.Second)
		if moves := r.moved(); len(moves) > 0 {
			t.Errorf("moves: %v", moves)
		}
	})
}

func TestDemandStillDrawsTheRoverAfterAnotherHolderIsReplaced(t *testing.T) {
	scenario(t, brisk(6, 2), func(r *rig) {
		menu := r.publish("b/menu", 300*kb, "c0")
		menu.Holders = []roster.Box{"a0", "b0", "c0"}
		r.recordMove(&menu, "b0", "e0")
		r.demand("f1", menu.Name, 17*time.Second)
		if got := r.moved(); !slices.Equal(got, []string{"b/menu to f1"}) {
			t.Errorf("moves: %v", got)
		}
	})
}
