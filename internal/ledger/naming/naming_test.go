package naming

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/peertest"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// A town has the holders a and b of copyset 1, the holder c of copyset 2, and a stand-in.
type town struct {
	*peertest.World
	boxes   map[roster.Box]*Copies
	running sync.WaitGroup
}

func (*town) Copyset(id object.CopysetID) (object.Copyset, bool) {
	holders, exists := map[object.CopysetID][]roster.Box{1: {"a", "b"}, 2: {"c"}}[id]
	return object.Copyset{ID: id, Holders: holders}, exists
}

func (w *town) start(box roster.Box) {
	net := w.Add(roster.Member{Box: box, Site: roster.Site(box)})
	copies := New(net, w)
	w.boxes[box] = copies
	w.running.Go(func() { copies.Run(net.Context()) })
}

func inTown(t *testing.T, play func(*testing.T, *town)) {
	synctest.Test(t, func(t *testing.T) {
		w := &town{World: peertest.New(1), boxes: map[roster.Box]*Copies{}}
		defer w.running.Wait()
		defer w.Close()
		for _, box := range []roster.Box{"a", "b", "c", "stand-in"} {
			w.start(box)
		}
		play(t, w)
	})
}

// expectKnownAt waits, and then checks which boxes point to the stand-in for copyset 1.
func (w *town) expectKnownAt(t *testing.T, after time.Duration, want ...roster.Box) {
	t.Helper()
	time.Sleep(after)
	var got []roster.Box
	for _, box := range []roster.Box{"a", "b", "c"} {
		if slices.Contains(w.boxes[box].Announced(1), "stand-in") {
			got = append(got, box)
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("%v point to the stand-in, and not %v", got, want)
	}
}

func TestAStandInTellsOnlyItsCopysetsHoldersAndSeldomRepeatsItself(t *testing.T) {
	inTown(t, func(t *testing.T, w *town) {
		var messages atomic.Int64
		w.SetFilter(func(_, _ roster.Box, _ peer.Message) bool {
			messages.Add(1)
			return true
		})
		w.boxes["stand-in"].Announce([]object.CopysetID{1})
		w.expectKnownAt(t, time.Second/2, "a", "b")
		w.expectKnownAt(t, 95*time.Second, "a", "b")
		if messages.Load() != 2*10 {
			t.Errorf("%d messages were sent", messages.Load())
		}
	})
}

func TestAWithdrawnCopyIsPointedToUntilItsNameHasHadTimeToCome(t *testing.T) {
	inTown(t, func(t *testing.T, w *town) {
		w.boxes["stand-in"].Announce([]object.CopysetID{1})
		time.Sleep(time.Second)
		w.boxes["stand-in"].Announce(nil)
		w.expectKnownAt(t, lingerTime-time.Second, "a", "b")
		w.expectKnownAt(t, 3*time.Second)
	})
}

func TestAHolderThatRestartsIsToldAgainAndADeadStandInIsForgotten(t *testing.T) {
	inTown(t, func(t *testing.T, w *town) {
		w.boxes["stand-in"].Announce([]object.CopysetID{1})
		time.Sleep(time.Second)
		w.Kill("a")
		time.Sleep(2 * time.Second)
		w.start("a")
		w.expectKnownAt(t, 2*time.Second, "a", "b")
		w.Kill("stand-in")
		w.expectKnownAt(t, announcementLife+2*time.Second)
		if w.boxes["a"].sweep() {
			t.Error("the claim still takes memory")
		}
	})
}

func TestAClaimToACopysetThatDoesNotNameABoxIsNotKeptThere(t *testing.T) {
	inTown(t, func(t *testing.T, w *town) {
		claim := wire.Encode(announcement{Copysets: []object.CopysetID{1, 2, 3}})
		w.boxes["stand-in"].net.Send("c", peer.Message{Kind: peer.KindUnnamedCopies, Body: claim})
		w.expectKnownAt(t, time.Second)
		if len(w.boxes["c"].Announced(2)) != 1 || len(w.boxes["c"].Announced(3)) != 0 {
			t.Error("c does not go by its own copysets")
		}
	})
}
