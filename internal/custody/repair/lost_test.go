package repair_test

import (
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/custody/store/storetest"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

func revoke(n *custodytest.Network, boxes ...roster.Box) {
	n.Log.Edit(func(members []roster.Member) []roster.Member {
		return slices.DeleteFunc(members, func(m roster.Member) bool { return slices.Contains(boxes, m.Box) })
	})
}

// expectLost fails unless a box shows just these versions as lost, both unasked and when it is checked.
func expectLost(t *testing.T, n *custodytest.Network, box roster.Box, records ...object.Record) {
	t.Helper()
	shown := n.Box(box).Repairer.Status().Lost
	found, err := n.Box(box).Repairer.Check(t.Context())
	same := func(a, b object.Record) bool { return a.Version == b.Version }
	if err != nil || shown != len(records) || found.Lost != shown || !slices.EqualFunc(found.FirstLost, records, same) {
		t.Errorf("%s shows %d versions as lost, not %d, and its check found %+v, %v", box, shown, len(records), found, err)
	}
}

func TestAVersionWhoseDisksAreAllLostIsShownUntilItIsErased(t *testing.T) {
	scenario(t, 4, 2, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		for _, box := range rec.Holders {
			n.Wipe(box)
		}
		time.Sleep(deadline)
		for _, box := range rec.Holders {
			expectLost(t, n, box, rec)
		}

		n.Restart(rec.Holders[0])
		time.Sleep(deadline)
		expectLost(t, n, rec.Holders[0], rec)

		if _, err := n.Box("s0-0").Publisher.Erase(t.Context(), rec.Name, rec.Version); err != nil {
			t.Fatal(err)
		}
		time.Sleep(deadline)
		expectLost(t, n, rec.Holders[0])
	})
}

func TestAVersionWhoseHoldersAreAllRevokedIsShown(t *testing.T) {
	scenario(t, 4, 2, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		time.Sleep(deadline)
		for _, box := range rec.Holders {
			n.Crash(box)
		}
		revoke(n, rec.Holders...)
		time.Sleep(deadline)
		expectLost(t, n, n.Log.Copyset(rec).Holders[0], rec)
	})
}

func TestAVersionWhoseHoldersAreAllSilentIsShownAsOutOfReachUntilTheyReturn(t *testing.T) {
	for name, c := range map[string]struct{ crash, strangers bool }{
		"they crash":                        {crash: true},
		"they fall silent":                  {},
		"nobody has a connection with them": {strangers: true},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 8, 1, func(t *testing.T, n *custodytest.Network) {
				rec := n.Publish(1, 2000)[0]
				onlooker := n.Names(rec.Holders...)[0]
				n.SetCold(c.strangers)
				n.Isolate(rec.Holders...)
				for _, box := range rec.Holders {
					if c.crash {
						n.Crash(box)
					}
				}
				time.Sleep(custody.ShortestGrace)
				expectLost(t, n, onlooker)
				time.Sleep(4 * deadline)
				onlooker = without(n.Log.Copyset(rec).Holders, rec.Holders...)[0]
				expectLost(t, n, onlooker)
				if s := n.Box(onlooker).Repairer.Status(); s.Unreachable != 1 {
					t.Errorf("it shows %+v", s)
				}

				n.Heal()
				if c.crash {
					n.Restart(rec.Holders[0])
				}
				time.Sleep(3 * deadline)
				expectLost(t, n, onlooker)
				if s := n.Box(onlooker).Repairer.Status(); s.Missing+s.Unreachable != 0 {
					t.Errorf("it still shows %+v", s)
				}
			})
		})
	}
}

func TestTheSmallSideOfACutShowsNoVersionAsLost(t *testing.T) {
	scenario(t, 8, 1, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		onlooker := n.Names(rec.Holders...)[0]
		n.Isolate(onlooker)
		time.Sleep(10 * deadline)
		expectLost(t, n, onlooker)
	})
}

// Most of the sites that it can ask do answer, so only the want of a leader tells it that the rest may be well.
func TestNorDoesASideOfSeveralSitesThatHasNoLeader(t *testing.T) {
	scenario(t, 7, 1, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		others := n.Names(rec.Holders...)
		n.Isolate(append([]roster.Box{others[3]}, rec.Holders...)...)
		n.Log.SetLeader(false)
		time.Sleep(10 * deadline)
		expectLost(t, n, others[0])
	})
}

func TestAVersionIsNotShownAsLostWhileAnyHolderHasIt(t *testing.T) {
	scenario(t, 3, 1, func(t *testing.T, n *custodytest.Network) {
		n.Publish(5, 2000)
		n.Wipe("s1-0")
		n.Box("s1-0").Disk.RefuseChanges(object.Refuse(object.NoRoom, "so that it stays empty"))
		n.Crash("s2-0")
		time.Sleep(deadline)
		expectLost(t, n, "s1-0")
	})
}

func TestABoxOnANewDiskShowsItsVersionsAsShortBeforeAnyOtherHasNoticed(t *testing.T) {
	scenario(t, 3, 1, func(t *testing.T, n *custodytest.Network) {
		records := n.Publish(5, 2000)
		time.Sleep(deadline)
		n.Wipe("s1-0")
		n.Box("s1-0").Disk.RefuseChanges(object.Refuse(object.NoRoom, "so that it stays empty"))
		time.Sleep(4 * time.Second) // in which it gets the catalogue
		repairer := n.Box("s1-0").Repairer
		if s := repairer.Status(); s.Missing != len(records) || !repairer.HasTakenStock() {
			t.Errorf("at its start it shows %+v", s)
		}
		found, err := repairer.Check(t.Context())
		if err != nil || len(found.BelowFloor) != len(records) {
			t.Errorf("its check found %+v, %v", found, err)
		}

		n.Box("s1-0").Disk.RefuseChanges(nil)
		time.Sleep(2 * deadline)
		if s := repairer.Status(); s.Missing != 0 || s.Copies != len(records) {
			t.Errorf("after the repair it shows %+v", s)
		}
	})
}

func TestOnlyTheLastOfAVersionsHoldersHasALastCopy(t *testing.T) {
	scenario(t, 4, 2, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		asker := n.Box(n.Names(rec.Holders...)[0]).Repairer
		expect := func(when string, want int) {
			t.Helper()
			last, err := asker.LastCopies(t.Context(), rec.Holders[0])
			if err != nil || last != want {
				t.Errorf("%s: %d last copies, not %d: %v", when, last, want, err)
			}
		}
		expect("with all well", 0)
		n.Crash(rec.Holders[1])
		expect("with one other dead", 0)
		n.Crash(rec.Holders[2])
		expect("with both others dead", 1)
		n.Crash(rec.Holders[0])
		expect("with all dead, when it may be the only one to come back", 1)
		revoke(n, rec.Holders[1:]...)
		expect("with the others revoked", 1)
	})
}

func TestACopyIsALastOneIfTheOnlyOtherHasRottedUnseen(t *testing.T) {
	scenario(t, 4, 2, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		n.SetFilter(func(_, _ roster.Box, m peer.Message) bool {
			return m.Kind != peer.KindBundle && m.Kind != peer.KindAskChunks
		}) // or it is mended first
		n.Crash(rec.Holders[1])
		n.Box(rec.Holders[2]).Disk.Rot("floor/", 5)
		last, err := n.Box(n.Names(rec.Holders...)[0]).Repairer.LastCopies(t.Context(), rec.Holders[0])
		if err != nil || last != 1 {
			t.Errorf("it has %d last copies: %v", last, err)
		}
	})
}

func TestACopyIsALastOneIfBothOthersHaveRottedUnseen(t *testing.T) {
	scenario(t, 4, 2, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		for _, box := range rec.Holders[1:] {
			n.Box(box).Disk.Rot("floor/", 5)
		}
		n.Crash(rec.Holders[0]) // or the others would be mended from it as soon as they were read
		last, err := n.Box(n.Names(rec.Holders...)[0]).Repairer.LastCopies(t.Context(), rec.Holders[0])
		if err != nil || last != 1 {
			t.Errorf("it has %d last copies: %v", last, err)
		}
	})
}

// readSlowly has a box take so long to read each of some copies, in their order, from now on.
func readSlowly(reads *sync.WaitGroup, disk *storetest.Disk, records []object.Record) {
	const slowRead = 3 * time.Second
	release := disk.Hang(custodytest.Path(records[0]))
	reads.Go(func() {
		for _, next := range records[1:] {
			time.Sleep(slowRead)
			releaseLast := release
			release = disk.Hang(custodytest.Path(next))
			releaseLast()
		}
		release()
	})
}

func TestSlowDisksNeitherHideALastCopyNorMakeOneUp(t *testing.T) {
	for name, c := range map[string]struct {
		revoked, rotten []roster.Box
		last            int
	}{
		"both others have rotted":   {rotten: []roster.Box{"s1-0", "s2-0"}, last: 1},
		"the only other has rotted": {revoked: []roster.Box{"s2-0"}, rotten: []roster.Box{"s1-0"}, last: 1},
		"one other has rotted":      {rotten: []roster.Box{"s1-0"}},
		"none has":                  {},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 3, 1, func(t *testing.T, n *custodytest.Network) {
				records := n.Publish(4, 2000)
				time.Sleep(deadline)
				n.Crash("s0-0")
				revoke(n, c.revoked...)
				for _, box := range c.rotten {
					n.Box(box).Disk.Rot(custodytest.Path(records[len(records)-1]), 5)
				}
				var reads sync.WaitGroup
				defer reads.Wait()
				readSlowly(&reads, n.Box("s1-0").Disk, records)
				readSlowly(&reads, n.Box("s2-0").Disk, records)
				last, err := n.Box("s1-0").Repairer.LastCopies(t.Context(), "s0-0")
				if err != nil || last != c.last {
					t.Errorf("it has %d last copies, not %d: %v", last, c.last, err)
				}
			})
		})
	}
}

func TestACopyThatWasReadCountsOnlyWhileItsHolderAnswers(t *testing.T) {
	for name, isOtherRotten := range map[string]bool{"the other copy has rotted": true, "the other copy is intact": false} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 3, 1, func(t *testing.T, n *custodytest.Network) {
				records := n.Publish(3, 2000)
				time.Sleep(deadline)
				// One holder vouches at once for the third version alone, and dies. The other has time only for the first two.
				for _, rec := range records[:2] {
					n.Box("s2-0").Disk.Rot(custodytest.Path(rec), 5)
				}
				other := n.Box("s1-0")
				if isOtherRotten {
					other.Disk.Rot(custodytest.Path(records[2]), 5)
				}
				var faults sync.WaitGroup
				defer faults.Wait()
				readSlowly(&faults, other.Disk, records)
				faults.Go(func() {
					time.Sleep(time.Second)
					n.Crash("s2-0")
				})

				last, err := other.Repairer.LastCopies(t.Context(), "s0-0")
				spoilt := other.Floor.Verify(records[2]) // the reading may have set off its mending
				if err != nil || last == 0 && spoilt != nil || last != 0 && !isOtherRotten {
					t.Errorf("it has %d last copies (%v), and the only other copy gives %v", last, err, spoilt)
				}
			})
		})
	}
}

func TestAVersionThatIsErasedWhileItsHoldersAreAskedHasNoLastCopy(t *testing.T) {
	scenario(t, 4, 2, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		time.Sleep(deadline)
		asker := n.Box(n.Names(rec.Holders...)[0])
		dead := rec.Holders[0]
		n.Pause(dead)
		defer n.Resume(dead)
		for _, box := range rec.Holders[1:] {
			n.Wipe(box) // so they lack it, as they do once it is erased
		}
		var release sync.WaitGroup
		defer release.Wait()
		release.Go(func() {
			time.Sleep(time.Second)
			if _, err := asker.Publisher.Erase(t.Context(), rec.Name, rec.Version); err != nil {
				t.Error(err)
			}
		})

		last, err := asker.Repairer.LastCopies(t.Context(), dead)
		if err != nil || last != 0 {
			t.Errorf("it has %d last copies: %v", last, err)
		}
	})
}

func TestACheckDoesNotFindAVersionShortThatOnlyItsBoxHasYetToRelease(t *testing.T) {
	scenario(t, 4, 2, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		time.Sleep(deadline)
		behind := rec.Holders[0]
		n.Crash(behind)
		if _, err := n.Box(rec.Holders[1]).Publisher.Erase(t.Context(), rec.Name, rec.Version); err != nil {
			t.Fatal(err)
		}
		time.Sleep(deadline)
		n.Restart(behind)
		time.Sleep(time.Second)

		found, err := n.Box(behind).Repairer.Check(t.Context())
		if err != nil || found.Copies != 1 || len(found.BelowFloor) != 0 {
			t.Errorf("it found %+v, %v", found, err)
		}
	})
}

func TestACheckDoesNotFindAVersionLostThatOnlyItsBoxHasYetToRelease(t *testing.T) {
	scenario(t, 4, 2, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		time.Sleep(deadline)
		behind := rec.Holders[0]
		n.Crash(behind)
		n.Box(behind).Disk.Delete(custodytest.Path(rec))
		if _, err := n.Box(rec.Holders[1]).Publisher.Erase(t.Context(), rec.Name, rec.Version); err != nil {
			t.Fatal(err)
		}
		time.Sleep(deadline)
		n.Restart(behind)
		time.Sleep(time.Second)

		found, err := n.Box(behind).Repairer.Check(t.Context())
		if err != nil || found.Lost != 0 || len(found.FirstLost) != 0 {
			t.Errorf("it found %+v, %v", found, err)
		}
	})
}

func TestALiarCannotPutItsRevocationOffByAnnouncingEveryVersion(t *testing.T) {
	scenario(t, 4, 1, func(t *testing.T, n *custodytest.Network) {
		records := publishOn(t, n, 4, 2000, "s0-0", "s1-0", "s2-0")
		n.Crash("s3-0")
		n.Lie(t.Context(), "s3-0", records)
		for _, box := range n.Names("s3-0") {
			release := n.Box(box).Disk.Hang(custodytest.Path(records[0])) // so that no reading would end well
			defer release()
		}
		last, err := n.Box("s1-0").Repairer.LastCopies(t.Context(), "s3-0")
		if err != nil || last != 0 {
			t.Errorf("it has %d last copies: %v", last, err)
		}
	})
}

func TestACopyThatTheLedgerHasYetToNameCanBeALastOne(t *testing.T) {
	scenario(t, 4, 2, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		n.Log.SetLeader(false)
		n.Crash(rec.Holders[0])
		time.Sleep(deadline)
		standIn := without(n.Holding(rec), rec.Holders...)[0]
		n.Crash(rec.Holders[1])
		n.Crash(rec.Holders[2])
		last, err := n.Box(n.Names(append(n.Holding(rec), rec.Holders...)...)[0]).Repairer.LastCopies(t.Context(), standIn)
		if err != nil || last != 1 {
			t.Errorf("it has %d last copies: %v", last, err)
		}
	})
}

func TestAVersionWhoseCopiesHaveAllRottedIsShownAsLost(t *testing.T) {
	scenario(t, 4, 2, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		time.Sleep(deadline)
		for _, box := range rec.Holders {
			n.Box(box).Disk.Rot("floor/", 5)
		}
		for _, box := range rec.Holders {
			n.Box(box).Floor.Verify(rec)
		}
		time.Sleep(deadline)
		expectLost(t, n, rec.Holders[0], rec)
	})
}

func TestALastCopyOnADiskThatHangsIsStillALastCopy(t *testing.T) {
	scenario(t, 4, 2, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		release := n.Box(rec.Holders[0]).Disk.Hang("")
		defer release()
		for !n.Box(rec.Holders[0]).Floor.Stalled() {
			time.Sleep(time.Second)
		}
		n.Crash(rec.Holders[1])
		n.Crash(rec.Holders[2])
		revoke(n, rec.Holders[1:]...)
		time.Sleep(deadline)
		last, err := n.Box(n.Names(rec.Holders...)[0]).Repairer.LastCopies(t.Context(), rec.Holders[0])
		if err != nil || last != 1 {
			t.Errorf("it has %d last copies: %v", last, err)
		}
	})
}

// expectLastCopy revokes all but a version's first holder, and fails unless that one then has a last copy.
func expectLastCopy(t *testing.T, n *custodytest.Network, rec object.Record) {
	t.Helper()
	n.Crash(rec.Holders[1])
	n.Crash(rec.Holders[2])
	revoke(n, rec.Holders[1:]...)
	count, err := n.Box(n.Names(rec.Holders...)[0]).Repairer.LastCopies(t.Context(), rec.Holders[0])
	if err != nil || count != 1 {
		t.Errorf("it has %d last copies: %v", count, err)
	}
}

func TestALastCopyThatCannotBeReadForNowIsStillALastCopy(t *testing.T) {
	scenario(t, 4, 2, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		time.Sleep(deadline)
		last := n.Box(rec.Holders[0])
		last.Disk.Spoil("floor/", syscall.EACCES)
		last.Floor.Verify(rec)
		expectLastCopy(t, n, rec)
	})
}

func TestALastCopyOnABoxThatHasYetToGetItsLedgerIsStillALastCopy(t *testing.T) {
	scenario(t, 4, 2, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		time.Sleep(deadline)
		n.Blind(rec.Holders[0])
		n.LoseLedger(rec.Holders[0])
		expectLastCopy(t, n, rec)
	})
}

func TestAHolderThatIsUnsureOfItsCopyIsNoReasonToGiveUpAnothers(t *testing.T) {
	scenario(t, 4, 2, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		time.Sleep(deadline)
		n.Crash(rec.Holders[0])
		n.Crash(rec.Holders[1])
		unsure := n.Box(rec.Holders[2])
		unsure.Disk.Spoil("floor/", syscall.EACCES)
		unsure.Floor.Verify(rec)
		revoke(n, rec.Holders[1])
		count, err := n.Box(n.Names(rec.Holders...)[0]).Repairer.LastCopies(t.Context(), rec.Holders[0])
		if err != nil || count != 1 {
			t.Errorf("the box that is switched off has %d last copies: %v", count, err)
		}
	})
}

// The next revocation in a row is waiting for that.
func TestALastCopyIsSoonMadeAgainWhenItsCompanionsAreRevoked(t *testing.T) {
	scenario(t, 4, 2, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		time.Sleep(deadline)
		n.Crash(rec.Holders[1])
		n.Crash(rec.Holders[2])
		revoke(n, rec.Holders[1:]...)
		time.Sleep(4 * time.Second)
		last, err := n.Box(rec.Holders[0]).Repairer.LastCopies(t.Context(), rec.Holders[0])
		if err != nil || last != 0 {
			t.Errorf("it has %d last copies: %v", last, err)
		}
	})
}
