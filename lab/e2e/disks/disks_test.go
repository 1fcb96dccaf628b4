// Package disks runs real boxes on disks that are damaged, full or read-only.
package disks

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// repairedIn is the deadline that is promised for a repair.
const repairedIn = time.Minute

func shows(b *harness.Box, metric string) error {
	if !strings.Contains(string(harness.Do(http.MethodGet, b.AdminURL+"/metrics", nil).Body), "\ntidewater_"+metric+"\n") {
		return fmt.Errorf("%s doesn't show %s", b, metric)
	}
	return nil
}

// expectSick waits until a box owns up to its disk in all three places.
func expectSick(t *testing.T, n *harness.Network, b *harness.Box) {
	t.Helper()
	harness.Within(t, repairedIn, "the sick disk shows", func() error {
		log, _ := os.ReadFile(b.Log)
		status := harness.MustRun(t, "status", "--admin-url", b.AdminURL, "--token", n.Token)
		if !strings.Contains(string(log), "the disk is sick") || !strings.Contains(status, "SICK DISK") {
			return fmt.Errorf("not in both the log and the status:\n%s", status)
		}
		return shows(b, "disk_sick 1")
	})
}

func loop(path string) error { return errors.Join(os.RemoveAll(path), os.Symlink(path, path)) }
func folder(path string) error {
	return errors.Join(os.RemoveAll(path), os.MkdirAll(path+"/lost", 0o755))
}

func TestFloorFilesThatCannotBeReadAreMadeAgain(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 3, 1)
	o := n.Boxes[0].Publish("films/one", harness.Noise("one", 200_000))
	running := n.Boxes[1]
	restarted := n.Boxes[2]
	harness.AwaitVisible(t, n.Boxes, o, time.Now())
	restarted.Kill()
	harness.Must(t, loop(restarted.FloorFile(o.Bytes)))
	harness.Must(t, folder(running.FloorFile(o.Bytes)))
	restarted.Start()
	restarted.AwaitReady()
	if said, _ := harness.Run(t, "fsck", "--admin-url", running.AdminURL, "--token", n.Token); strings.Contains(said, "not checked") {
		t.Errorf("fsck gave up: %s", said)
	}
	harness.Within(t, repairedIn, "the floor is whole", func() error { return harness.OnFloor(n.Boxes, o) })
	expectSick(t, n, running)
	expectSick(t, n, restarted)
}

func TestABoxStartsWhicheverOfItsFilesIsDamaged(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 2, 2)
	o := n.Boxes[0].Publish("menus/today", []byte("chowder"))
	b := n.Boxes[3]
	for i, name := range []string{"label.json", "ledger/catalog.db", "ledger/log", "staging", "demand/pack", "demand", "floor"} {
		b.Kill()
		harness.Must(t, []func(string) error{folder, folder, loop}[min(i, 2)](filepath.Join(b.DataDir, name)))
		b.Start()
		b.AwaitReady()
		harness.Within(t, repairedIn, "it serves without its "+name, func() error { return b.Get(o.Name).Is(o) })
	}
}

// onSmallDisk starts a network whose last box has a file system far smaller than its budget.
func onSmallDisk(t *testing.T) (*harness.Network, *harness.Box, *harness.FileSystem) {
	disk := harness.Mount(t, 96)
	n := harness.Start(t, 3, 2)
	b := n.Boxes[len(n.Boxes)-1]
	b.Kill()
	disk.Take(b)
	b.Start()
	b.AwaitReady()
	return n, b, disk
}

// outgrowBlock publishes enough that the ledger's log needs more room than its last block has left.
func outgrowBlock(through *harness.Box) {
	for i := range 8 {
		through.Publish(fmt.Sprint("filler/", i, strings.Repeat("x", 900)), nil)
	}
}

func TestDemandCopiesMakeWayForTheLedger(t *testing.T) {
	t.Parallel()
	n, b, disk := onSmallDisk(t)
	for i, demand := 0, 0; demand < 2; i++ {
		o := n.Boxes[0].Publish(fmt.Sprint("films/", i), harness.Noise(fmt.Sprint(i), 2_000_000))
		harness.AwaitVisible(t, []*harness.Box{b}, o, time.Now())
		for range 5 {
			harness.Must(t, b.Get(o.Name).Is(o))
		}
		if copies, _ := b.Copies(o.Name); len(copies) == 1 && copies[0].Kind == "demand" {
			demand++
		} else if i > 30 {
			t.Fatal("the box makes no demand copies")
		}
	}
	// A running box may drop its demand copies while the disk is still filling, and the stranger would take that room too.
	b.Pause()
	disk.Fill()
	b.Resume()
	outgrowBlock(n.Boxes[0])
	o := n.Boxes[0].Publish("menus/today", []byte("chowder"))
	harness.AwaitVisible(t, []*harness.Box{b}, o, time.Now())
	harness.Must(t, shows(b, `disk_used_bytes{kind="demand"} 0`))
	expectSick(t, n, b)
}

func TestABoxThatCannotRecordTheLedgerServesNothingOld(t *testing.T) {
	t.Parallel()
	for _, readOnly := range []bool{false, true} {
		t.Run(map[bool]string{false: "full", true: "read-only"}[readOnly], func(t *testing.T) {
			t.Parallel()
			n, b, disk := onSmallDisk(t)
			old := n.Boxes[0].Publish("menus/today", []byte("chowder"))
			deleted := n.Boxes[0].Publish("menus/secret", []byte("eel"))
			harness.AwaitVisible(t, []*harness.Box{b}, old, time.Now())
			harness.AwaitVisible(t, []*harness.Box{b}, deleted, time.Now())
			if readOnly {
				disk.Abort()
			} else {
				disk.Fill()
				harness.Within(t, repairedIn, "no demand copy is left", func() error { return shows(b, `disk_used_bytes{kind="demand"} 0`) })
			}
			squeeze := func() {
				if !readOnly {
					disk.Fill() // whatever the box has freed
				}
				outgrowBlock(n.Boxes[0])
			}
			harness.Within(t, repairedIn, "it is not ready", func() error {
				squeeze()
				return harness.Do(http.MethodGet, b.AdminURL+"/readyz", nil).Has(http.StatusServiceUnavailable)
			})
			// A voter records the ledger until its reserve has gone. Until then it must serve each new version.
			harness.Within(t, repairedIn, "it refuses reads", func() error {
				next := n.Boxes[0].Publish(old.Name, []byte(time.Now().String()))
				var answer harness.Answer
				harness.Within(t, harness.VisibleIn, "it serves nothing old", func() error {
					answer = b.Get(old.Name)
					if answer.Status == http.StatusServiceUnavailable {
						return nil
					}
					return answer.Is(next)
				})
				squeeze()
				return answer.Refuses(http.StatusServiceUnavailable)
			})
			current := n.Boxes[0].Publish(old.Name, []byte("bisque"))
			harness.Must(t, n.Boxes[0].Delete(deleted.Name).Has(http.StatusNoContent))
			expectSick(t, n, b)
			for _, name := range []string{old.Name, deleted.Name, fmt.Sprint(old.Name, "?version=", old.Version)} {
				harness.Must(t, b.Get(name).Refuses(http.StatusServiceUnavailable))
			}

			b.Kill()
			if readOnly {
				disk.Remount()
				b.Start()
			} else {
				b.Start() // still full
				harness.Within(t, repairedIn, "it has started, and refuses", func() error { return b.Get(old.Name).Refuses(http.StatusServiceUnavailable) })
				disk.Free()
			}
			b.AwaitReady()
			harness.AwaitVisible(t, []*harness.Box{b}, current, time.Now())
		})
	}
}

func TestRootLeavesNoFileThatTheBoxCannotOpen(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	const owner = 61234
	n := harness.Start(t, 3, 1)
	b := n.Boxes[0]
	b.Kill()
	credentials := b.Argv[slices.Index(b.Argv, "--credentials")+1]
	eachFile := func(visit func(path string) error) {
		for _, dir := range []string{credentials, b.DataDir} {
			harness.Must(t, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error { return visit(path) }))
		}
	}
	eachFile(func(path string) error { return os.Chown(path, owner, owner) })
	for dir := filepath.Dir(b.DataDir); dir != filepath.Dir(filepath.Dir(n.Dir)); dir = filepath.Dir(dir) {
		harness.Must(t, os.Chmod(dir, 0o755))
	}
	harness.MustRun(t, "recover", "--force", "--credentials", credentials, "--data", b.DataDir)
	b.Start()
	b.AwaitReady()
	b.Kill()
	eachFile(func(path string) error {
		var stat syscall.Stat_t
		if err := syscall.Stat(path, &stat); err != nil || stat.Uid != owner {
			return fmt.Errorf("%s belongs to user %d (%v)", path, stat.Uid, err)
		}
		return nil
	})
}
