package repair_test

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

func TestADeadBoxsSmallCopiesAreRemadeByTwoEntriesAndAFewMessages(t *testing.T) {
	scenario(t, 4, 1, func(t *testing.T, n *custodytest.Network) {
		records := n.Publish(1000, 100)
		var messages atomic.Int64
		n.SetFilter(func(_, _ roster.Box, m peer.Message) bool {
			if m.Kind == peer.KindBundle || m.Kind == peer.KindInventory || m.Kind == peer.KindAskChunks {
				messages.Add(1)
			}
			return true
		})
		n.Crash("s3-0")
		time.Sleep(deadline)
		expectFloors(n, records, "s3-0")
		// Its steward records its silence, and the planner its stand-ins. The deputy times the silence
		// by its own probes, so its grace may end at the same moment as the steward's.
		entries := 2 + min(1, n.Log.CrossedSilences())
		if n.Log.CustodyEntries() > entries || messages.Load() > 100 {
			t.Errorf("that took %d entries and %d messages", n.Log.CustodyEntries(), messages.Load())
		}
	})
}

func TestManyBrokenLinksCopyNothing(t *testing.T) {
	scenario(t, 16, 1, func(t *testing.T, n *custodytest.Network) {
		n.Publish(100, 100)
		random := rand.New(rand.NewPCG(1, 1))
		others := n.Names("s0-0")
		for range 50 {
			pair := random.Perm(len(others))
			breakLink(n, others[pair[0]], others[pair[1]])
		}
		time.Sleep(5 * deadline)
		if made := adopted(n, n.Names()...); made != 0 || n.Log.CustodyEntries() != 0 {
			t.Errorf("%d copies were made, and %d entries", made, n.Log.CustodyEntries())
		}
	})
}

func TestABrokenLinkToTheLeaderCopiesNothing(t *testing.T) {
	scenario(t, 5, 1, func(t *testing.T, n *custodytest.Network) {
		publishOn(t, n, 5, 100, "s0-0", "s1-0", "s2-0")
		breakLink(n, "s0-0", "s1-0")
		time.Sleep(5 * deadline)
		if n.Log.CustodyEntries() != 0 {
			t.Errorf("%d entries were made", n.Log.CustodyEntries())
		}
	})
}

func TestAStandInThatCanReachNoHolderGivesTheCopysetUp(t *testing.T) {
	amongOrdinary(t, 5, 1, func(t *testing.T, n *custodytest.Network, rec object.Record) {
		spare := without(n.Names(rec.Holders...), "z-0")
		breakLink(n, spare[0], rec.Holders[1])
		breakLink(n, spare[0], rec.Holders[2])
		n.Crash(spare[1])
		n.Crash(rec.Holders[0])
		time.Sleep(deadline)
		if !slices.Contains(n.Log.Copyset(rec).Holders, spare[0]) {
			t.Fatal("the only box that is left does not stand in")
		}
		n.Restart(spare[1])
		time.Sleep(2 * deadline)
		n.ExpectFloor(rec, rec.Holders[0])
	})
}

func TestPublishesStopWhileThereIsRoomToReplaceABox(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := custodytest.Start(t, 1, 4, 1, 100_000)
		records := n.Publish(100, 1000)
		_, err := n.Try("s0-0", n.Upload(1000))
		if err == nil || object.AsRefusal(err).Reason != object.NoRoom {
			t.Errorf("a publish that three disks could not hold gave %v", err)
		}
		n.Crash("s3-0")
		time.Sleep(deadline)
		expectFloors(n, records, "s3-0")
	})
}

func TestADrainThatCannotFitIsRefusedAtTheStart(t *testing.T) {
	scenario(t, 4, 1, func(t *testing.T, n *custodytest.Network) {
		publishOn(t, n, 5, 1000, "s0-0", "s1-0", "s2-0")
		if err := n.Box("s1-0").Repairer.CheckDrain(); err != nil {
			t.Errorf("with room to spare: %v", err)
		}
		n.Resize("s3-0", 4000)
		if n.Box("s1-0").Repairer.CheckDrain() == nil {
			t.Error("the only other box has no room, and the drain may begin")
		}
	})
}

func TestWithNoLeaderManyDeadBoxesAreReplacedWithinTheMinute(t *testing.T) {
	scenario(t, 6, 3, func(t *testing.T, n *custodytest.Network) {
		records := n.Publish(600, 100)
		dead := []roster.Box{"s0-1", "s1-1", "s2-1", "s3-1", "s4-1", "s5-1", "s5-2"}
		n.Log.SetLeader(false)
		for _, box := range dead {
			n.Crash(box)
		}
		time.Sleep(deadline)
		expectFloors(n, slices.DeleteFunc(records, func(rec object.Record) bool { return len(without(rec.Holders, dead...)) == 0 }), dead...)
	})
}

func TestAWipedHolderRefillsAtOnceThoughItsCopysetHasAFormerHolder(t *testing.T) {
	scenario(t, 4, 1, func(t *testing.T, n *custodytest.Network) {
		records := publishOn(t, n, 20, 1<<20, "s1-0", "s2-0", "s3-0")
		n.Crash("s3-0")
		time.Sleep(2 * deadline)
		expectFloors(n, records, "s3-0")
		n.Wipe("s2-0")
		time.Sleep(6 * time.Second) // half of what they would take of a link's spare time
		expectFloors(n, records, "s3-0")
	})
}
