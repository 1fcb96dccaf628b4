package repair_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

const clipBytes = 4 * object.ChunkBytes

// crossing is how long a link takes over so many clips, with a deadline to spare.
func crossing(clips int, bytesPerS int64) time.Duration {
	return time.Duration(int64(clips)*clipBytes/bytesPerS)*time.Second + deadline
}

func expectCarriedOnce(t *testing.T, link *custodytest.Link, clips int) {
	t.Helper()
	if got, want := link.Carried(), int64(clips)*clipBytes; got != want {
		t.Errorf("the link carried %d bytes, for %d", got, want)
	}
}

func TestAnEmptyDiskRefillsAtTheSpeedOfItsLinkHoweverThin(t *testing.T) {
	for name, c := range map[string]struct {
		clips     int
		bytesPerS int64
	}{
		"many copies share it":                         {80, 100_000},
		"one copy outlasts its asker":                  {1, 2000},
		"each waits minutes for its turn with a chunk": {20, 5000},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 3, 1, func(t *testing.T, n *custodytest.Network) {
				records := n.Publish(c.clips, clipBytes)
				link := n.Throttle("s2-0", c.bytesPerS)
				n.Wipe("s2-0")
				time.Sleep(crossing(c.clips, c.bytesPerS))
				for _, rec := range records {
					n.ExpectFloor(rec)
				}
				expectCarriedOnce(t, link, c.clips)
			})
		})
	}
}

func TestADrainToABoxOnAThinLinkEnds(t *testing.T) {
	scenario(t, 4, 1, func(t *testing.T, n *custodytest.Network) {
		const bytesPerS = 10_000
		clips := 0
		for _, rec := range n.Publish(40, clipBytes) {
			if !slices.Contains(rec.Holders, "s3-0") {
				clips++
			}
		}
		link := n.Throttle("s3-0", bytesPerS)
		expectDrained(t, n, "s1-0", crossing(clips, bytesPerS)+deadline)
		expectCarriedOnce(t, link, clips)
	})
}

func TestACopyThatBringsNothingIsGivenUpAndBegunAgain(t *testing.T) {
	scenario(t, 3, 1, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, clipBytes)[0]
		n.Throttle("s2-0", 1)
		n.Wipe("s2-0")
		time.Sleep(deadline)
		n.Throttle("s2-0", roomy) // the chunk that is on the old link stays there
		time.Sleep(2 * deadline)
		n.ExpectFloor(rec)
	})
}

func TestBoxesThatRefillSlowlyHoldUpNoOtherRepair(t *testing.T) {
	for name, thin := range map[string]int{"one": 1, "two": 2} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 3+thin, 1, func(t *testing.T, n *custodytest.Network) {
				rec := n.Publish(900, 4000)[0]
				for _, box := range n.Names(rec.Holders...) {
					n.Throttle(box, 6000)
					n.Wipe(box)
				}
				time.Sleep(deadline)
				n.Box(rec.Holders[0]).Disk.Rot(custodytest.Path(rec), 0)
				if _, err := n.Box(rec.Holders[0]).Floor.Chunk(rec, 0); err == nil {
					t.Fatal("the read met no rot")
				}
				time.Sleep(deadline / 4)
				n.ExpectFloor(rec)
				time.Sleep(10 * deadline)
				n.ExpectSettled()
			})
		})
	}
}

func TestABoxThatIsRefillingMendsItsOwnCorruptCopy(t *testing.T) {
	scenario(t, 3, 1, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 3000)[0]
		backup := n.Back("s2-0")
		n.Publish(100, clipBytes)
		n.Throttle("s2-0", 100_000) // all of its copies together take 45 s over a chunk each
		n.Restore("s2-0", backup)
		time.Sleep(deadline + deadline/4) // the askers have given up on the first copies, and asked for more
		n.Box("s2-0").Disk.Rot(custodytest.Path(rec), 0)
		if _, err := n.Box("s2-0").Floor.Chunk(rec, 0); err == nil {
			t.Fatal("the read met no rot")
		}
		time.Sleep(deadline)
		n.ExpectFloor(rec)
	})
}

func TestARefillFromAThinSourceEndsThoughThereAreStandInsToAsk(t *testing.T) {
	scenario(t, 6, 1, func(t *testing.T, n *custodytest.Network) {
		const bytesPerS = 30_000
		standIns := []roster.Box{"s3-0", "s4-0", "s5-0"}
		for _, box := range standIns {
			n.Crash(box)
		}
		records := n.Publish(40, clipBytes)
		for _, box := range standIns {
			n.Restart(box)
		}
		time.Sleep(deadline)
		link := n.ThrottleSources(bytesPerS, "s0-0", "s1-0")
		n.Wipe("s2-0")
		time.Sleep(crossing(len(records), bytesPerS) + deadline)
		short := slices.DeleteFunc(records, func(rec object.Record) bool { return len(n.Holding(rec)) >= 3 })
		if len(short) > 0 {
			t.Errorf("%d versions are short, after %d bytes", len(short), link.Carried())
		}
	})
}

// Going round one version at a time must be quick when it is the recipient's link that is thin.
func TestStandInsSoonTakeAllThatABoxOnAThinLinkIsOwed(t *testing.T) {
	scenario(t, 6, 1, func(t *testing.T, n *custodytest.Network) {
		records := publishOn(t, n, 60, clipBytes, "s0-0", "s1-0", "s2-0")
		n.Throttle("s2-0", 2000)
		n.Wipe("s2-0")
		time.Sleep(2 * deadline)
		short := slices.DeleteFunc(records, func(rec object.Record) bool { return len(n.Holding(rec)) >= 3 })
		if len(short) > 0 {
			t.Errorf("%d versions are short", len(short))
		}
	})
}

// Only the first version that goes round a slow box need find out that the next is slow too.
func TestLastCopiesDoNotQueueBehindSeveralSlowStandIns(t *testing.T) {
	scenario(t, 6, 3, func(t *testing.T, n *custodytest.Network) {
		records := publishOn(t, n, 30, clipBytes, "s0-0", "s1-0", "s2-0")
		for _, mate := range []roster.Box{"s1-1", "s1-2", "s2-1", "s2-2"} {
			n.Throttle(mate, 2000)
		}
		n.Crash("s1-0")
		n.Crash("s2-0")
		time.Sleep(10 * deadline) // in which one version can wait for each of the four
		single := slices.DeleteFunc(records, func(rec object.Record) bool { return len(without(n.Holding(rec), "s1-0", "s2-0")) >= 2 })
		if len(single) > 0 {
			t.Errorf("%d versions have one copy", len(single))
		}
	})
}

// A venue's full uplink leaves a refill about 200 kB/s: far more than a stall, and far too little for the floor to wait for.
func TestTheFloorIsWholeInTimeThoughAWipedBoxsLinkIsFull(t *testing.T) {
	for name, c := range map[string]struct{ versions, bytes int }{
		"many clips": {versions: 60, bytes: clipBytes},
		"two films":  {versions: 1, bytes: 60 * clipBytes},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 6, 1, func(t *testing.T, n *custodytest.Network) {
				records := publishOn(t, n, c.versions, c.bytes, "s0-0", "s1-0", "s2-0")
				records = append(records, publishOn(t, n, c.versions, c.bytes, "s0-0", "s2-0", "s3-0")...)
				link := n.Throttle("s2-0", 200_000)
				n.Wipe("s2-0")
				time.Sleep(deadline)
				for _, rec := range records {
					n.ExpectFloor(rec)
				}
				carried := link.Carried()
				time.Sleep(deadline)
				if more := link.Carried() - carried; more > 0 {
					t.Errorf("the link carried %d more bytes, for copies that had been given up", more)
				}
			})
		})
	}
}

func TestAHolderOnAThinLinkKeepsACopysetOfWhichItLacksLittle(t *testing.T) {
	scenario(t, 6, 1, func(t *testing.T, n *custodytest.Network) {
		publish := func(clips int) []object.Record {
			return append(publishOn(t, n, clips, clipBytes, "s0-0", "s1-0", "s2-0"), publishOn(t, n, clips, clipBytes, "s0-0", "s2-0", "s3-0")...)
		}
		publish(20)
		backup := n.Back("s2-0")
		records := publish(8)
		link := n.Throttle("s2-0", 100_000)
		n.Restore("s2-0", backup)
		time.Sleep(2 * deadline)
		for _, rec := range records {
			if !slices.Contains(n.Holding(rec), "s2-0") {
				t.Fatalf("version %d has moved to %v", rec.Version, n.Holding(rec))
			}
		}
		expectCarriedOnce(t, link, len(records))
	})
}

func TestTheFloorIsWholeInTimeThoughAWipedBoxOnAFullLinkHasOnlyOneCopyset(t *testing.T) {
	scenario(t, 6, 1, func(t *testing.T, n *custodytest.Network) {
		records := publishOn(t, n, 120, clipBytes, "s0-0", "s1-0", "s2-0")
		n.Throttle("s2-0", 200_000)
		n.Wipe("s2-0")
		time.Sleep(deadline)
		for _, rec := range records {
			n.ExpectFloor(rec)
		}
	})
}

func TestAWipedBoxKeepsItsCopysetsWhenItIsTheSourcesInThreeSitesThatAreSlow(t *testing.T) {
	scenario(t, 6, 1, func(t *testing.T, n *custodytest.Network) {
		const bytesPerS = 200_000
		records := publishOn(t, n, 40, clipBytes, "s0-0", "s1-0", "s2-0")
		records = append(records, publishOn(t, n, 40, clipBytes, "s0-0", "s2-0", "s3-0")...)
		link := n.ThrottleSources(bytesPerS, "s0-0", "s1-0", "s3-0")
		n.Wipe("s2-0")
		time.Sleep(crossing(len(records), bytesPerS))
		for _, rec := range records {
			if !slices.Contains(n.Holding(rec), "s2-0") {
				t.Fatalf("version %d has moved to %v", rec.Version, n.Holding(rec))
			}
		}
		// Once one copyset is half here, its own source may be asked for filler.
		if copies, want := link.Carried()-link.Filler(), int64(len(records))*clipBytes; copies != want || link.Filler() > want/20 {
			t.Errorf("the link carried %d bytes of copies and %d of filler, for %d", copies, link.Filler(), want)
		}
	})
}
