package keep_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/knownbug"
)

func trashAt(n *custodytest.Network, place int) int {
	return n.Box(trustedHolders[place]).TrustedHolder.Status().Trash
}

func TestARestartDoesNotLetAFullTrashGrow(t *testing.T) {
	withTrashFiles(t, func(t *testing.T, n *custodytest.Network, _ []object.Record) {
		releaseByRule(t, n, 3, displacedDisk/20)
		publish(t, n, displacedDisk/10) // and so the trash is over its share
		time.Sleep(soon)
		before := trashAt(n, 0)
		n.Restart(trustedHolders[0])
		time.Sleep(soon)
		releaseByRule(t, n, 3, displacedDisk/20)
		if after := trashAt(n, 0); after > before {
			t.Errorf("it had %d files, and has %d", before, after)
		}
	})
}

func TestTheTrashMakesNoWayForTheRepairOfAnUnfinishedUploadsPart(t *testing.T) {
	withTrashFiles(t, func(t *testing.T, n *custodytest.Network, erased []object.Record) {
		n.Box(trustedHolders[0]).TrustedHolder.MakeWay(t.Context(), object.Record{Size: needsHeldRoom, Staged: true}, sourceHasIt)
		expectHeld(t, n, erased)
	})
}

func TestTheTrashOutlastsAnotherBoxsMistypedDiskAndARestartMeanwhile(t *testing.T) {
	withTrashFiles(t, func(t *testing.T, n *custodytest.Network, erased []object.Record) {
		n.Resize(trustedHolders[2], 100*displacedDisk) // which sets 7/8 of the others' disks aside for demand
		time.Sleep(later)
		n.Restart(trustedHolders[0])
		time.Sleep(later)
		expectHeld(t, n, erased)
	})
}

func TestTheTrashMakesWayBesideAnOpenUploadForAVersionThatIsShortOfCopies(t *testing.T) {
	withTrashFiles(t, func(t *testing.T, n *custodytest.Network, erased []object.Record) {
		rec := publish(t, n, displacedDisk/20)
		time.Sleep(soon)
		n.Box(trustedHolders[0]).Disk.Delete(custodytest.Path(rec))
		n.Restart(trustedHolders[0])
		box := n.Box(trustedHolders[0])
		usage := box.Floor.Usage()
		upload, err := box.Floor.Stage(usage.Limit - usage.Floor - usage.Kept)
		if err != nil {
			t.Fatal(err)
		}
		defer upload.Discard()
		time.Sleep(later)
		if len(n.Holding(rec)) != 3 || trashAt(n, 0) != len(erased)-1 {
			t.Errorf("it is on %v, and the trash has %d of %d files", n.Holding(rec), trashAt(n, 0), len(erased))
		}
	})
}

func TestTrashThatIsDeletedBoxByBoxStaysAway(t *testing.T) {
	for name, restarts := range map[string]bool{"under a running box": false, "across a restart": true} {
		t.Run(name, func(t *testing.T) {
			withTrashFiles(t, func(t *testing.T, n *custodytest.Network, _ []object.Record) {
				for _, box := range trustedHolders {
					n.Box(box).Disk.Delete("released/")
					if restarts {
						n.Restart(box)
					}
					time.Sleep(later)
				}
				if left := len(trash(n)) + trashAt(n, 0) + trashAt(n, 1) + trashAt(n, 2); left > 0 {
					t.Errorf("%d files are left, or counted", left)
				}
			})
		})
	}
}

func TestEmptyingTheTrashOnASmallFileSystemDoesNotRaiseItsShare(t *testing.T) {
	scenarioOf(t, members(roomy, roomy, roomy)[:len(trustedHolders)], func(t *testing.T, n *custodytest.Network) {
		const fileBytes = displacedDisk / 20
		box := n.Box(trustedHolders[0])
		fit := func() { box.Budget.Fit(displacedDisk - box.Disk.Used()) }
		fit()
		n.Log.BeginKeeping()
		feed := func() int {
			for range 12 {
				releaseByRule(t, n, 1, fileBytes)
				fit()
			}
			return trashAt(n, 0)
		}
		before := feed()
		time.Sleep(time.Second / 2)
		for range 2 { // one of which is over a second before the folder is counted
			time.Sleep(time.Second)
			box.Disk.Delete("released/")
			for range 10 {
				fit()
				time.Sleep(time.Second)
			}
			if after := feed(); after != before {
				t.Errorf("it had %d files, and has %d", before, after)
			}
		}
	})
}

func TestABoxWhoseOperatorHasDeletedOneTrashFileStillTakesOthers(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		older := publishUntil(t, n, 0, 2000)
		time.Sleep(soon)
		holders := n.Keeping(older)
		spare := without(trustedHolders, holders...)[0]
		n.Log.Erase(older, true)
		for len(n.Box(spare).Disk.Files("released/")) == 0 {
			releaseByRule(t, n, 1, 2000)
		}
		n.Box(spare).Disk.Delete("released/")
		time.Sleep(later)
		n.Crash(holders[1])
		n.Box(holders[1]).Disk.Delete("released/")
		time.Sleep(later)
		expectHeldTwice(t, n, older)
	})
}

func TestALedgerWithNoRoomGetsThatOfTrashOnlyIfAnotherBoxWithRoomHasIt(t *testing.T) {
	withTrashFiles(t, func(t *testing.T, n *custodytest.Network, erased []object.Record) {
		for _, box := range trustedHolders {
			n.RunOutOfRoom(box, true)
		}
		time.Sleep(later)
		expectHeld(t, n, erased)

		n.RunOutOfRoom(trustedHolders[2], false)
		time.Sleep(later)
		if trashAt(n, 0) > 0 || trashAt(n, 1) > 0 || trashAt(n, 2) != len(erased) {
			t.Errorf("the boxes have %d, %d and %d files", trashAt(n, 0), trashAt(n, 1), trashAt(n, 2))
		}

		n.RunOutOfRoom(trustedHolders[0], false)
		n.RunOutOfRoom(trustedHolders[1], false)
		time.Sleep(later)
		for _, rec := range erased {
			expectHeldTwice(t, n, rec)
		}
	})
}

func TestAFileHasItsNoteThoughThePowerIsCutAsSoonAsItIsInTheTrash(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		rec := publishUntil(t, n, 1, 2000)
		time.Sleep(soon)
		n.Log.Erase(rec, true)
		left := outOfReach(n, rec)
		for len(left) > 0 {
			time.Sleep(time.Millisecond)
			left = slices.DeleteFunc(left, func(box roster.Box) bool {
				hasMoved := n.Box(box).TrustedHolder.Status().Trash > 0
				if hasMoved {
					n.Box(box).Disk.LosePower(true)
				}
				return hasMoved
			})
		}
		expectHeldTwice(t, n, rec)
	})
}

func TestTheTrashThatADrainHandsOnKeepsItsNamesThroughAPowerCutJustAfter(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		rec := publishUntil(t, n, 0, 2000)
		time.Sleep(soon)
		leaving := n.Keeping(rec)[0]
		n.Log.Erase(rec, true)
		time.Sleep(soon)
		if err := drain(t, n, leaving); err != nil {
			t.Fatal(err)
		}
		for _, box := range trustedHolders {
			n.Box(box).Disk.LosePower(true)
		}
		n.Box(leaving).Disk.Delete("released/")
		expectHeldTwice(t, n, rec)
	})
}

func TestWhatARuleErasedIsCopiedAgainThoughTheLedgerHasForgottenWhoErasedWhat(t *testing.T) {
	var symptom error
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		n.Log.ForgetWriteOffs()
		rec := publishUntil(t, n, 0, 2000)
		time.Sleep(soon)
		lost := n.Keeping(rec)[0]
		before := map[roster.Box]custodytest.Backup{}
		for _, box := range without(trustedHolders, lost) {
			before[box] = n.Back(box)
		}
		n.Crash(lost)
		n.Log.Erase(rec, true)
		for box, disk := range before {
			n.Restore(box, disk.WithSnapshot())
		}
		time.Sleep(later)
		switch files := len(trash(n)[""]) + len(trash(n)[rec.Name]); files {
		case 1:
			symptom = errors.New("one box has it")
		case 0:
			t.Fatal("no box has it")
		}
	})
	knownbug.Expect(t, "trash-without-proof-is-kept-once", symptom)
}
