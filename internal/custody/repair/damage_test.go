package repair_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/custody/store/storetest"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

func TestCopiesWithDifferentBadPlacesAreJoinedOnRoomyDisksAndFullOnes(t *testing.T) {
	const size = 4 * object.ChunkBytes
	for _, disk := range []int64{size, roomy} {
		for name, damage := range map[string]func(*storetest.Disk, string, int){"rot": (*storetest.Disk).Rot, "bad sectors": (*storetest.Disk).BreakSector} {
			t.Run(fmt.Sprint(name, " on ", disk), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					n := custodytest.Start(t, 1, 3, 1, disk)
					rec := n.Publish(1, size)[0]
					for i, box := range rec.Holders {
						damage(n.Box(box).Disk, custodytest.Path(rec), i*object.ChunkBytes)
					}
					time.Sleep(2 * deadline)
					expectAllToVerify(t, n, rec)
				})
			})
		}
	}
}

func expectAllToVerify(t *testing.T, n *custodytest.Network, rec object.Record) {
	t.Helper()
	for _, box := range rec.Holders {
		err := n.Box(box).Floor.Verify(rec)
		if err != nil {
			t.Errorf("%s: %v", box, err)
		}
	}
}

func TestACopyWithABadSectorIsReplacedOnAFullDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := custodytest.Start(t, 1, 3, 1, 5000)
		rec := n.Publish(1, 5000)[0]
		n.Box("s0-0").Disk.BreakSector(custodytest.Path(rec), 100)
		time.Sleep(2 * deadline)
		expectAllToVerify(t, n, rec)
	})
}

func TestABoxThatHasNotHeardOfAReleaseDoesNotCallTheVersionLost(t *testing.T) {
	scenario(t, 3, 1, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		n.Blind("s2-0")
		n.Log.Erase(rec, false)
		time.Sleep(time.Second)
		n.Box("s2-0").Disk.Delete("floor/")
		n.Restart("s2-0")
		time.Sleep(deadline)
		if n.Box("s2-0").Repairer.Status().Lost > 0 {
			t.Error("it is called lost")
		}
	})
}

func TestAFileThatHasYetToBeAdoptedCountsAsALastCopy(t *testing.T) {
	scenario(t, 3, 1, func(t *testing.T, n *custodytest.Network) {
		fork := n.Fork()
		fork.SetLeader(false)
		n.Publish(1, 2000)
		n.Follow(fork, n.Names()...)
		time.Sleep(deadline)
		last, err := n.Box("s0-0").Repairer.LastCopies(t.Context(), "s1-0")
		if err != nil || last != 1 {
			t.Errorf("it has %d last copies: %v", last, err)
		}
	})
}

func TestALostCompressedVariantIsNeitherALostVersionNorAwaitedByADrain(t *testing.T) {
	scenario(t, 4, 1, func(t *testing.T, n *custodytest.Network) {
		upload := n.Upload(2000)
		upload.IsEncoded = true
		rec, err := n.Box("s0-0").Publisher.Publish(t.Context(), upload)
		if err != nil {
			t.Fatal(err)
		}
		for _, box := range rec.Holders {
			n.Wipe(box)
		}
		expectDrained(t, n, rec.Holders[0], deadline)
		time.Sleep(2 * deadline)
		found, err := n.Box(rec.Holders[0]).Repairer.Check(t.Context())
		lost := n.Box(rec.Holders[1]).Repairer.Status().Lost
		if err != nil || len(found.BelowFloor)+found.Lost+lost > 0 {
			t.Errorf("%d are shown as lost, and the drained box finds %+v, %v", lost, found, err)
		}
	})
}

func TestTheLastCopiesOfABoxThatFollowsAnotherLedgerAreNotTakenToBeNone(t *testing.T) {
	scenario(t, 3, 1, func(t *testing.T, n *custodytest.Network) {
		fork := n.Fork()
		n.Publish(1, 2000)
		n.Follow(fork, "s0-0")
		time.Sleep(deadline)
		last, err := n.Box("s0-0").Repairer.LastCopies(t.Context(), "s1-0")
		if err == nil {
			t.Errorf("it is said to have %d", last)
		}
	})
}

func TestADamagedCopyOnAFullDiskDoesNotGoOnAnOrdinaryBoxsWord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 4 * object.ChunkBytes
		n := custodytest.StartMembers(t, 1, []roster.Member{
			{Box: "s0-0", Site: "s0", Trusted: true, DiskBytes: size},
			{Box: "s1-0", Site: "s1", DiskBytes: size},
			{Box: "s2-0", Site: "s2", DiskBytes: size},
		})
		rec := n.Publish(1, size)[0]
		n.Vouch("s1-0")
		n.Vouch("s2-0")
		n.Box("s0-0").Disk.BreakSector(custodytest.Path(rec), 100)
		time.Sleep(2 * deadline)
		if len(n.Box("s0-0").Disk.Files(custodytest.Path(rec))) == 0 {
			t.Error("the last of its bytes were deleted")
		}
	})
}

// startFullOrdinaryBoxes fills two ordinary boxes, and the trusted s0-0, with one version.
func startFullOrdinaryBoxes(t *testing.T, size int) (*custodytest.Network, object.Record) {
	n := custodytest.StartMembers(t, 1, []roster.Member{
		{Box: "s0-0", Site: "s0", Trusted: true, DiskBytes: int64(size)},
		{Box: "s1-0", Site: "s1", DiskBytes: int64(size)},
		{Box: "s2-0", Site: "s2", DiskBytes: int64(size)},
	})
	return n, n.Publish(1, size)[0]
}

func TestADamagedCopyOnAFullDiskOutlastsOrdinaryBoxesThatSendItOnlyUntilItHasGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, rec := startFullOrdinaryBoxes(t, 32*object.ChunkBytes)
		n.BeforeStep(func(box roster.Box, op, path string) {
			if box == "s0-0" && op == "remove" && strings.HasPrefix(path, custodytest.Path(rec)) {
				n.Box("s1-0").Disk.Delete("floor/")
				n.Box("s2-0").Disk.Delete("floor/")
			}
			if box == "s0-0" && op == "sync" { // no write mends it
				n.Box(box).Disk.BreakSector(custodytest.Path(rec), 100)
			}
		})
		n.Box("s0-0").Disk.BreakSector(custodytest.Path(rec), 100)
		time.Sleep(2 * deadline)
		if len(n.Box("s0-0").Disk.Files(custodytest.Path(rec))) == 0 {
			t.Error("the last of its bytes were deleted")
		}
	})
}

func TestARottenCopyOfOneChunkIsMendedOnAFullDiskFromOrdinaryBoxes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, rec := startFullOrdinaryBoxes(t, 5000)
		n.Box("s0-0").Disk.Rot(custodytest.Path(rec), 100)
		time.Sleep(2 * deadline)
		expectAllToVerify(t, n, rec)
	})
}
