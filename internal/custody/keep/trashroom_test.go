package keep_test

import (
	"io"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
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

func TestAPublishThatNeedsTheTrashsRoomIsSavedOnceThatIsEmptiedWithNoRestart(t *testing.T) {
	withTrashFiles(t, func(t *testing.T, n *custodytest.Network, _ []object.Record) {
		_, err := n.PublishKept(trustedHolders[0], n.Upload(needsHeldRoom))
		if !blamesTrashFiles(err) {
			t.Fatal(err)
		}
		time.Sleep(soon)
		for _, box := range trustedHolders {
			n.Box(box).Disk.Delete("released/")
		}
		time.Sleep(soon)
		publish(t, n, needsHeldRoom)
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
		box.TrustedHolder.MakeWay(t.Context(), object.Record{Size: 3 * copyBytes}, sourceHasIt)
		expectAllHeld("after a repair has asked for room")
		time.Sleep(custody.ShortageGrace + soon)
		expectAllHeld("once the upload has outlasted the grace")
	})
}

func sourceHasIt() error { return nil }

func TestOneErasedFileThatIsLargerThanTheTrashsShareTakesNoOlderFileWithIt(t *testing.T) {
	withTrashFiles(t, func(t *testing.T, n *custodytest.Network, erased []object.Record) {
		releaseByRule(t, n, 1, displacedDisk/100*42)
		expectHeld(t, n, erased)
	})
}

// fillWithUpload has a box seal an upload that leaves it so many bytes, and that is never
// committed.
func fillWithUpload(t *testing.T, box *custodytest.Box, leftBytes int64) {
	usage := box.Floor.Usage()
	body := make([]byte, usage.Limit-usage.Floor-usage.Kept-leftBytes)
	stage, err := box.Floor.Stage(int64(len(body)))
	if err != nil {
		t.Fatal(err)
	}
	_, _ = stage.WriteAt(body, 0) // the seal checks it
	var hashes object.ChunkHashes
	for chunk := range slices.Chunk(body, object.ChunkBytes) {
		hashes = hashes.Add(chunk)
	}
	label := store.Label{Upload: object.UploadID{9}, Since: 1, Until: math.MaxInt32, HistoryID: 1}
	err = stage.Seal(label, int64(len(body)), hashes.Root())
	if err != nil {
		t.Fatal(err)
	}
}

func TestACopyThatArrivesBesideASealedUncommittedUploadDeletesNoTrash(t *testing.T) {
	withTrashFiles(t, func(t *testing.T, n *custodytest.Network, erased []object.Record) {
		fillWithUpload(t, n.Box(trustedHolders[0]), displacedDisk/20)
		publish(t, n, displacedDisk/50)
		time.Sleep(soon)
		expectHeld(t, n, erased)
	})
}

func TestWhatARuleErasesWhileAnUploadFillsTheBoxGoesToTheTrash(t *testing.T) {
	fills := map[string]func(*testing.T, *custodytest.Box){
		"open": func(t *testing.T, box *custodytest.Box) {
			usage := box.Floor.Usage()
			upload, err := box.Floor.Stage(usage.Limit - usage.Floor - usage.Kept)
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(upload.Discard)
		},
		"sealed": func(t *testing.T, box *custodytest.Box) { fillWithUpload(t, box, 0) },
	}
	for name, fill := range fills {
		t.Run(name, func(t *testing.T) {
			withTrashFiles(t, func(t *testing.T, n *custodytest.Network, erased []object.Record) {
				rec := publish(t, n, displacedDisk/50)
				time.Sleep(soon)
				fill(t, n.Box(trustedHolders[0]))
				n.Log.Erase(rec, true)
				time.Sleep(soon)
				expectHeld(t, n, append(erased, rec))
			})
		})
	}
}

func TestWhatARuleErasesUnderAMistypedLimitGoesToTheTrash(t *testing.T) {
	withTrashFiles(t, func(t *testing.T, n *custodytest.Network, erased []object.Record) {
		rec := publish(t, n, displacedDisk/50)
		time.Sleep(soon)
		n.Resize(trustedHolders[0], displacedDisk/10)
		time.Sleep(soon)
		n.Log.Erase(rec, true)
		time.Sleep(soon)
		expectHeld(t, n, append(erased, rec))
	})
}

func TestTheTrashMakesWayForARepairOnlyOnceItsSourceHasSentEveryByte(t *testing.T) {
	withTrashFiles(t, func(t *testing.T, n *custodytest.Network, erased []object.Record) {
		box := n.Box(trustedHolders[0])
		box.TrustedHolder.MakeWay(t.Context(), object.Record{Size: needsHeldRoom}, func() error { return io.ErrUnexpectedEOF })
		expectHeld(t, n, erased)
		box.TrustedHolder.MakeWay(t.Context(), object.Record{Size: needsHeldRoom}, sourceHasIt)
		stage, err := box.Floor.Stage(needsHeldRoom)
		if err != nil {
			t.Fatal(err)
		}
		stage.Discard()
	})
}

func TestADrainEndsOnlyIfTheTrashThatItHandsOnWillStay(t *testing.T) {
	scenarioOf(t, members(roomy, displacedDisk, displacedDisk), func(t *testing.T, n *custodytest.Network) {
		n.Log.BeginKeeping()
		erased := releaseByRule(t, n, 20, displacedDisk/100)
		err := drain(t, n, trustedHolders[0])
		if err == nil {
			n.Box(trustedHolders[0]).Disk.Delete("released/")
		}
		time.Sleep(later)
		if left := len(trash(n)); left != len(erased) {
			t.Errorf("the drain ended with %v, and %d of %d files are left", err, left, len(erased))
		}
	})
}

func TestTrashThatNoOtherBoxHasCountsAmongABoxsLastCopies(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		rec := publishUntil(t, n, 0, 2000)
		time.Sleep(soon)
		holders := n.Keeping(rec)
		n.Log.Erase(rec, true)
		time.Sleep(later)
		asker := n.Box(without(trustedHolders, holders...)[0])
		expectLast := func(want int) {
			t.Helper()
			last, err := asker.Repairer.LastCopies(t.Context(), holders[0])
			if last != want || err != nil {
				t.Errorf("it has %d last copies, want %d: %v", last, want, err)
			}
		}
		expectLast(0)
		n.Wipe(holders[1])
		expectLast(1)
		time.Sleep(later)
		expectLast(0)
	})
}

func TestAFetchedObjectGoesToTheTrashOnlyOnceItsBucketHasNoOrigin(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		for _, origin := range []string{"http://old.example", ""} {
			upload := n.Upload(2000)
			upload.Origin = &object.Origin{}
			rec, err := n.PublishKept(trustedHolders[0], upload)
			if err != nil {
				t.Fatal(err)
			}
			time.Sleep(soon)
			n.Log.SetOrigin(origin)
			n.Log.Erase(rec, true)
			time.Sleep(soon)
			if files := len(trash(n)[rec.Name]); (files >= 2) != (origin == "") {
				t.Errorf("with the origin %q, %d boxes have it in the trash", origin, files)
			}
		}
	})
}
