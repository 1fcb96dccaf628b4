package repair_test

import (
	"syscall"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/roster"
)

func TestABoxThatGaveACopysetUpStandsInWhenNoOtherCan(t *testing.T) {
	scenario(t, 4, 1, func(t *testing.T, n *custodytest.Network) {
		rec := publishOn(t, n, 1, 2000, "s0-0", "s1-0", "s2-0")[0]
		n.Wipe("s2-0")
		n.Box("s2-0").Disk.RefuseChanges(syscall.EROFS)
		time.Sleep(deadline)
		n.ExpectFloor(rec, "s2-0")
		n.Box("s2-0").Disk.RefuseChanges(nil)
		n.Crash("s1-0")
		time.Sleep(2 * deadline)
		n.ExpectFloor(rec, "s1-0")
	})
}

func TestAnEmptyDiskFetchesTheVersionsThatAreShortBeforeThoseThatAreNot(t *testing.T) {
	scenario(t, 4, 1, func(t *testing.T, n *custodytest.Network) {
		const copied = 15 // which take 10 s at the easy pace
		records := publishOn(t, n, 2*copied, 1_000_000, "s0-0", "s1-0", "s2-0")
		n.Crash("s2-0")
		for adopted(n, "s3-0") < copied {
			time.Sleep(time.Second)
		}
		n.Wipe("s2-0")
		for adopted(n, "s2-0") == 0 {
			time.Sleep(time.Second)
		}
		time.Sleep(6 * time.Second)
		n.ExpectFloor(records[len(records)-1])
	})
}

func TestAHolderThatReadsSlowlyStallsNoDrain(t *testing.T) {
	scenario(t, 4, 1, func(t *testing.T, n *custodytest.Network) {
		rec := publishOn(t, n, 1, 10_000_000, "s0-0", "s1-0", "s2-0")[0]
		n.Box("s1-0").Disk.SlowReads(22 * time.Second / time.Duration(rec.Chunks()))
		expectDrained(t, n, "s2-0", 3*deadline)
		n.ExpectFloor(rec)
	})
}

func TestADrainIsRefusedIfOnlyASilentBoxCouldTakeItsCopies(t *testing.T) {
	scenario(t, 4, 1, func(t *testing.T, n *custodytest.Network) {
		publishOn(t, n, 10, 2000, "s0-0", "s1-0", "s2-0")
		n.Crash("s3-0")
		time.Sleep(deadline)
		if n.Box("s1-0").Repairer.CheckDrain() == nil {
			t.Error("it may begin")
		}
		n.Restart("s3-0")
		time.Sleep(deadline)
		err := n.Box("s1-0").Repairer.CheckDrain()
		if err != nil {
			t.Error(err)
		}
	})
}

func TestCopiesThatFindNoRoomTakeNoTurnsFromThoseThatDo(t *testing.T) {
	scenario(t, 5, 1, func(t *testing.T, n *custodytest.Network) {
		const (
			large = 15 << 20
			small = 1<<20 + 1
		)
		publishOn(t, n, 3, large, "s0-0", "s1-0", "s2-0")
		records := publishOn(t, n, 10, small, "s0-0", "s1-0", "s3-0")
		for _, box := range []roster.Box{"s2-0", "s3-0", "s4-0"} {
			usage := n.Box(box).Floor.Usage()
			occupy(t, n, box, usage.Limit-usage.Floor-usage.Kept-(large-small))
		}
		n.Crash("s0-0")
		time.Sleep(deadline)
		for _, rec := range records {
			n.ExpectFloor(rec, "s0-0")
		}
	})
}
