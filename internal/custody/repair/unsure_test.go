package repair_test

import (
	"context"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

func expectFloors(n *custodytest.Network, records []object.Record, without ...roster.Box) {
	for _, rec := range records {
		n.ExpectFloor(rec, without...)
	}
}

func belowFloor(n *custodytest.Network, boxes ...roster.Box) (copies int) {
	for _, box := range boxes {
		copies += n.Box(box).Repairer.Status().BelowFloor
	}
	return copies
}

func TestABoxThatCannotGetTheLedgerIsReplacedAndThatIsUndoneWhenItCan(t *testing.T) {
	for loss, inflict := range map[string]func(*custodytest.Network, roster.Box){
		"its disk":        (*custodytest.Network).Wipe,
		"only its ledger": (*custodytest.Network).LoseLedger,
	} {
		t.Run("it lost "+loss, func(t *testing.T) {
			scenario(t, 4, 2, func(t *testing.T, n *custodytest.Network) {
				records := n.Publish(20, 2000)
				n.Blind("s1-0")
				inflict(n, "s1-0")
				time.Sleep(deadline)
				expectFloors(n, records, "s1-0")
				n.Blind()
				time.Sleep(2 * deadline)
				n.ExpectSettled()
			})
		})
	}
}

func TestABoxThatWasAwayWhileItsDiskWasChangedIsReplacedInTime(t *testing.T) {
	scenario(t, 4, 2, func(t *testing.T, n *custodytest.Network) {
		records := n.Publish(20, 2000)
		for range 2 {
			n.Isolate("s1-0")
			time.Sleep(45 * time.Second)
			n.Heal()
			time.Sleep(2 * deadline)
		}
		n.Crash("s1-0")
		time.Sleep(45 * time.Second)
		n.Blind("s1-0")
		n.Wipe("s1-0")
		time.Sleep(deadline)
		expectFloors(n, records, "s1-0")
	})
}

func TestABoxThatHasNoRosterAndRefusesEveryProbeIsReplaced(t *testing.T) {
	scenario(t, 4, 2, func(t *testing.T, n *custodytest.Network) {
		records := n.Publish(20, 2000)
		n.Crash("s1-0")
		net := n.Add(n.Box("s1-0").Net.Self())
		wire.Handle(net, peer.KindCustodyProbe, func(context.Context, roster.Member, any) (struct{}, error) {
			return struct{}{}, object.Refuse(object.NotNow, "you are not in this box's roster")
		})
		time.Sleep(deadline)
		expectFloors(n, records, "s1-0")
	})
}

func TestABoxThatFallsBehindIsStoodInForOnceAndKeepsItsCopies(t *testing.T) {
	scenario(t, 4, 2, func(t *testing.T, n *custodytest.Network) {
		n.Publish(20, 2000)
		n.Blind("s1-0")
		before := n.Box("s1-0").Floor.Count()
		var newer []object.Record
		for n.Box("s1-0").Floor.Count() == before {
			newer = append(newer, n.Publish(20, 2000)...)
		}
		unaccounted := int64(n.Box("s1-0").Floor.Count())
		time.Sleep(5 * deadline)
		expectFloors(n, newer, "s1-0")
		if made := adopted(n, n.Names()...); made != unaccounted || int64(n.Box("s1-0").Floor.Count()) != unaccounted {
			t.Errorf("it can't account for %d copies, and %d were made", unaccounted, made)
		}
	})
}

func TestCopiesThatABoxCannotAccountForAreShownAsShort(t *testing.T) {
	scenario(t, 3, 1, func(t *testing.T, n *custodytest.Network) {
		n.Publish(5, 2000)
		n.Blind("s1-0")
		n.Wipe("s1-0")
		time.Sleep(deadline)
		if short := belowFloor(n, "s0-0"); short != 5 {
			t.Errorf("%d of 5 copies are shown as short", short)
		}
	})
}

func TestAShortSpellWithoutTheLedgerCopiesNothing(t *testing.T) {
	scenario(t, 4, 2, func(t *testing.T, n *custodytest.Network) {
		n.Publish(20, 2000)
		for range 5 {
			n.Blind("s1-0")
			n.LoseLedger("s1-0")
			time.Sleep(18 * time.Second)
			n.Blind()
			time.Sleep(20 * time.Second)
		}
		if made := adopted(n, n.Names()...); made != 0 {
			t.Errorf("%d copies were made", made)
		}
	})
}

func TestEarlierOutagesDoNotDelayARepair(t *testing.T) {
	scenario(t, 3, 2, func(t *testing.T, n *custodytest.Network) {
		records := n.Publish(5, 2000)
		flapping := records[0].Holders[0]
		for range 4 {
			n.Isolate(flapping)
			time.Sleep(45 * time.Second)
			n.Heal()
			time.Sleep(45 * time.Second)
		}
		n.Crash(flapping)
		time.Sleep(deadline)
		expectFloors(n, records, flapping)
	})
}
