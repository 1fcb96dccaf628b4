package faults

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"harborline.example/tidewater/lab/faults/judge"
	"harborline.example/tidewater/lab/harness"
)

// These test the audit itself, on real boxes.

// withCopyOnLastDisk starts four boxes, and publishes until the disk that is read last has a floor copy.
func withCopyOnLastDisk(t *testing.T) (tr *trial, last *harness.Box, path string) {
	t.Parallel()
	tr = newTrial(t, 2, 2)
	last = tr.Boxes[3]
	for len(list(floorOf(last))) == 0 {
		tr.publish(tr.Boxes[0], "kept/thing", 1000)
	}
	tr.audit.look()
	return tr, last, filepath.Join(floorOf(last), list(floorOf(last))[0])
}

func (tr *trial) expectBroken(want ...judge.Promise) {
	tr.t.Helper()
	verdict := judge.Judge(tr.record)
	var broken []judge.Promise
	for _, v := range verdict.Violations {
		tr.t.Logf("%s: %s", v.Promise, v.What)
		broken = append(broken, v.Promise)
	}
	broken = slices.Compact(broken)
	if !slices.Equal(broken, want) {
		tr.t.Errorf("the judge found %v broken, and not %v", broken, want)
	}
}

// moveDuring holds a look up before the last disk, with a pipe among the files of the one before.
// Meanwhile the last box is told to hand its copies on, and is given so long to do it.
func (tr *trial) moveDuring(look func(), patience time.Duration) (moved bool) {
	pipe := filepath.Join(floorOf(tr.Boxes[2]), "pipe")
	last := tr.Boxes[3]
	harness.Must(tr.t, syscall.Mkfifo(pipe, 0o644))
	done := make(chan bool)
	go func() {
		held, _ := os.OpenFile(pipe, os.O_WRONLY, 0) // returns once the look has opened it too
		go harness.Do(http.MethodPost, last.AdminURL+"/v1/drain/"+last.Name, nil, "Authorization", "Bearer "+last.Token)
		for end := time.Now().Add(patience); len(list(floorOf(last))) > 0 && time.Now().Before(end); {
			time.Sleep(10 * time.Millisecond)
		}
		moved := len(list(floorOf(last))) == 0
		held.Close()
		done <- moved
	}()
	look()
	return <-done
}

// This is why the boxes are stopped. The move is a proper one, as the change log shows, and yet the look finds only two copies.
func TestALastLookAtRunningBoxesMistakesAMoveForADip(t *testing.T) {
	tr, _, _ := withCopyOnLastDisk(t)
	if !tr.moveDuring(func() { tr.audit.closeLocked(&tr.record) }, time.Minute) {
		t.Fatal("the copy did not move")
	}
	tr.expectBroken(judge.Placement)
	if judge.Judge(tr.record).Tested[judge.Dipless] == 0 {
		t.Error("the change log missed the move")
	}
}

func TestNothingMovesDuringTheLastLook(t *testing.T) {
	tr, _, _ := withCopyOnLastDisk(t)
	if tr.moveDuring(func() { tr.audit.close(&tr.record) }, 5*time.Second) {
		t.Error("the copy moved")
	}
	tr.expectBroken()
}

func TestADipJustBeforeTheLastLookIsFound(t *testing.T) {
	tr, last, path := withCopyOnLastDisk(t)
	tr.pause(last) // or it might mend the dip first
	harness.Must(t, os.Remove(path))
	tr.audit.close(&tr.record)
	tr.revive(last)
	tr.expectBroken(judge.Placement, judge.Dipless)
}

func TestADipOfMicrosecondsIsFound(t *testing.T) {
	tr, last, path := withCopyOnLastDisk(t)
	aside := filepath.Join(last.DataDir, "aside")
	harness.Must(t, os.Rename(path, aside))
	harness.Must(t, os.Rename(aside, path))
	tr.audit.close(&tr.record)
	tr.expectBroken(judge.Dipless)
}

func TestARottenCopyCountsAgainOnlyOnceALookHasFoundItMendedInPlace(t *testing.T) {
	tr, last, path := withCopyOnLastDisk(t)
	tr.pause(tr.Boxes...)
	defer tr.revive(tr.Boxes...)
	intact, err := os.ReadFile(path)
	harness.Must(t, err)
	isCounted := func() bool {
		harness.Must(t, os.Chtimes(floorOf(last), time.Now(), time.Now())) // or the look passes the folder by
		tr.audit.look()
		return tr.audit.changeLog.held[last][uploadOf(filepath.Base(path))]
	}
	tr.audit.rot(last, tr.saved, tr.flip)
	if isCounted() {
		t.Error("the rotten copy counts")
	}
	harness.Must(t, os.WriteFile(path, intact, 0o600))
	if !isCounted() {
		t.Error("the mended copy does not count")
	}
}
