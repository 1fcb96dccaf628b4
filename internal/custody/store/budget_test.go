package store_test

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/custody/store/storetest"
)

func TestACopyIsChargedForItsWholeBlocks(t *testing.T) {
	dir := storetest.Dir(t, t.TempDir())
	for start := range 2 {
		floor, err := store.OpenFloor(dir, store.NewBlockBudget(3*store.BlockBytes, store.BlockBytes))
		if err != nil {
			t.Fatal(err)
		}
		if start == 0 {
			mustSave(t, floor, 1, 1000)
			mustSave(t, floor, 2, store.BlockBytes+1)
		}
		if _, err := floor.Stage(1); !isNoRoom(err) || floor.Usage().Floor != 3*store.BlockBytes {
			t.Errorf("one more byte gave %v, with %+v", err, floor.Usage())
		}
	}
}

func TestTwoWhoSeeOneShortageHaveCopiesDeletedForItOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := store.NewBudget(100)
		budget.AddDemand(100)
		budget.OnPressure(func(need int64) {
			time.Sleep(time.Second)
			budget.ReleaseDemand(need)
		})
		time.AfterFunc(time.Millisecond, func() { budget.MakeWay(1) })
		err := budget.ReserveFloor(40)
		time.Sleep(time.Minute)
		if left := budget.Usage().Demand; err != nil || left != 59 {
			t.Errorf("%d bytes of demand copies are left, and the reservation gave %v", left, err)
		}
	})
}

func TestTheBudgetShrinksToTheFileSystemAndGrowsBack(t *testing.T) {
	synctest.Test(t, shrinkAndGrowBack)
}

func shrinkAndGrowBack(t *testing.T) {
	budget := store.NewBudget(100)
	budget.OnPressure(budget.ReleaseDemand)
	if budget.ReserveFloor(30) != nil || !budget.ReserveDemand(40) {
		t.Fatal("no room in an empty budget")
	}
	for _, step := range []struct {
		after  time.Duration
		spare  int64
		enough bool
		want   store.Usage
	}{
		{spare: 10, enough: true, want: store.Usage{Limit: 80, Floor: 30, Demand: 40}},
		{spare: -15, enough: true, want: store.Usage{Limit: 55, Floor: 30, Demand: 25}},
		{spare: -35, enough: false, want: store.Usage{Limit: 20, Floor: 30, Demand: 25}},
		{after: time.Second, spare: 0, enough: true, want: store.Usage{Limit: 55, Floor: 30, Demand: 25}},
		{after: time.Minute, spare: -35, enough: false, want: store.Usage{Limit: 20, Floor: 30, Demand: 25}},
		{after: store.ShortageGrace, spare: -35, enough: false, want: store.Usage{Limit: 20, Floor: 30}},
		{spare: 500, enough: true, want: store.Usage{Limit: 100, Floor: 30}},
	} {
		time.Sleep(step.after)
		if enough := budget.Fit(step.spare); enough != step.enough || budget.Usage() != step.want {
			t.Errorf("with %d to spare: %v and %+v, not %+v", step.spare, enough, budget.Usage(), step)
		}
	}
}

func TestRoomThatAnUploadHasYetToFillIsNotGivenToAnother(t *testing.T) {
	const spare = 1000
	budget := store.NewBudget(1 << 20)
	floor, err := store.OpenFloor(storetest.New(1<<20).Mount(), budget)
	if err != nil {
		t.Fatal(err)
	}
	slow, err := floor.Stage(600)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := slow.WriteAt(make([]byte, 100), 0); err != nil {
		t.Fatal(err)
	}
	budget.Fit(spare - 100)
	if free := budget.Free(); free != spare-600 {
		t.Errorf("beside an open upload, %d bytes are free", free)
	}
	slow.Discard()
	budget.Fit(spare)
	if free := budget.Free(); free != spare {
		t.Errorf("once it has gone, %d bytes are free", free)
	}
}

func TestAFileWhoseSizeCannotBeReadLeavesNoRoomThatMayNotBeThere(t *testing.T) {
	disk := storetest.New(1 << 20)
	rec, _ := mustSave(t, open(t, disk.Mount(), 1500), 1, 1000)
	disk.Spoil("floor/", syscall.EIO)

	floor := open(t, disk.Mount(), 1500)
	if _, err := floor.Stage(1000); err == nil {
		t.Error("a disk of 1,500 bytes was given 2,000")
	}
	floor.Weigh(rec)
	if charged := floor.Usage().Floor; charged != rec.Size {
		t.Errorf("once its record is known, it is charged %d bytes", charged)
	}
}

func TestAFileSystemThatIsSmallerThanTheLimitStillHasRoomForKeptCopies(t *testing.T) {
	budget := store.NewBudget(2000)
	budget.SetDemandRoom(400)
	budget.Fit(250)
	if room := budget.KeptRoom(); room != 200 {
		t.Errorf("it has room for %d bytes of its 250", room)
	}
}
