package repair_test

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
)

func TestAStandInWhoseDiskIsReplacedRefillsAtFullSpeed(t *testing.T) {
	scenario(t, 4, 1, func(t *testing.T, n *custodytest.Network) {
		records := publishOn(t, n, 40, 1_000_000, "s0-0", "s1-0", "s2-0")
		n.Crash("s2-0")
		time.Sleep(2 * deadline)
		n.Wipe("s3-0")
		time.Sleep(deadline / 4)
		expectFloors(n, records, "s2-0")
	})
}

func TestLastCopiesGoToASmallDiskOneByOneIfTheirCopysetIsLargerThanIt(t *testing.T) {
	scenario(t, 4, 1, func(t *testing.T, n *custodytest.Network) {
		records := publishOn(t, n, 150, 1000, "s0-0", "s1-0", "s2-0")
		n.Resize("s3-0", 100_000)
		if versions := n.Log.Copyset(records[0]).Versions; versions != 150 {
			t.Fatalf("the copyset has %d versions", versions)
		}
		n.Crash("s1-0")
		n.Crash("s2-0")
		time.Sleep(3 * deadline)
		if copies := n.Box("s3-0").Floor.Count(); copies != 100 {
			t.Errorf("it has room for 100 last copies, and took %d", copies)
		}
	})
}
