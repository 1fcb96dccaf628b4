package keep_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

const (
	roomy = 100 << 20
	// soon is the time for a survey and a copy. later also covers a trusted holder's grace, or a
	// repair.
	soon  = 10 * time.Second
	later = 2 * time.Minute
)

// trustedHolders are the trusted boxes of every scenario, each in a site of its own. Nine more
// sites have an ordinary box each.
var trustedHolders = []roster.Box{"t0-0", "t1-0", "t2-0"}

func members(trustedHolderBytes ...int64) (all []roster.Member) {
	for i, box := range trustedHolders {
		all = append(all, roster.Member{Box: box, Site: roster.Site(fmt.Sprint("t", i)), Trusted: true, DiskBytes: trustedHolderBytes[i]})
	}
	for i := range 9 {
		all = append(all, roster.Member{Box: roster.Box(fmt.Sprintf("s%d-0", i)), Site: roster.Site(fmt.Sprint("s", i)), DiskBytes: roomy})
	}
	return all
}

func scenarioOf(t *testing.T, all []roster.Member, play func(*testing.T, *custodytest.Network)) {
	t.Helper()
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { play(t, custodytest.StartMembers(t, 1, all)) })
}

func scenario(t *testing.T, play func(*testing.T, *custodytest.Network)) {
	t.Helper()
	scenarioOf(t, members(roomy, roomy, roomy), func(t *testing.T, n *custodytest.Network) {
		n.Log.BeginKeeping()
		time.Sleep(soon)
		play(t, n)
	})
}

func isTrustedHolder(box roster.Box) bool { return slices.Contains(trustedHolders, box) }

func publish(t *testing.T, n *custodytest.Network, size int) object.Record {
	t.Helper()
	rec, err := n.PublishKept(trustedHolders[0], n.Upload(size))
	if err != nil {
		t.Fatal(err)
	}
	return rec
}

func publishMany(t *testing.T, n *custodytest.Network, count, size int) (records []object.Record) {
	t.Helper()
	for range count {
		records = append(records, publish(t, n, size))
	}
	return records
}

// publishUntil returns the first version whose floor has so many trusted boxes, and releases the
// rest.
func publishUntil(t *testing.T, n *custodytest.Network, trusted, size int) object.Record {
	t.Helper()
	for range 200 {
		rec := publish(t, n, size)
		if len(slices.DeleteFunc(slices.Clone(rec.Holders), isTrustedHolder)) == len(rec.Holders)-trusted {
			return rec
		}
		n.Log.Erase(rec, false)
	}
	t.Fatalf("no floor had %d trusted boxes", trusted)
	return object.Record{}
}

// outOfReach lists the trusted boxes that have a copy of either kind, once for each copy.
func outOfReach(n *custodytest.Network, rec object.Record, except ...roster.Box) []roster.Box {
	all := slices.Concat(n.Holding(rec), n.Keeping(rec))
	return slices.DeleteFunc(all, func(box roster.Box) bool { return !isTrustedHolder(box) || slices.Contains(except, box) })
}

func expectTwoCopies(t *testing.T, n *custodytest.Network, records []object.Record, except ...roster.Box) {
	t.Helper()
	for _, rec := range records {
		on := outOfReach(n, rec, except...)
		isSurplus := len(on) > 2 && len(n.Keeping(rec)) > 0
		if custodytest.Sites(on) < 2 || isSurplus {
			t.Errorf("version %d is on the trusted boxes %v, of which %v keep it", rec.Version, on, n.Keeping(rec))
		}
	}
}

func unkept(n *custodytest.Network, except ...roster.Box) (count int) {
	for _, box := range n.Names(except...) {
		count += n.Box(box).TrustedHolder.Status().Unkept
	}
	return count
}

func expectHonestBudgets(t *testing.T, n *custodytest.Network) {
	t.Helper()
	for _, box := range trustedHolders {
		var onDisk int64
		for _, content := range n.Box(box).Disk.Files("kept/") {
			onDisk += int64(len(content))
		}
		if charged := n.Box(box).Floor.Usage().Kept; charged != onDisk {
			t.Errorf("%s keeps %d bytes, and is charged for %d", box, onDisk, charged)
		}
	}
}

func TestATrustedBoxHasEachVersionBeforeItIsAcknowledgedAndASecondSoonAfter(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		var records []object.Record
		for i := range 40 {
			upload := n.Upload([]int{1, 2000, 200_000, 1_500_000}[i%4])
			if i%3 == 0 {
				upload.Size = -1
			}
			rec, err := n.PublishKept(trustedHolders[i%len(trustedHolders)], upload)
			if err != nil || len(outOfReach(n, rec)) == 0 {
				t.Fatalf("version %d is on no trusted box, and its publish ended with %v", rec.Version, err)
			}
			records = append(records, rec)
		}
		time.Sleep(soon)
		expectTwoCopies(t, n, records)
		expectHonestBudgets(t, n)
		time.Sleep(later)
		if count := unkept(n); count != 0 {
			t.Errorf("%d versions are said to be unkept", count)
		}
	})
}

func TestARefusedPublishLeavesNoKeptCopy(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		unmet := n.Upload(200_000)
		unmet.Condition = object.Condition{Present: true}
		short := n.Upload(200_000)
		short.Body = io.LimitReader(short.Body, 100_000)
		_, errUnmet := n.PublishKept(trustedHolders[0], unmet)
		_, errShort := n.PublishKept(trustedHolders[0], short)
		if files := n.Box(trustedHolders[0]).Disk.Files("kept/"); errUnmet == nil || errShort == nil || len(files) > 0 {
			t.Errorf("the errors are %v and %v, and %d files are left", errUnmet, errShort, len(files))
		}
		expectHonestBudgets(t, n)
	})
}

func TestWhereEveryBoxIsTrustedNothingIsKept(t *testing.T) {
	all := members(roomy, roomy, roomy)
	for i := range all {
		all[i].Trusted = true
	}
	scenarioOf(t, all, func(t *testing.T, n *custodytest.Network) {
		n.Log.BeginKeeping()
		n.BeforeStep(func(box roster.Box, op, path string) {
			if strings.HasPrefix(path, "kept") {
				t.Errorf("%s: %s %s", box, op, path)
			}
		})
		records := publishMany(t, n, 20, 2000)
		time.Sleep(soon)
		if err := n.Box(records[0].Holders[0]).Repairer.HandOn(t.Context(), records[0], n.Names(records[0].Holders...)[0]); err != nil {
			t.Fatal(err)
		}
		time.Sleep(later)
		n.ExpectSettled()
	})
}

func TestVersionsFromBeforeKeepingBeganAreKeptInTheBackground(t *testing.T) {
	scenarioOf(t, members(roomy, roomy, roomy), func(t *testing.T, n *custodytest.Network) {
		records := publishMany(t, n, 300, 2000)
		time.Sleep(later)
		n.ExpectSettled()
		n.Log.BeginKeeping()
		time.Sleep(2 * soon)
		expectTwoCopies(t, n, records)
	})
}

func TestAnotherTrustedHolderTakesTheFirstCopyWhenThePublishersBoxHasNoRoom(t *testing.T) {
	scenarioOf(t, members(10_000, roomy, roomy), func(t *testing.T, n *custodytest.Network) {
		n.Log.BeginKeeping()
		rec := publishUntil(t, n, 0, 1_000_000)
		if on := n.Keeping(rec); len(on) != 1 {
			t.Errorf("it was acknowledged when it was kept by %v", on)
		}
	})
}

// dropCopiesAtEachCommit has every ordinary holder throw its copy away, just after it has said that
// it has one.
func dropCopiesAtEachCommit(n *custodytest.Network) {
	n.Log.Refuse(func() (commit bool, err error) {
		for _, box := range n.Names(trustedHolders...) {
			n.Box(box).Disk.Delete("floor/")
		}
		return true, nil
	})
}

func TestAPublisherWithNoRoomGivesASmallVersionToATrustedHolderWithoutItsHoldersHelp(t *testing.T) {
	scenarioOf(t, members(10_000, roomy, roomy), func(t *testing.T, n *custodytest.Network) {
		n.Log.BeginKeeping()
		dropCopiesAtEachCommit(n)
		rec := publishUntil(t, n, 0, 200_000)
		if on := n.Keeping(rec); len(on) != 1 {
			t.Errorf("it was acknowledged when it was kept by %v", on)
		}
	})
}

func TestAPublishIsNotAcknowledgedWhileItsHoldersWithholdItFromATrustedHolderWithRoom(t *testing.T) {
	scenarioOf(t, members(10_000, roomy, roomy), func(t *testing.T, n *custodytest.Network) {
		n.Log.BeginKeeping()
		dropCopiesAtEachCommit(n)
		for range 50 {
			rec, err := n.PublishKept(trustedHolders[0], n.Upload(1_000_000)) // too large for the publisher to send
			if err == nil && len(outOfReach(n, rec)) == 0 {
				t.Fatalf("version %d was acknowledged, and no box has it", rec.Version)
			}
			if err != nil && object.AsRefusal(err).Reason == object.NotNow {
				return
			}
		}
		t.Error("every floor had a trusted box")
	})
}

func TestFullTrustedHoldersRefuseNoPublishThatMayGoUnkeptLeaveDemandItsRoomAndCountWhatIsUnkept(t *testing.T) {
	const small = 800_000
	scenarioOf(t, members(small, small, small), func(t *testing.T, n *custodytest.Network) {
		n.Log.BeginKeeping()
		n.Log.AllowUnkept()
		records := publishMany(t, n, 60, 10_000)
		time.Sleep(later)
		short := slices.DeleteFunc(slices.Clone(records), func(rec object.Record) bool { return len(outOfReach(n, rec)) >= 2 })
		if said := unkept(n); said != len(short) || said < 30 {
			t.Errorf("%d versions are unkept, and the trusted holders say %d", len(short), said)
		}
		for _, box := range trustedHolders {
			const offered = small / 8 // the rest of so small a disk is for demand
			if usage := n.Box(box).Floor.Usage(); usage.Kept+usage.Floor != offered {
				t.Errorf("%s uses %+v", box, usage)
			}
		}
		for _, rec := range records[:55] {
			n.Log.Erase(rec, false)
		}
		time.Sleep(later)
		expectTwoCopies(t, n, records[55:])
		expectHonestBudgets(t, n)
		if said := unkept(n); said != 0 {
			t.Errorf("with room again, %d versions are said to be unkept", said)
		}
	})
}

func TestKeptCopiesMakeWayForAFloorCopyAndAreMadeAgainElsewhere(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		records := publishMany(t, n, 30, 20_000)
		time.Sleep(soon)
		b := n.Box(trustedHolders[0])
		b.TrustedHolder.MakeWay(t.Context(), object.Record{Size: roomy}, sourceHasIt)
		stage, err := b.Floor.Stage(roomy - b.Floor.Usage().Floor)
		if err != nil || len(b.Disk.Files("kept/")) > 0 {
			t.Fatalf("the floor got its room with %v, and %d kept copies are left", err, len(b.Disk.Files("kept/")))
		}
		defer stage.Discard()
		time.Sleep(2 * soon)
		expectTwoCopies(t, n, records)
		expectHonestBudgets(t, n)
	})
}

func TestAFloorCopyThatLeavesATrustedBoxIsKeptWithoutAGap(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		rec := publishUntil(t, n, 2, 200_000)
		time.Sleep(soon)
		if on := n.Keeping(rec); len(on) > 0 {
			t.Errorf("%v keep what two trusted holders have", on)
		}
		n.BeforeStep(func(box roster.Box, op, path string) {
			if op == "remove" && strings.HasPrefix(path, custodytest.Path(rec)) && len(outOfReach(n, rec)) < 3 {
				t.Errorf("%s removes its floor copy, with only %v out of reach", box, outOfReach(n, rec))
			}
		})
		others := slices.DeleteFunc(n.Names(rec.Holders...), isTrustedHolder)
		for i, from := range slices.DeleteFunc(slices.Clone(rec.Holders), func(box roster.Box) bool { return !isTrustedHolder(box) }) {
			if err := n.Box(from).Repairer.HandOn(t.Context(), rec, others[i]); err != nil {
				t.Fatal(err)
			}
			expectTwoCopies(t, n, []object.Record{rec})
		}
	})
}

func TestAKeptCopyGoesWhenAFloorCopyComesToATrustedBox(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		rec := publishUntil(t, n, 0, 2000)
		time.Sleep(soon)
		for i, to := range trustedHolders[1:] {
			if err := n.Box(rec.Holders[i]).Repairer.HandOn(t.Context(), rec, to); err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(later)
		if on := n.Keeping(rec); len(on) > 0 {
			t.Errorf("%v still keep what %v hold", on, n.Holding(rec))
		}
	})
}

func TestTrustedHoldersRepairEachOther(t *testing.T) {
	for name, harm := range map[string]func(*custodytest.Network){
		"a wiped disk":     func(n *custodytest.Network) { n.Wipe(trustedHolders[0]) },
		"rot":              func(n *custodytest.Network) { n.Box(trustedHolders[0]).Disk.Rot("kept/", 70_000) },
		"missing files":    func(n *custodytest.Network) { n.Box(trustedHolders[0]).Disk.Delete("kept/") },
		"unreadable files": func(n *custodytest.Network) { n.Box(trustedHolders[0]).Disk.Spoil("kept/", syscall.EIO) },
		"a cut of power": func(n *custodytest.Network) {
			n.Crash(trustedHolders[0])
			n.Restart(trustedHolders[0])
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(t *testing.T, n *custodytest.Network) {
				records := publishMany(t, n, 20, 100_000)
				time.Sleep(soon)
				harm(n)
				time.Sleep(later)
				expectTwoCopies(t, n, records)
				expectHonestBudgets(t, n)
				for _, rec := range records {
					for _, box := range n.Keeping(rec) {
						if _, err := n.Box(box).Shelf.Chunk(rec, 1); err != nil {
							t.Error(box, err)
						}
					}
				}
			})
		})
	}
}

func TestADeadTrustedHolderIsReplacedAfterItsGraceAndTheSurplusGoesWhenItReturns(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		rec := publishUntil(t, n, 0, 2000)
		records := append(publishMany(t, n, 20, 2000), rec)
		time.Sleep(soon)
		before := n.Keeping(rec)
		n.Crash(trustedHolders[0])
		time.Sleep(3 * soon)
		if now := n.Keeping(rec); !slices.Equal(now, before) {
			t.Errorf("a short silence moved a version from %v to %v", before, now)
		}
		time.Sleep(later)
		expectTwoCopies(t, n, records, trustedHolders[0])
		n.BeforeStep(func(box roster.Box, op, path string) {
			if op == "remove" && len(outOfReach(n, rec)) < 2 {
				t.Errorf("only %v are left", outOfReach(n, rec))
			}
		})
		n.Restart(trustedHolders[0])
		time.Sleep(2 * later)
		expectTwoCopies(t, n, records)
	})
}

func TestADrainedTrustedHolderHandsOnWhatItKeeps(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		records := publishMany(t, n, 20, 2000)
		time.Sleep(soon)
		n.Log.Edit(func(all []roster.Member) []roster.Member {
			for i := range all {
				all[i].Draining = all[i].Box == trustedHolders[0]
			}
			return all
		})
		ctx, cancel := context.WithTimeout(t.Context(), later)
		defer cancel()
		b := n.Box(trustedHolders[0])
		if err := b.Repairer.Drain(ctx); err != nil {
			t.Fatal(err)
		}
		if err := b.TrustedHolder.HandOn(ctx); err != nil || b.Shelf.Count() > 0 {
			t.Errorf("%d copies are left, and the error is %v", b.Shelf.Count(), err)
		}
		for _, rec := range records {
			if on := outOfReach(n, rec, trustedHolders[0]); custodytest.Sites(on) < 2 {
				t.Errorf("version %d is left on %v", rec.Version, on)
			}
		}
	})
}

// trash returns the contents of the files under released/, by the names in their notes.
func trash(n *custodytest.Network) map[object.Name][][]byte {
	found := map[object.Name][][]byte{}
	for _, box := range n.Names() {
		files := n.Box(box).Disk.Files("released/")
		for path, content := range files {
			if !strings.HasSuffix(path, ".txt") {
				line, _, _ := strings.Cut(string(files[path+".txt"]), "\n")
				name := object.Name(strings.TrimPrefix(line, "name: "))
				found[name] = append(found[name], content)
			}
		}
	}
	return found
}

func TestWhatARuleReleasedIsHeldForThirtyDaysAndWhatAPublisherErasedIsNot(t *testing.T) {
	for trusted := range 3 {
		t.Run(fmt.Sprint(trusted, " trusted holders"), func(t *testing.T) {
			scenario(t, func(t *testing.T, n *custodytest.Network) {
				byRule := publishUntil(t, n, trusted, 100_000)
				byHand := publishUntil(t, n, trusted, 100_000)
				time.Sleep(soon)
				content, _ := n.Box(byRule.Holders[0]).Disk.Durable(custodytest.Path(byRule))
				n.Log.Erase(byRule, true)
				n.Log.Erase(byHand, false)
				time.Sleep(soon)
				for _, box := range trustedHolders {
					n.Restart(box)
				}
				n.Log.Skip(custody.TrashLifetime - time.Hour)
				time.Sleep(later)
				files := trash(n)
				if len(files) != 1 || !slices.EqualFunc(files[byRule.Name], [][]byte{content, content}, bytes.Equal) {
					t.Errorf("%d names are held, and %s twice? %d", len(files), byRule.Name, len(files[byRule.Name]))
				}
				n.Log.Skip(time.Hour)
				time.Sleep(soon)
				n.ExpectSettled()
				expectHonestBudgets(t, n)
			})
		})
	}
}

func TestWhatARuleErasedMakesWayForKeptCopies(t *testing.T) {
	const small = 800_000
	scenarioOf(t, members(small, small, small), func(t *testing.T, n *custodytest.Network) {
		n.Log.BeginKeeping()
		for range 4 {
			records := publishMany(t, n, 6, 10_000)
			time.Sleep(2 * soon)
			expectTwoCopies(t, n, records)
			for _, rec := range records {
				n.Log.Erase(rec, true)
			}
			time.Sleep(soon)
			if files := trash(n); len(files[records[5].Name]) == 0 {
				t.Errorf("the latest release is not among the %d that are held", len(files))
			}
		}
	})
}

func TestWhatARuleErasedTakesOnlyHalfOfTheSpareRoom(t *testing.T) {
	const small = 800_000
	scenarioOf(t, members(small, small, small), func(t *testing.T, n *custodytest.Network) {
		n.Log.BeginKeeping()
		for range 30 {
			rec := publish(t, n, 10_000)
			time.Sleep(soon)
			n.Log.Erase(rec, true)
		}
		time.Sleep(soon)
		for _, box := range trustedHolders {
			const offered = small / 8
			if kept := n.Box(box).Floor.Usage().Kept; kept == 0 || kept > offered/2 {
				t.Errorf("%s holds %d bytes", box, kept)
			}
		}
	})
}

func TestACopyWhoseRecordHasGoneUnseenIsHeldAndNotDeleted(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		n.Log.ForgetWriteOffs()
		rec := publishUntil(t, n, 0, 2000)
		time.Sleep(soon)
		before := n.Back(trustedHolders[0])
		n.Log.Erase(rec, false)
		n.Restore(trustedHolders[0], before.WithSnapshot())
		time.Sleep(later)
		disk := n.Box(trustedHolders[0]).Disk
		if len(disk.Files("kept/")) != 0 || len(disk.Files("released/")) != 1 || len(trash(n)[""]) != 1 {
			t.Errorf("the trusted holder has %v, and %d boxes hold it", disk.Paths(), len(trash(n)[""]))
		}
	})
}

func TestACopyOfAVersionThatWasGivenUpUnseenIsAdopted(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		fork := n.Fork()
		fork.BeginKeeping()
		rec := publishUntil(t, n, 0, 2000)
		time.Sleep(soon)
		n.Follow(fork, trustedHolders[0])
		time.Sleep(later)
		b := n.Box(trustedHolders[0])
		isAdopted := slices.ContainsFunc(fork.Records(), func(found object.Record) bool { return found.Root == rec.Root && b.Floor.Verify(found) == nil })
		if len(b.Disk.Files("kept/")) != 0 || !isAdopted {
			t.Errorf("the trusted holder has %v", b.Disk.Paths())
		}
	})
}
