package repair_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// publishFarFromStewards makes a version whose last holder is no steward, and then leaves no box
// connected to any other.
func publishFarFromStewards(n *custodytest.Network) object.Record {
	for {
		rec := n.Publish(1, 2000)[0]
		if !slices.Contains(n.Stewards(), rec.Holders[2]) {
			n.SetCold(true)
			return rec
		}
	}
}

func TestABoxThatIsNotConnectedToAnyStewardMovesACopyByLettersAlone(t *testing.T) {
	scenario(t, 4, 2, func(t *testing.T, n *custodytest.Network) {
		rec := publishFarFromStewards(n)
		n.SetFilter(func(_, _ roster.Box, m peer.Message) bool {
			return m.Kind != peer.KindMove && m.Kind != peer.KindCustodyReport
		})
		from := rec.Holders[2]
		to := without(n.Names(rec.Holders...), n.Stewards()...)[0]
		if err := n.Box(from).Repairer.HandOn(t.Context(), rec, to); err != nil {
			t.Fatal(err)
		}
		time.Sleep(deadline)
		if names := n.Log.Names(rec); slices.Contains(names, from) || !slices.Contains(names, to) {
			t.Errorf("after a move from %s to %s, the record names %v", from, to, names)
		}
	})
}

func TestARelayCanNeitherPutAnotherNameToALetterNorUseItTwice(t *testing.T) {
	scenario(t, 4, 2, func(t *testing.T, n *custodytest.Network) {
		rec := publishFarFromStewards(n)
		from := rec.Holders[2]
		to := without(n.Names(rec.Holders...), n.Stewards()...)[0]
		var letter peer.Message
		var first sync.Once
		n.SetFilter(func(_, _ roster.Box, m peer.Message) bool {
			if m.Kind == peer.KindLetter {
				first.Do(func() { letter = m })
			}
			return m.Kind != peer.KindLetter
		})
		if n.Box(from).Repairer.HandOn(t.Context(), rec, to) == nil {
			t.Fatal("the copy moved, though its letter was withheld")
		}
		n.SetFilter(nil)
		post := func(as roster.Box) {
			for _, steward := range n.Stewards() {
				_, _ = n.Box(as).Net.Call(t.Context(), steward, letter) // the record shows what came of it
			}
			time.Sleep(deadline)
		}
		post(rec.Holders[1])
		if slices.Contains(n.Log.Names(rec), to) {
			t.Fatal("one holder's letter moved another's copy")
		}
		post(from)
		if err := n.Box(to).Repairer.HandOn(t.Context(), rec, from); err != nil {
			t.Fatalf("the copy did not move and come back: %v", err)
		}
		time.Sleep(deadline)
		post(from)
		if slices.Contains(n.Log.Names(rec), to) {
			t.Error("an old letter moved the copy again")
		}
	})
}

func TestABoxWhoseLettersAreDroppedDialsItsSteward(t *testing.T) {
	scenario(t, 4, 2, func(t *testing.T, n *custodytest.Network) {
		rec := publishFarFromStewards(n)
		n.SetFilter(func(_, _ roster.Box, m peer.Message) bool { return m.Kind != peer.KindLetter })
		from := rec.Holders[2]
		if err := n.AskToMove(rec, from, without(n.Names(rec.Holders...), n.Stewards()...)[0]); err != nil {
			t.Fatal(err)
		}
		time.Sleep(deadline)
		if names := n.Log.Names(rec); slices.Contains(names, from) {
			t.Errorf("%s has not been heard to say that it has let go: the record names %v", from, names)
		}
	})
}

func TestAHolderThatAsksOnlyTheStewardsCannotFillAnotherBoxWithMoves(t *testing.T) {
	scenario(t, 4, 1, func(t *testing.T, n *custodytest.Network) {
		const (
			small = roster.Box("s3-0")
			bytes = 100 << 10
		)
		n.Crash(small)
		records := n.Publish(20, bytes)
		n.Resize(small, 10*bytes)
		time.Sleep(5 * time.Second)
		moved := 0
		for _, rec := range records {
			if n.AskToMove(rec, "s1-0", small) == nil {
				moved++
			}
		}
		if moved != 9 {
			t.Errorf("%d copies were moved to a disk of which nine fill 90%%", moved)
		}
	})
}
