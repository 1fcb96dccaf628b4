package keep_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// repairTime is several times what a repair may take.
const repairTime = 5 * time.Minute

func without(boxes []roster.Box, those ...roster.Box) []roster.Box {
	return slices.DeleteFunc(slices.Clone(boxes), func(box roster.Box) bool { return slices.Contains(those, box) })
}

// steal has boxes throw their copies away, take any that they are offered, and say that they have them all.
func steal(n *custodytest.Network, boxes ...roster.Box) {
	for _, box := range boxes {
		n.Steal(box, custodytest.Thief{Says: custody.Holds, Verifies: true})
	}
}

// A theft is played on a version whose holders are all ordinary. It returns the boxes that are stolen or dead by its end.
type theft func(t *testing.T, n *custodytest.Network, rec object.Record, random *rand.Rand) (gone []roster.Box)

// tinyTrustedHolders have room for a kept copy or a floor copy, but so little that no repair chooses them while there are others.
// Thieves therefore have the odds that they would have among thousands of boxes.
func tinyTrustedHolders(sites, boxes int) []roster.Member {
	all := members(100_000, 100_000, 100_000)[:2]
	for i := range sites * boxes {
		site := roster.Site(fmt.Sprint("s", i/boxes))
		all = append(all, roster.Member{Box: roster.Box(fmt.Sprintf("%s-%d", site, i%boxes)), Site: site, DiskBytes: roomy})
	}
	return all
}

// playThefts plays a theft many times, with trusted holders and without. It fails unless thieves can leave fewer
// than so many real floor copies without them, and never leave fewer than three with them.
func playThefts(t *testing.T, all []roster.Member, runs, fewerThan int, play theft) {
	t.Parallel()
	var won atomic.Int32
	t.Cleanup(func() {
		t.Logf("without trusted holders, thieves left fewer than %d real copies in %d runs of %d", fewerThan, won.Load(), runs)
		if won.Load() == 0 {
			t.Error("this theft can't succeed, so it shows nothing of trusted holders")
		}
	})
	for run := range 2 * runs {
		isKept := run%2 == 0
		t.Run(fmt.Sprintf("run %d, kept %v", run/2, isKept), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				n := custodytest.StartMembers(t, uint64(run/2), all)
				if isKept {
					n.Log.BeginKeeping()
				}
				rec := publishUntil(t, n, 0, 2000)
				time.Sleep(soon)
				gone := play(t, n, rec, rand.New(rand.NewPCG(uint64(run/2), 0)))
				real := without(n.Holding(rec), gone...)
				if !isKept && len(real) < fewerThan {
					won.Add(1)
				}
				if isKept && (len(real) < custody.FloorBoxes || custodytest.Sites(outOfReach(n, rec)) < 2) {
					t.Errorf("with %v gone, the floor is on %v, and %v keep the version", gone, real, n.Keeping(rec))
				}
			})
		})
	}
}

func ordinary(n *custodytest.Network, except ...roster.Box) []roster.Box {
	return without(n.Names(except...), trustedHolders...)
}

func TestThreeStolenBoxesOfEightLoseAVersionOnlyWithoutTrustedHolders(t *testing.T) {
	playThefts(t, tinyTrustedHolders(8, 1), 50, 1, func(_ *testing.T, n *custodytest.Network, rec object.Record, random *rand.Rand) []roster.Box {
		thief := rec.Holders[0]
		others := ordinary(n, rec.Holders...)
		order := random.Perm(len(others))
		stolen := []roster.Box{thief, others[order[0]], others[order[1]]}
		steal(n, stolen...)
		for _, box := range stolen[1:] {
			_ = n.AskToMove(rec, thief, box) // only the rover's copy may go
		}
		for _, honest := range rec.Holders[1:] {
			n.Crash(honest)
			time.Sleep(repairTime)
		}
		return slices.Concat(stolen, rec.Holders)
	})
}

// One thief draws a copy by claiming demand, and another is given one by chance, when an honest holder dies.
func TestThievesThatDrawACopyAndWaitForAnotherLoseAVersionOnlyWithoutTrustedHolders(t *testing.T) {
	playThefts(t, tinyTrustedHolders(10, 1), 30, 1, func(t *testing.T, n *custodytest.Network, rec object.Record, random *rand.Rand) []roster.Box {
		others := ordinary(n, rec.Holders...)
		random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
		stolen := others[:4]
		if err := n.Box(object.Rover(rec.Holders)).Repairer.HandOn(t.Context(), rec, stolen[0]); err != nil {
			t.Fatal(err)
		}
		steal(n, stolen...)
		dead := without(rec.Holders, object.Rover(rec.Holders))
		for _, honest := range dead {
			n.Crash(honest)
			time.Sleep(repairTime)
		}
		return slices.Concat(stolen, dead)
	})
}

func TestAStolenSiteOfThreeStandsInForItselfOnlyWithoutTrustedHolders(t *testing.T) {
	playThefts(t, tinyTrustedHolders(3, 3), 6, 2, func(_ *testing.T, n *custodytest.Network, rec object.Record, random *rand.Rand) []roster.Box {
		order := random.Perm(len(rec.Holders))
		thief := rec.Holders[order[0]]
		honest := rec.Holders[order[1]]
		stolen := custody.Boxes(n.Roster().In(n.Box(thief).Net.Self().Site))
		steal(n, stolen...)
		n.Crash(thief)
		time.Sleep(later)
		steal(n, thief)
		n.Crash(honest)
		time.Sleep(repairTime)
		return append(stolen, honest)
	})
}

func TestAFloorIsRebuiltFromAKeptCopy(t *testing.T) {
	for name, lose := range map[string]func(*custodytest.Network, roster.Box){
		"its holders are wiped": (*custodytest.Network).Wipe,
		"they die":              (*custodytest.Network).Crash,
		"their copies rot":      func(n *custodytest.Network, box roster.Box) { n.Box(box).Disk.Rot("floor/", 100) },
		"they lie":              func(n *custodytest.Network, box roster.Box) { steal(n, box) },
		"they are revoked": func(n *custodytest.Network, box roster.Box) {
			steal(n, box)
			n.Log.Edit(func(all []roster.Member) []roster.Member {
				return slices.DeleteFunc(all, func(m roster.Member) bool { return m.Box == box })
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(t *testing.T, n *custodytest.Network) {
				rec := publishUntil(t, n, 0, 200_000)
				time.Sleep(soon)
				for _, box := range rec.Holders {
					lose(n, box)
				}
				time.Sleep(repairTime)
				if name == "its holders are wiped" || name == "their copies rot" {
					n.ExpectFloor(rec)
				} else {
					n.ExpectFloor(rec, rec.Holders...)
				}
				expectTwoCopies(t, n, []object.Record{rec})
			})
		})
	}
}

func TestNoVersionIsLostThoughEveryOrdinaryBoxIsStolen(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		records := publishMany(t, n, 30, 2000)
		time.Sleep(soon)
		stolen := ordinary(n)
		steal(n, stolen...)
		time.Sleep(repairTime)
		var named []roster.Box
		for _, box := range trustedHolders {
			named = append(named, n.Box(box).TrustedHolder.Status().Distrusted...)
		}
		slices.Sort(named)
		if !slices.Equal(slices.Compact(named), stolen) {
			t.Errorf("the trusted holders distrust %v", named)
		}
		for _, rec := range records {
			n.ExpectFloor(rec, stolen...)
		}
	})
}

func TestEveryTrustedHolderDistrustsAThiefThatOneHasCaughtUntilItIsRevoked(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		expectDistrusted := func(when string, want ...roster.Box) {
			for _, box := range trustedHolders {
				if got := n.Box(box).TrustedHolder.Status().Distrusted; !slices.Equal(got, want) {
					t.Errorf("%s, %s distrusts %v, want %v", when, box, got, want)
				}
			}
		}
		rec := publishUntil(t, n, 0, 2000) // so one trusted holder has no copy, and can challenge nobody
		time.Sleep(soon)
		thief := rec.Holders[0]
		steal(n, thief)
		time.Sleep(later)
		expectDistrusted("after the theft", thief)
		n.Crash(trustedHolders[0])
		n.Restart(trustedHolders[0])
		time.Sleep(time.Hour - later)
		expectDistrusted("after a restart, and just within the hour", thief)
		time.Sleep(later)
		expectDistrusted("after the hour", thief)
		n.Log.Edit(func(all []roster.Member) []roster.Member {
			return slices.DeleteFunc(all, func(m roster.Member) bool { return m.Box == thief })
		})
		time.Sleep(soon)
		expectDistrusted("after its revocation")
	})
}

func TestHonestHoldersThatRestartOrRotAreNotDistrusted(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		rec := publishUntil(t, n, 0, 200_000)
		n.Box(rec.Holders[0]).Disk.Rot("floor/", 100)
		for range 10 {
			n.Crash(rec.Holders[1])
			time.Sleep(soon)
			n.Restart(rec.Holders[1])
			time.Sleep(soon)
		}
		for _, box := range trustedHolders {
			if s := n.Box(box).TrustedHolder.Status(); len(s.Distrusted) > 0 || s.Rebuilt > 0 {
				t.Errorf("%s says %+v", box, s)
			}
		}
	})
}

func TestAHolderThatIsTooBusyForAChallengeIsNotTakenForAThief(t *testing.T) {
	expectNoCatch(t, peer.ErrBusy)
}

func TestAHolderIsNotTakenForAThiefBecauseTheTrustedHoldersOwnQueueIsFull(t *testing.T) {
	expectNoCatch(t, peer.ErrQueueFull)
}

func expectNoCatch(t *testing.T, refusal error) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		rec := publishUntil(t, n, 0, 2000)
		busy := rec.Holders[0]
		steal(n, busy)
		n.Box(busy).Net.Handle(peer.KindChallenge, func(context.Context, roster.Member, peer.Message) ([]byte, error) { return nil, refusal })
		time.Sleep(repairTime)
		for _, box := range trustedHolders {
			if s := n.Box(box).TrustedHolder.Status(); len(s.Distrusted) > 0 || s.Rebuilt > 0 {
				t.Errorf("%s says %+v", box, s)
			}
		}
	})
}

func TestAnOrdinaryBoxCanNeitherOrderNorSurveyKeptCopies(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		rec := publishUntil(t, n, 0, 2000)
		for _, kind := range []peer.Kind{peer.KindKeep, peer.KindKeptSurvey, peer.KindChallenge} {
			_, err := n.Box(rec.Holders[0]).Net.Call(t.Context(), trustedHolders[1], peer.Message{Kind: kind, Body: wire.Encode(map[int]any{})})
			if err == nil || object.AsRefusal(err).Reason != object.Forbidden {
				t.Errorf("a message of kind %d got %v", kind, err)
			}
		}
	})
}

func TestAPublisherGivesNoCopyToABoxThatWasCaught(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		thief := publishUntil(t, n, 0, 2000).Holders[0]
		time.Sleep(soon)
		steal(n, thief)
		time.Sleep(later)
		n.Wipe(thief) // so that it would take them
		time.Sleep(soon)
		for _, rec := range publishMany(t, n, 30, 2000) {
			if slices.Contains(rec.Holders, thief) {
				t.Fatalf("version %d is on %v", rec.Version, rec.Holders)
			}
		}
	})
}

func TestABoxThatWasCaughtLongAgoIsNoStandInWithALeaderOrWithout(t *testing.T) {
	for _, hasLeader := range []bool{true, false} {
		t.Run(fmt.Sprint("leader ", hasLeader), func(t *testing.T) {
			scenarioOf(t, tinyTrustedHolders(5, 1), func(t *testing.T, n *custodytest.Network) {
				n.Log.BeginKeeping()
				thief := publishUntil(t, n, 0, 2000).Holders[0]
				time.Sleep(soon)
				steal(n, thief)
				time.Sleep(later)
				n.Wipe(thief) // so that it would take copies
				n.Log.Skip(time.Hour)
				time.Sleep(later)
				records := publishMany(t, n, 30, 100)
				time.Sleep(soon)

				n.Log.SetLeader(hasLeader)
				for _, dead := range ordinary(n, thief) {
					n.Crash(dead)
					time.Sleep(later)
					for _, rec := range records {
						n.ExpectFloor(rec, dead, thief)
					}
					n.Restart(dead)
					time.Sleep(later)
				}
			})
		})
	}
}
