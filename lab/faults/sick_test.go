//go:build faults

package faults

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"testing"
	"time"

	"harborline.example/tidewater/lab/faults/judge"
	"harborline.example/tidewater/lab/harness"
)

// Two of each version's three files fail, in different ways: on a box that is running, and on one that then starts.
func TestFloorFilesFailWithErrors(t *testing.T) {
	tr := begin(t, 4, 2)
	tr.load()
	loop := func(path string) { harness.Must(t, errors.Join(os.Remove(path), os.Symlink(path, path))) }
	folder := func(path string) { harness.Must(t, errors.Join(os.Remove(path), os.MkdirAll(path+"/lost", 0o755))) }
	for _, spoil := range [][2]func(string){{loop, folder}, {folder, loop}} {
		time.Sleep(10 * time.Second)
		victims := shuffled(tr.random, tr.Boxes)[:2]
		tr.kill(victims[0])
		tr.pause(victims[1])
		harness.Freeze(t, victims[1:])
		for i, b := range victims {
			tr.note("errors")
			tr.audit.spoil(b, spoil[i])
		}
		tr.revive(victims...)
		tr.audit.expose(victims[1])
		tr.recovered("errors")
	}
	tr.finish()
}

// The leader's file system fills up, and later goes read-only. The others carry on, and it serves nothing meanwhile.
func TestAFileSystemFillsAndGoesReadOnly(t *testing.T) {
	disk := harness.Mount(t, 256)
	tr := begin(t, 4, 2)
	b := tr.voters()[0]
	tr.kill(b)
	tr.audit.damage(b, func() { disk.Take(b) })
	tr.revive(b)
	tr.recovered("moving")
	tr.load()
	sicken := func(what string, again func()) {
		time.Sleep(15 * time.Second)
		tr.open(judge.Outage{What: what, Box: b.Name}, b)
		harness.Within(t, time.Minute, "it is not ready", func() error {
			again()
			return harness.Do(http.MethodGet, b.AdminURL+"/readyz", nil).Has(http.StatusServiceUnavailable)
		})
		w := tr.publish(tr.trustedNear(tr.running()[len(tr.running())-1]), "while/"+what, 100)
		for range 15 {
			again()
			time.Sleep(time.Second)
		}
		if got := b.Get(w.Name); got.Refuses(http.StatusServiceUnavailable) != nil && got.Version() != w.Version {
			t.Errorf("with its disk %s, it neither refused nor gave version %d: %v", what, w.Version, got.Has(http.StatusOK))
		}
	}
	sicken("full", disk.Fill)
	disk.Free()
	tr.end(b)
	tr.recovered("full")

	aborted := false
	sicken("read-only", func() {
		if !aborted {
			disk.Abort()
		}
		aborted = true
	})
	tr.kill(b)
	tr.noteLoss(b, "remount") // which loses whatever was not synced
	tr.audit.damage(b, disk.Remount)
	tr.revive(b)
	tr.recovered("read-only")
	tr.finish()
}

// A box's writes neither end nor fail. It must say so and be replaced, and its readers are still held to every promise.
func TestADiskHangs(t *testing.T) {
	// A write is overdue after 20 s, the grace is 30 s, and the rest is the usual time for a repair.
	const replacedIn = 50*time.Second + judge.RepairedIn
	disk := harness.Mount(t, 256)
	tr := begin(t, 4, 2)
	b := pick(tr.random, without(tr.Boxes, tr.voters()...))
	tr.kill(b)
	tr.audit.damage(b, func() { disk.Take(b) })
	tr.revive(b)
	tr.recovered("moving")
	tr.stock("idle", 50, mixed)
	tr.load()

	release := disk.Hang("staging")
	harness.Within(t, replacedIn, "a floor without the hung disk", func() error {
		live := tr.live()
		for _, w := range live {
			if others := without(tr.holdersOf(w), b); len(others) < judge.FloorBoxes {
				return fmt.Errorf("%v is only on %v", &w.Write, others)
			}
		}
		return nil
	})
	if tr.metric("disk_sick") != 1 {
		t.Errorf("%v disks are said to be sick", tr.metric("disk_sick"))
	}
	release()
	tr.finish()
}
