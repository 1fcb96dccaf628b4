package repair_test

import (
	"syscall"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// euclean is what ext4 and XFS say of a corrupt inode.
const euclean = syscall.Errno(117)

func TestAnErrorOfAnyKindCondemnsTheCopyAndNotTheBox(t *testing.T) {
	for _, kind := range []syscall.Errno{syscall.EIO, euclean, syscall.EBADMSG, syscall.ELOOP, syscall.EACCES, syscall.EISDIR, syscall.ESTALE} {
		t.Run(kind.Error(), func(t *testing.T) {
			scenario(t, 3, 2, func(t *testing.T, n *custodytest.Network) {
				rec := n.Publish(10, 2000)[0]
				checked := rec.Holders[0]
				restarted := rec.Holders[1]
				n.Box(checked).Disk.Spoil(custodytest.Path(rec), kind)
				n.Box(restarted).Disk.Spoil(custodytest.Path(rec), kind)
				n.Isolate(checked) // so that it can be seen before it is repaired
				found, err := n.Box(checked).Repairer.Check(t.Context())
				if short := n.Box(checked).Repairer.Status().BelowFloor; err != nil || len(found.Rotten) != 1 || short == 0 {
					t.Errorf("the check found %+v and %v, and %d copies count as short", found, err, short)
				}
				n.Heal()
				n.Restart(restarted)
				time.Sleep(time.Millisecond)
				if b := n.Box(restarted); b.Floor.Usage().Floor != b.Disk.Used() {
					t.Errorf("after a restart it counts %d bytes of %d", b.Floor.Usage().Floor, b.Disk.Used())
				}
				time.Sleep(deadline)
				n.ExpectSettled()
			})
		})
	}
}

func TestAProcessThatRunsShortCondemnsNothing(t *testing.T) {
	scenario(t, 3, 1, func(t *testing.T, n *custodytest.Network) {
		n.Publish(10, 2000)
		b := n.Box("s0-0")
		for _, kind := range []syscall.Errno{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM} {
			b.Disk.Spoil("floor/", kind)
			time.Sleep(deadline)
		}
		if s := b.Repairer.Status(); s.Rotted != 0 || b.Floor.Fault() != nil {
			t.Errorf("%d copies were condemned, and the disk's fault is %v", s.Rotted, b.Floor.Fault())
		}
	})
}

func TestCopiesThatWereAllUnreadableForAWhileAreNotLost(t *testing.T) {
	scenario(t, 3, 2, func(t *testing.T, n *custodytest.Network) {
		records := n.Publish(10, 2000)
		for _, kind := range []error{syscall.EACCES, nil} {
			for _, box := range n.Names() {
				n.Box(box).Disk.Spoil("floor/", kind)
			}
			time.Sleep(2 * deadline)
		}
		n.ExpectSettled()
		for _, rec := range records {
			for _, box := range n.Holding(rec) {
				if b := n.Box(box); !b.Floor.Has(rec) || b.Repairer.Status().BelowFloor > 0 {
					t.Errorf("%s has not taken version %d back", box, rec.Version)
				}
			}
		}
	})
}

func TestCopiesOnADiskThatCanBeNeitherReadNorWrittenAreMadeElsewhere(t *testing.T) {
	scenario(t, 3, 2, func(t *testing.T, n *custodytest.Network) {
		records := n.Publish(20, 2000)
		disk := n.Box("s1-0").Disk
		disk.Spoil("floor/", euclean)
		disk.RefuseChanges(syscall.EROFS)
		time.Sleep(deadline)
		for _, rec := range records {
			n.ExpectFloor(rec, "s1-0")
		}
		disk.RefuseChanges(nil)
		time.Sleep(3 * deadline)
		n.ExpectSettled()
		if left := disk.Files("floor/"); len(left) > 0 {
			t.Errorf("%d spoiled files are still there", len(left))
		}
	})
}

func TestRepairGoesRoundAStandInThatIsTooSlow(t *testing.T) {
	scenario(t, 4, 2, func(t *testing.T, n *custodytest.Network) {
		records := n.Publish(1200, 100)
		// s1-1 is the first choice to stand in for its site-mate. It answers, but its fetches crawl.
		n.SetFilter(func(from, _ roster.Box, m peer.Message) bool {
			if from == "s1-1" && m.Kind == peer.KindAskChunks {
				time.Sleep(2 * time.Minute)
			}
			return true
		})
		n.Crash("s1-0")
		time.Sleep(2 * deadline)
		for _, rec := range records {
			n.ExpectFloor(rec, "s1-0")
			if t.Failed() {
				break
			}
		}
	})
}

func TestABoxWhoseDiskHangsSaysSoAndIsReplacedUntilItAnswersAgain(t *testing.T) {
	scenario(t, 4, 2, func(t *testing.T, n *custodytest.Network) {
		records := n.Publish(20, 2000)
		hung := n.Box(records[0].Holders[0])
		release := hung.Disk.Hang("")
		defer release()
		time.Sleep(deadline + 10*time.Second) // nobody reads, so it takes the scrub to notice
		expectFloors(n, records, records[0].Holders[0])
		if hung.Floor.Fault() == nil {
			t.Error("it finds nothing wrong with its disk")
		}
		n.Publish(10, 2000)
		release()
		time.Sleep(2 * deadline)
		n.ExpectSettled()
		if rotted := hung.Repairer.Rotted(); rotted != 0 || hung.Floor.Fault() != nil {
			t.Errorf("%d copies were condemned, and the disk's fault is %v", rotted, hung.Floor.Fault())
		}
	})
}

func TestAShortStallCopiesNothing(t *testing.T) {
	scenario(t, 4, 2, func(t *testing.T, n *custodytest.Network) {
		n.Publish(20, 2000)
		release := n.Box("s1-0").Disk.Hang("")
		time.Sleep(20 * time.Second)
		release()
		time.Sleep(deadline)
		if made := adopted(n, n.Names()...); made != 0 {
			t.Errorf("%d copies were made", made)
		}
	})
}
