package store_test

import (
	"errors"
	"slices"
	"syscall"
	"testing"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/custody/store/storetest"
	"harborline.example/tidewater/internal/object"
)

func mustDoubt(t *testing.T, floor *store.Floor, id byte, size int) store.Label {
	t.Helper()
	rec, _ := mustSave(t, floor, id, size)
	label, _ := floor.Label(rec.Upload)
	if err := floor.Doubt(object.Record{Upload: rec.Upload}); err != nil || floor.Has(rec) {
		t.Fatalf("it is still a floor copy: %v", err)
	}
	return label
}

func TestAFileInDoubtOutlastsDemandCopiesButMakesWayForTheFloor(t *testing.T) {
	disk := storetest.New(1 << 20)
	mustDoubt(t, open(t, disk.Mount(), 3000), 1, 1000)
	disk.LosePower(false)
	budget := store.NewBudget(3000)
	budget.OnPressure(budget.ReleaseDemand)
	floor, err := store.OpenFloor(disk.Mount(), budget)
	if err != nil {
		t.Fatal(err)
	}
	if budget.ReserveDemand(2001) || !budget.ReserveDemand(2000) || floor.Usage().Floor != 0 {
		t.Fatalf("with 1,000 bytes in doubt, the budget has %+v", floor.Usage())
	}

	mustSave(t, floor, 2, 2000)
	if len(disk.Files("in-doubt/")) != 1 {
		t.Fatalf("demand copies could have made the room, and the disk has %v", disk.Paths())
	}
	mustSave(t, floor, 3, 1000)
	if len(floor.InDoubt()) > 0 || disk.Used() != 3000 {
		t.Errorf("the floor is full, and the disk has %v", disk.Paths())
	}
}

func TestAFileInDoubtThatIsKeptMakesWayForNothing(t *testing.T) {
	disk := storetest.New(1 << 20)
	floor := open(t, disk.Mount(), 3000)
	if err := floor.KeepInDoubt(mustDoubt(t, floor, 1, 1000)); err != nil {
		t.Fatal(err)
	}
	rec, content := version(2, 2001)
	if err := save(floor, rec, content); !isNoRoom(err) || len(disk.Files("set-aside/")) != 1 {
		t.Errorf("a save gave %v, and the disk has %v", err, disk.Paths())
	}
	mustSave(t, floor, 3, 2000)
}

func TestAFileInDoubtThatTheOperatorRemovesGivesItsRoomBack(t *testing.T) {
	mount := storetest.New(1 << 20).Mount()
	budget := store.NewBudget(3000)
	floor, err := store.OpenFloor(mount, budget)
	if err != nil {
		t.Fatal(err)
	}
	if err := mount.Remove("in-doubt/" + mustDoubt(t, floor, 1, 1000).String()); err != nil {
		t.Fatal(err)
	}
	floor.Tidy()
	if len(floor.InDoubt()) > 0 || budget.Free() != 3000 {
		t.Errorf("it knows of %v, and has %d bytes free", floor.InDoubt(), budget.Free())
	}
}

func TestAFileInDoubtMakesNoWayForASizeThatIsOnlyPresumed(t *testing.T) {
	disk := storetest.New(1 << 20)
	floor := open(t, disk.Mount(), 1<<20)
	mustDoubt(t, floor, 1, 1000)
	mustSave(t, floor, 2, 1000)
	disk.Spoil("floor/", syscall.EIO)
	budget := store.NewBudget(1 << 20)
	floor, err := store.OpenFloor(disk.Mount(), budget)
	if err != nil {
		t.Fatal(err)
	}
	budget.Fit(1 << 30)
	if len(floor.InDoubt()) != 1 {
		t.Fatalf("on a disk that is nearly empty it was deleted, for %+v", floor.Usage())
	}
	budget.Fit(-500)
	if len(floor.InDoubt()) > 0 {
		t.Error("it made no way for the ledger on a full file system")
	}
}

func TestTheNameOfAFileInDoubtGoesWhereTheFileGoes(t *testing.T) {
	disk := storetest.New(1 << 20)
	floor := open(t, disk.Mount(), 3000+int64(len("1 b/named\n")))
	doubt := func(id byte) store.Label {
		rec, _ := mustSave(t, floor, id, 1000)
		rec.Name = "b/named"
		label, _ := floor.Label(rec.Upload)
		if err := floor.Doubt(rec); err != nil || !slices.Contains(disk.Paths(), "in-doubt/"+label.String()+".name") {
			t.Fatalf("the disk has %v: %v", disk.Paths(), err)
		}
		return label
	}
	kept := doubt(1)
	doubt(2)
	if err := floor.KeepInDoubt(kept); err != nil {
		t.Fatal(err)
	}
	mustSave(t, floor, 3, 2000)
	if len(disk.Files("in-doubt/")) > 0 || !slices.Contains(disk.Paths(), "set-aside/"+kept.String()+".name") {
		t.Errorf("one was kept and one made way, and the disk has %v", disk.Paths())
	}
}

func TestTheBucketThatHasMostInDoubtMakesWayFirst(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		disk := storetest.New(1 << 20)
		floor := open(t, disk.Mount(), 4000)
		var labels []store.Label
		for i, name := range []object.Name{"maps/north", "live/1.ts", "live/2.ts", "live/3.ts"} {
			labels = append(labels, doubtNamed(t, floor, name, byte(i+1)))
		}
		if restarts {
			floor = open(t, disk.Mount(), 4000)
		}
		mustSave(t, floor, 9, 2000)
		if got, want := floor.InDoubt(), []store.Label{labels[0], labels[3]}; !slices.Equal(got, want) {
			t.Errorf("after a restart: %t; it kept %v, want the map and the last segment, %v", restarts, got, want)
		}
	}
}

func TestUploadsThatHaveNoRecordMakeWayAfterFilesThatWereReleased(t *testing.T) {
	floor := open(t, storetest.New(1<<20).Mount(), 6000)
	want := []store.Label{doubtNamed(t, floor, "", 1), doubtNamed(t, floor, "", 2), doubtNamed(t, floor, "", 3)}
	doubtNamed(t, floor, "north/tile", 4)
	doubtNamed(t, floor, "south/tile", 5)
	mustSave(t, floor, 9, 3000)
	if got := floor.InDoubt(); !slices.Equal(got, want) {
		t.Errorf("it kept %v, want those with no record, %v", got, want)
	}
}

func TestFilesThatMayYieldLeaveHalfOfTheRoomToDemandCopiesThatAskForIt(t *testing.T) {
	budget := store.NewBudget(6000)
	floor, err := store.OpenFloor(storetest.New(1<<20).Mount(), budget)
	if err != nil {
		t.Fatal(err)
	}
	var labels []store.Label
	for i, name := range []object.Name{"maps/north", "live/cut-short", "live/1.ts", "live/2.ts", "live/3.ts", "live/4.ts"} {
		labels = append(labels, doubtNamed(t, floor, name, byte(i+1)))
	}
	mayYield := func(label store.Label) bool { return label != labels[1] }
	floor.ShareWithDemand(mayYield)
	if got := floor.InDoubt(); len(got) != len(labels) {
		t.Fatalf("nothing wanted the room, and it kept only %v", got)
	}
	for range 3 {
		budget.ReserveDemand(1000)
		floor.ShareWithDemand(mayYield)
	}
	want := []store.Label{labels[0], labels[1], labels[4], labels[5]}
	if got := floor.InDoubt(); !slices.Equal(got, want) || floor.Usage().Demand != 2000 {
		t.Errorf("with %+v it kept %v, want %v", floor.Usage(), got, want)
	}
}

func TestTheNameBesideAFileIsChargedItsBlock(t *testing.T) {
	const blockBytes = 4096
	const limitBytes = 1 << 20
	disk := storetest.New(limitBytes)
	for i, when := range []string{"at first", "after a restart"} {
		budget := store.NewBlockBudget(limitBytes, blockBytes)
		floor, err := store.OpenFloor(disk.Mount(), budget)
		if err != nil {
			t.Fatal(err)
		}
		if i == 0 {
			doubtNamed(t, floor, "b/in-doubt", 1)
			kept := doubtNamed(t, floor, "b/kept", 2)
			rec, _ := mustSave(t, floor, 3, 1000)
			rec.Name = "b/set-aside"
			if err := errors.Join(floor.KeepInDoubt(kept), floor.SetAside(rec)); err != nil {
				t.Fatal(err)
			}
		}
		if charged := limitBytes - budget.Free(); charged != int64(len(disk.Paths()))*blockBytes {
			t.Errorf("%s, %d bytes are charged for %v", when, charged, disk.Paths())
		}
	}
}

// doubtNamed puts 1,000 bytes in doubt, counting the note. A higher id is a later upload.
func doubtNamed(t *testing.T, floor *store.Floor, name object.Name, id byte) store.Label {
	t.Helper()
	rec, content := version(id, 1000-len("1 \n")-len(name))
	rec.Name = name
	label := store.Label{Upload: rec.Upload, Since: 1, Until: 1 + uint64(id)}
	stage, err := floor.Stage(rec.Size)
	if err != nil {
		t.Fatal(err)
	}
	defer stage.Discard()
	_, err = stage.WriteAt(content, 0)
	err = errors.Join(err, stage.Seal(label, rec.Size, rec.Root), floor.Doubt(rec))
	if err != nil {
		t.Fatal(err)
	}
	return label
}
