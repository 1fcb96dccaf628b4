package keep_test

import (
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/custody/keep"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/knownbug"
)

const displacedDisk = 1_000_000

// withTrashFiles has three trusted boxes, each with about a third of its disk held.
func withTrashFiles(t *testing.T, play func(*testing.T, *custodytest.Network, []object.Record)) {
	scenarioOf(t, members(displacedDisk, displacedDisk, displacedDisk)[:len(trustedHolders)], func(t *testing.T, n *custodytest.Network) {
		n.Log.BeginKeeping()
		play(t, n, releaseByRule(t, n, 6, displacedDisk/20))
	})
}

func TestAnUploadThatIsRefusedDeletesNothingThatARuleErased(t *testing.T) {
	withTrashFiles(t, func(t *testing.T, n *custodytest.Network, erased []object.Record) {
		for _, tenths := range []int{6, 9} {
			upload := n.Upload(displacedDisk / 10 * tenths)
			upload.Condition.Present = true
			_, err := n.PublishKept(trustedHolders[0], upload)
			if err == nil {
				t.Fatal("it was published")
			}
			stage, err := n.Box(trustedHolders[0]).Floor.Stage(upload.Size) // as the parts of an S3 upload reserve
			if err == nil {
				stage.Discard()
			}
		}
		time.Sleep(time.Second)
		expectHeld(t, n, erased)
	})
}

func TestWhatARuleErasedMakesWayForVersionsUntilTheDisksAreNearlyFull(t *testing.T) {
	withTrashFiles(t, func(t *testing.T, n *custodytest.Network, _ []object.Record) {
		for range 8 {
			publish(t, n, displacedDisk/10)
			time.Sleep(time.Second) // for its holders to hear of the record
		}
		if len(trash(n)) > 0 {
			t.Errorf("%d versions are still held, in the room of demand copies", len(trash(n)))
		}
	})
}

// needsHeldRoom is the size of an upload that fits on those disks only without their trash files.
const needsHeldRoom = displacedDisk / 10 * 8

func blamesTrashFiles(err error) bool {
	return err != nil && object.AsRefusal(err).Reason == object.NoRoom && strings.Contains(err.Error(), "released/")
}

func TestARefusalNamesTrashFilesOnlyIfTheyAreInTheWay(t *testing.T) {
	withTrashFiles(t, func(t *testing.T, n *custodytest.Network, erased []object.Record) {
		for _, declared := range []int64{needsHeldRoom, -1} {
			upload := n.Upload(needsHeldRoom)
			upload.Size = declared
			_, err := n.PublishKept(trustedHolders[0], upload)
			if !blamesTrashFiles(err) || !strings.Contains(err.Error(), string(trustedHolders[1])) {
				t.Errorf("a publish of declared length %d got: %v", declared, err)
			}
		}
		_, err := n.Box(trustedHolders[0]).Floor.Stage(needsHeldRoom) // as the parts of an S3 upload reserve
		if !blamesTrashFiles(err) {
			t.Errorf("a reservation got: %v", err)
		}
		_, err = n.Box(trustedHolders[0]).Floor.Stage(2 * displacedDisk)
		if err == nil || blamesTrashFiles(err) {
			t.Errorf("a reservation of more than the disk got: %v", err)
		}
		expectHeld(t, n, erased)
	})
}

func TestAPublishThatNeedsTheRoomOfTrashFilesIsSaved(t *testing.T) {
	withTrashFiles(t, func(t *testing.T, n *custodytest.Network, _ []object.Record) {
		_, err := n.PublishKept(trustedHolders[0], n.Upload(needsHeldRoom))
		if err != nil && !blamesTrashFiles(err) {
			t.Fatal(err)
		}
		knownbug.Expect(t, "held-files-refuse-a-publish-that-fits", err)
	})
}

func TestAnUploadThatFillsABoxAndIsAbortedDeletesNothingThatARuleErased(t *testing.T) {
	scenarioOf(t, members(displacedDisk, displacedDisk, displacedDisk), func(t *testing.T, n *custodytest.Network) {
		n.Log.BeginKeeping()
		publishUntil(t, n, 0, displacedDisk/50)
		releaseByRule(t, n, 4, displacedDisk/100)
		box := n.Box(trustedHolders[0])
		before := len(box.Disk.Files("released/"))
		for {
			part, err := box.Floor.Stage(displacedDisk / 200)
			if err != nil {
				break
			}
			defer part.Discard()
		}
		time.Sleep(soon)
		if after := len(box.Disk.Files("released/")); after != before || before == 0 {
			t.Errorf("released/ had %d files, and has %d", before, after)
		}
	})
}

func TestACopyThatArrivesDuringAnOpenUploadDeletesNothingThatARuleErased(t *testing.T) {
	withTrashFiles(t, func(t *testing.T, n *custodytest.Network, _ []object.Record) {
		box := n.Box(trustedHolders[0])
		before := len(box.Disk.Files("released/"))
		usage := box.Floor.Usage()
		const copyBytes = displacedDisk / 50
		upload, err := box.Floor.Stage(usage.Limit - usage.Floor - usage.Kept - 2*copyBytes)
		if err != nil {
			t.Fatal(err)
		}
		defer upload.Discard()
		expectAllHeld := func(when string) {
			if after := len(box.Disk.Files("released/")); after != before || before == 0 {
				t.Errorf("released/ had %d files, and has %d %s", before, after, when)
			}
		}
		publish(t, n, copyBytes)
		time.Sleep(soon)
		expectAllHeld("after a publish")
		box.TrustedHolder.MakeWay(t.Context(), 3*copyBytes)
		expectAllHeld("after a repair has asked for room")
		time.Sleep(keep.ShortageGrace + soon)
		expectAllHeld("once the upload has outlasted the grace")
	})
}
