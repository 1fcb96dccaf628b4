package keep_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/custody/store/storetest"
	"harborline.example/tidewater/internal/object"
)

func expectHeldTwice(t *testing.T, n *custodytest.Network, rec object.Record) {
	t.Helper()
	files := trash(n)[rec.Name]
	isWrong := func(content []byte) bool { return object.Sum(content) != rec.Root }
	if len(files) != 2 || slices.ContainsFunc(files, isWrong) {
		t.Errorf("%d files are held under its name, and any is wrong: %t", len(files), slices.ContainsFunc(files, isWrong))
	}
}

func writeFile(t *testing.T, disk *storetest.Disk, path string, content []byte) {
	t.Helper()
	file, err := disk.Mount().Create(path)
	if err != nil {
		t.Fatal(err)
	}
	_, err = file.WriteAt(content, 0)
	if err != nil || file.Sync() != nil || disk.Mount().SyncDir("floor") != nil {
		t.Fatal("can't write", path)
	}
}

func TestATrashFileThatRotsIsReplacedFromTheOther(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		rec := publishUntil(t, n, 0, 2000)
		time.Sleep(soon)
		n.Log.Erase(rec, true)
		time.Sleep(later)
		n.Box(trustedHolders[0]).Disk.Rot("released/", 0) // and so its note's first byte too
		time.Sleep(later)
		expectHeldTwice(t, n, rec)
		if len(trash(n)) != 1 {
			t.Errorf("the damaged file is still there to be published: %v", n.Box(trustedHolders[0]).Disk.Paths())
		}
	})
}

func TestATrustedHolderThatMissedARulesReleaseHasItsFileCopiedAgainWhenTheOtherIsLost(t *testing.T) {
	for _, lostAfter := range []time.Duration{0, later} {
		t.Run(fmt.Sprint("after ", lostAfter), func(t *testing.T) {
			scenario(t, func(t *testing.T, n *custodytest.Network) {
				rec := publishUntil(t, n, 0, 2000)
				time.Sleep(soon)
				other := without(n.Keeping(rec), trustedHolders[0])[0]
				before := n.Back(trustedHolders[0])
				n.Log.Erase(rec, true)
				n.Restore(trustedHolders[0], before.WithSnapshot())
				time.Sleep(time.Second + lostAfter)
				n.Wipe(other)
				time.Sleep(later)
				expectHeldTwice(t, n, rec)
			})
		})
	}
}

func TestEachOfAErasedUploadsFloorFilesIsHeld(t *testing.T) {
	for good := range 2 {
		t.Run(fmt.Sprint("the good one is number ", good), func(t *testing.T) {
			scenario(t, func(t *testing.T, n *custodytest.Network) {
				was := object.Record{Name: "maps/central", Upload: object.UploadID{2}}
				n.Crash(trustedHolders[0])
				for i, label := range []string{"t3-9", "v4"} {
					writeFile(t, n.Box(trustedHolders[0]).Disk, fmt.Sprintf("floor/%x.%s", was.Upload, label), fmt.Append(nil, i == good))
				}
				n.Restart(trustedHolders[0])
				err := n.Box(trustedHolders[0]).TrustedHolder.Discard(was, false)
				isGood := func(content []byte) bool { return bytes.Equal(content, []byte("true")) }
				if files := trash(n)[was.Name]; err != nil || !slices.ContainsFunc(files, isGood) {
					t.Errorf("it holds %q: %v", files, err)
				}
			})
		})
	}
}

func TestWhatARuleReleasedIsCopiedAgainThoughNoTrustedHolderRemembersTheRelease(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		rec := publishUntil(t, n, 0, 2000)
		time.Sleep(soon)
		other := without(n.Keeping(rec), trustedHolders[0])[0]
		n.Box(other).Disk.Delete("kept/")
		var before []custodytest.Backup
		for _, box := range trustedHolders {
			before = append(before, n.Back(box))
		}
		n.Log.Erase(rec, true)
		for i, box := range trustedHolders {
			n.Restore(box, before[i].WithSnapshot())
		}
		time.Sleep(later)
		if held := len(trash(n)[""]) + len(trash(n)[rec.Name]); held != 2 {
			t.Errorf("%d boxes hold it", held)
		}
		for _, box := range trustedHolders {
			n.Restart(box)
		}
		time.Sleep(later)
		if held := len(trash(n)[""]) + len(trash(n)[rec.Name]); held != 2 {
			t.Errorf("after a restart, %d boxes hold it", held)
		}
	})
}

func TestATrustedHolderThatMissedAPublishersErasureDeletesItsCopy(t *testing.T) {
	for trusted := range 3 {
		t.Run(fmt.Sprint(trusted, " trusted holders"), func(t *testing.T) {
			scenario(t, func(t *testing.T, n *custodytest.Network) {
				rec := publishUntil(t, n, trusted, 2000)
				time.Sleep(soon)
				var before []custodytest.Backup
				for _, box := range trustedHolders {
					before = append(before, n.Back(box))
				}
				n.Log.Erase(rec, false)
				for i, box := range trustedHolders {
					n.Restore(box, before[i].WithSnapshot())
				}
				time.Sleep(later)
				if len(trash(n))+len(n.Keeping(rec))+len(n.Holding(rec)) > 0 {
					t.Errorf("%d names are in the trash, and it is on %v and %v", len(trash(n)), n.Keeping(rec), n.Holding(rec))
				}
			})
		})
	}
}

func TestADrainIsNotToldThatARottenFileHoldsItsGoodOne(t *testing.T) {
	for how, rottenLeavesFirst := range map[string]bool{"the rotten one stays": false, "it is handed on first": true} {
		t.Run(how, func(t *testing.T) {
			scenario(t, func(t *testing.T, n *custodytest.Network) {
				rec := publishUntil(t, n, 0, 2000)
				time.Sleep(soon)
				leaving := n.Keeping(rec)
				n.Log.Erase(rec, true)
				time.Sleep(soon)
				n.Box(leaving[0]).Disk.Rot("released/", 0)
				if !rottenLeavesFirst {
					leaving = leaving[1:]
				}
				for _, box := range leaving {
					if err := drain(t, n, box); err != nil {
						t.Fatal(err)
					}
					n.Box(box).Disk.Delete("released/")
				}
				if !slices.ContainsFunc(trash(n)[rec.Name], func(content []byte) bool { return object.Sum(content) == rec.Root }) {
					t.Error("no box that is left holds it intact")
				}
			})
		})
	}
}

func TestWhatARuleErasedIsNotTakenForAFailedUploadWhileASnapshotIsBeingInstalled(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		away := trustedHolders[1]
		n.Blind(away)
		var rec object.Record
		for !slices.Contains(n.Holding(rec), away) {
			rec = publish(t, n, 2000)
		}
		n.Log.Erase(rec, true)
		n.TakeSnapshot(away, soon)
		if len(n.Box(away).Disk.Files("released/")) == 0 {
			t.Errorf("it deleted its file, and has %v", n.Box(away).Disk.Paths())
		}
	})
}
