//go:build faults

package faults

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/lab/faults/judge"
	"harborline.example/tidewater/lab/harness"
)

// recovered waits until the floor is whole, and every box is back at work.
func (tr *trial) recovered(what string) {
	tr.t.Helper()
	tr.awaitFloor(judge.RepairedIn, "the floor after "+what)
	for _, b := range tr.Boxes {
		b.AwaitReady()
	}
	tr.publish(pick(tr.random, tr.Boxes), "after/"+what, 100)
}

func trustedAmong(boxes []*harness.Box) []*harness.Box {
	return slices.DeleteFunc(slices.Clone(boxes), func(b *harness.Box) bool { return b.Ordinary })
}

// age keeps every disk as it is now, and lets the network go on for a while.
func (tr *trial) age() {
	for _, b := range tr.Boxes {
		tr.pause(b)
		tr.backUp(b)
		tr.revive(b)
	}
	time.Sleep(8 * time.Second)
}

func TestEmptyAndOldDisksComeBack(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*trial, *harness.Box){"empty": (*trial).wipe, "old": (*trial).restore} {
		t.Run(name, func(t *testing.T) {
			tr := begin(t, 5, 2)
			tr.load()
			for _, role := range []string{"follower", "voter", "leader", "leader-and-voter"} {
				tr.age()
				voters := tr.voters()
				victims := map[string][]*harness.Box{
					"follower": without(tr.Boxes, voters...)[:1], "voter": voters[len(voters)-1:], "leader": voters[:1], "leader-and-voter": voters[:min(2, len(voters))],
				}[role]
				tr.kill(victims...)
				for _, b := range victims {
					spoil(tr, b)
				}
				tr.revive(victims...)
				tr.recovered(role)
			}
			tr.finish()
		})
	}
}

// Just before, two voters are cut off. So the newest records are on a bare majority, which the old disk then leaves.
func TestAllVotersRestartAtOnceAndOneHasAnOldDisk(t *testing.T) {
	tr := begin(t, harness.SitesWithRouted(t, 5), 2)
	tr.load()
	for round := range 4 {
		tr.age()
		var voters []*harness.Box
		harness.Within(t, 2*time.Minute, "five voters", func() error {
			voters = tr.voters()
			if len(voters) != 5 {
				return fmt.Errorf("the voters are %v", voters)
			}
			return nil
		})
		tr.cut(voters[3].Site, voters[4].Site)
		tr.publish(voters[0], "bare/majority", 100)
		time.Sleep(2 * time.Second)
		if round < 2 {
			tr.kill(voters...)
		} else {
			tr.kill(tr.Boxes...) // so that no follower remembers either
		}
		old := voters[round%2]
		tr.restore(old)
		tr.heal()
		// Those who know least come first, and have time to do harm.
		tr.revive(old, voters[3], voters[4])
		time.Sleep(8 * time.Second)
		tr.revive(tr.Boxes...)
		tr.recovered("restart")
	}
	tr.finish()
}

// A disk that rots doesn't spare the ledger's files. The box must start all the same, and give no wrong answer.
func TestTheLedgersFilesRot(t *testing.T) {
	tr := begin(t, 5, 2)
	tr.load()
	time.Sleep(185 * time.Second) // until then, a box may have the catalogue only in its log
	for round, b := range shuffled(tr.random, tr.Boxes) {
		time.Sleep(3 * time.Second)
		tr.kill(b)
		tr.noteLoss(b, "rot")
		filepath.WalkDir(filepath.Join(b.DataDir, "ledger"), func(path string, entry os.DirEntry, err error) error {
			content, _ := os.ReadFile(path)
			used := len(bytes.TrimRight(content, "\x00"))
			if used == 0 || tr.random.IntN(4) == 0 {
				return nil
			}
			for range 1 + used/[]int{1_000_000, 10_000, 500}[round%3] {
				content[tr.random.IntN(used)] ^= 1 << tr.random.IntN(8)
			}
			harness.Must(t, os.WriteFile(path, content, 0o600))
			return nil
		})
		tr.revive(b)
		tr.recovered("rot")
	}
	tr.finish()
}

// The log has moved on so far that the disks which come back can catch up only from a snapshot.
func TestDisksComeBackAfterTheLogHasForgottenThem(t *testing.T) {
	const (
		fillers       = 100
		deletionsEach = 330 // of a kilobyte, which makes twice what the log keeps
	)
	tr := begin(t, 4, 2)
	tr.load()
	time.Sleep(15 * time.Second)
	tr.age()
	voters := tr.voters()
	old := voters[0]
	empty := voters[1]
	intact := without(tr.Boxes, voters...)[0]
	tr.kill(old, empty, intact)
	tr.restore(old)
	tr.wipe(empty)
	var filling sync.WaitGroup
	for range fillers {
		b := pick(tr.random, trustedAmong(tr.running()))
		filling.Go(func() {
			for range deletionsEach {
				b.Delete("filler/" + strings.Repeat("x", 1000))
			}
		})
	}
	filling.Wait()
	tr.revive(tr.Boxes...)
	tr.recovered("snapshots")
	for _, b := range []*harness.Box{old, empty, intact} {
		if log, _ := os.ReadFile(b.Log); !bytes.Contains(log, []byte("snapshot")) {
			t.Errorf("%s needed no snapshot", b)
		}
	}
	tr.finish()
}

// Repair yields to reads, and the wiped box is as far from the others as a box can be.
func TestAWipedDiskOfLargeObjectsIsRefilledInTime(t *testing.T) {
	harness.NeedFastLinks(t)
	tr := begin(t, 3, 1)
	tr.stock("films", 6, always(50_000_000))
	tr.writers()
	tr.kill(tr.Boxes[2])
	tr.wipe(tr.Boxes[2])
	tr.finish()
}

// forceRecovery is the operator's part when most voters' disks are gone. Repair doesn't wait for it.
func (tr *trial) forceRecovery(survivor *harness.Box) {
	tr.open(judge.Outage{What: "leaderless"}, nil)
	tr.awaitFloor(judge.RepairedIn, "the floor with no leader")
	command := []string{"recover", "--force"}
	for _, flag := range []string{"--credentials", "--data"} {
		command = append(command, flag, survivor.Argv[slices.Index(survivor.Argv, flag)+1])
	}
	tr.kill(survivor)
	harness.MustRun(tr.t, command...)
	tr.mend()
}

// No promise covers this. But the version is still being read elsewhere, and so need not be lost.
func TestAllThreeFloorCopiesAreLostWhileADemandCopyIsRead(t *testing.T) {
	tr := begin(t, 4, 2)
	w := tr.stock("lucky", 1, always(300_000))[0]
	holders := tr.holdersOf(w)
	for _, b := range without(tr.Boxes, holders...) {
		c := tr.newClient(judge.Header)
		tr.awaitServed(b, w)
		tr.newWorkers().every(2*time.Second, func() { c.get(b, w.Name) })
	}
	time.Sleep(time.Second)
	tr.kill(holders...)
	for _, b := range holders {
		tr.noteLoss(b, "wipe")
		tr.audit.damage(b, func() { harness.Must(t, os.RemoveAll(floorOf(b))) }) // the ledger is not on trial
	}
	tr.revive(holders...)
	tr.finish()
}

// Two disks are as many as a version can lose. In networks this small, both are voters'.
func TestTwoDisksAreLostAtOnce(t *testing.T) {
	t.Parallel()
	for _, shape := range [][2]int{{3, 1}, {2, 2}, {3, 2}} {
		t.Run(fmt.Sprintf("%dx%d", shape[0], shape[1]), func(t *testing.T) {
			tr := begin(t, shape[0], shape[1])
			tr.load()
			for round := range 2 {
				time.Sleep(10 * time.Second)
				victims := tr.voters()[round:][:2]
				tr.kill(victims...)
				tr.wipe(victims[0])
				tr.wipe(victims[1])
				tr.revive(victims...)
				if len(tr.Boxes) == 3 {
					tr.forceRecovery(without(tr.Boxes, victims...)[0])
				}
				tr.recovered("two-disks")
			}
			tr.finish()
		})
	}
}

// Most of the voters are put back from backups, credentials and all, so nothing of their own says that they are old.
// They come back first, and could outvote the rest. The floor is left alone, since three disks could have all of a version.
func TestAMajorityOfTheVotersIsRestored(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][]string{"other voters remember": nil, "only ordinary boxes remember": {"--trusted-sites", "3", "--trusted", "1"}} {
		t.Run(name, func(t *testing.T) {
			tr := begin(t, 5, 2, flags...)
			tr.crowd(tr.stock("shelf", 24, mixed)[:8])
			tr.readers()
			writers := tr.writers()
			for range 2 {
				time.Sleep(10 * time.Second)
				voters := tr.voters()
				restored := voters[:min(len(voters), 3)]
				var putBack []func()
				for _, b := range restored {
					putBack = append(putBack, tr.backUpLedger(b))
				}
				time.Sleep(15 * time.Second)
				// For its first moments a record may be on those three disks alone, and nothing could then bring it back.
				writers.stop()
				last := tr.publish(voters[0], "before/restore", 100)
				tr.awaitServed(pick(tr.random, without(tr.Boxes, voters...)), last)
				tr.kill(voters...)
				for _, restore := range putBack {
					restore()
				}
				writers = tr.writers()
				tr.revive(restored...)
				time.Sleep(8 * time.Second)
				tr.revive(voters...)
				tr.recovered("restored-majority")
			}
			tr.finish()
		})
	}
}

// backUpLedger copies aside all that a box knows of the ledger. Call restore when the box is dead.
func (tr *trial) backUpLedger(b *harness.Box) (restore func()) {
	backups := map[string]string{filepath.Join(b.DataDir, "ledger"): tr.t.TempDir(), b.Credentials(): tr.t.TempDir()}
	tr.pause(b)
	harness.Freeze(tr.t, []*harness.Box{b})
	for folder, backup := range backups {
		harness.Must(tr.t, os.CopyFS(backup, os.DirFS(folder)))
	}
	tr.revive(b)
	return func() {
		tr.noteLoss(b, "restore")
		for folder, backup := range backups {
			harness.Must(tr.t, os.RemoveAll(folder))
			harness.Must(tr.t, os.CopyFS(folder, os.DirFS(backup)))
		}
	}
}
