package repair_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// plant puts a copy of a version on boxes behind their repairers' backs, as old disks would.
func plant(t *testing.T, n *custodytest.Network, rec object.Record, boxes ...roster.Box) {
	t.Helper()
	for _, content := range n.Box(n.Holding(rec)[0]).Disk.Files(custodytest.Path(rec)) {
		for _, box := range boxes {
			stage, err := n.Box(box).Floor.Stage(rec.Size)
			if err == nil {
				_, err = stage.WriteAt(content, 0)
			}
			if err == nil {
				err = stage.Seal(store.Label{Upload: rec.Upload, Version: rec.Version}, rec.Size, rec.Root)
			}
			if err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestHandOnMovesThisCopyAndNoOther(t *testing.T) {
	scenario(t, 4, 2, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 200_000)[0]
		from := rec.Holders[1]
		to := n.Names(rec.Holders...)[0]
		if err := n.Box(from).Repairer.HandOn(t.Context(), rec, to); err != nil {
			t.Fatal(err)
		}
		time.Sleep(5 * time.Minute)
		want := slices.Sorted(slices.Values([]roster.Box{rec.Holders[0], rec.Holders[2], to}))
		if got := n.Holding(rec); !slices.Equal(got, want) {
			t.Errorf("it is on %v, not %v", got, want)
		}
		for _, box := range append(want, from) {
			if got := slices.Sorted(slices.Values(n.Box(box).Repairer.Holders(rec.Version))); !slices.Equal(got, want) {
				t.Errorf("%s says that it is on %v, not %v", box, got, want)
			}
		}
	})
}

func TestHandOnNeverGathersTheFloorInOneSite(t *testing.T) {
	scenario(t, 2, 3, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		for _, from := range rec.Holders {
			for _, to := range []roster.Box{"s0-0", "s0-1", "s0-2"} {
				_ = n.Box(from).Repairer.HandOn(t.Context(), rec, to)
			}
		}
		time.Sleep(deadline)
		n.ExpectSettled()
	})
}

func TestARottenCopyVouchesForNobody(t *testing.T) {
	scenario(t, 4, 1, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		n.Box(rec.Holders[1]).Disk.Rot("floor/", 5) // and its repairer doesn't know
		_ = n.Box(rec.Holders[0]).Repairer.HandOn(t.Context(), rec, n.Names(rec.Holders...)[0])
		n.ExpectFloor(rec)
		time.Sleep(deadline)
		n.ExpectSettled()
	})
}

// This is the race that stepping back exists for. One of the two orders would win a tie between two leavers.
func TestAHolderThatHasCountedIsNobodyElsesWitness(t *testing.T) {
	for _, order := range [][2]roster.Box{{"s0-0", "s1-0"}, {"s1-0", "s0-0"}} {
		synctest.Test(t, func(t *testing.T) {
			n := custodytest.Start(t, 1, 4, 1, roomy)
			first := order[0]
			second := order[1]
			recipient := roster.Box("s3-0")
			n.Crash(recipient) // so that the other three are the first holders
			rec := n.Publish(1, 2000)[0]
			n.Restart(recipient)
			time.Sleep(5 * time.Second)
			raced := false
			n.BeforeStep(func(box roster.Box, op, _ string) {
				if box == first && op == "counted" {
					raced = true
					if n.Box(second).Repairer.HandOn(t.Context(), rec, recipient) == nil {
						t.Errorf("%s let go on the word of %s, which had already counted", second, first)
					}
				}
			})
			if err := n.Box(first).Repairer.HandOn(t.Context(), rec, recipient); err != nil || !raced {
				t.Fatalf("the first move gave %v", err)
			}
			n.ExpectFloor(rec)
		})
	}
}

func TestACountFromBeforeALongPauseIsNotUsed(t *testing.T) {
	scenario(t, 4, 1, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		var paused atomic.Bool
		n.BeforeStep(func(_ roster.Box, op, _ string) {
			if op == "counted" && !paused.Swap(true) {
				time.Sleep(time.Minute)
				n.Wipe(rec.Holders[1]) // a witness
			}
		})
		_ = n.Box(rec.Holders[0]).Repairer.HandOn(t.Context(), rec, n.Names(rec.Holders...)[0])
		n.ExpectFloor(rec)
	})
}

// Each of five holders wants to go, and each is held up just before its delete, when its count is already made.
func TestHoldersPausedBetweenCountAndDeleteLeaveThree(t *testing.T) {
	scenario(t, 5, 1, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		plant(t, n, rec, n.Names(rec.Holders...)...)
		var held atomic.Int32
		n.BeforeStep(func(_ roster.Box, op, path string) {
			if op == "remove" && strings.HasPrefix(path, "floor/") {
				held.Add(1)
				time.Sleep(3 * time.Minute)
			}
		})
		time.Sleep(20 * time.Second)
		var moves sync.WaitGroup
		for _, from := range n.Names() {
			for _, to := range n.Names(from) {
				moves.Go(func() { _ = n.Box(from).Repairer.HandOn(t.Context(), rec, to) })
			}
		}
		time.Sleep(10 * time.Minute)
		n.BeforeStep(nil)
		moves.Wait()
		time.Sleep(5 * time.Minute)
		n.ExpectSettled()
		if held.Load() == 0 {
			t.Error("nobody got as far as a delete")
		}
	})
}

func TestFiftyHoldersLetGoAtOnceThroughPausesAndCuts(t *testing.T) {
	for seed := *firstStorm; seed < *firstStorm+3+*storms/50; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				n := custodytest.Start(t, seed, 10, 5, roomy)
				random := rand.New(rand.NewPCG(seed, 0))
				rec := n.Publish(1, 2000)[0]
				plant(t, n, rec, n.Names(rec.Holders...)...)
				// One box in five stops for minutes at its delete, all dawdle after counting, and one message in fifty is minutes late.
				n.BeforeStep(func(box roster.Box, op, _ string) {
					if op == "remove" && roster.Score(box, seed)%5 == 0 {
						time.Sleep(2 * time.Minute)
					} else if op == "counted" {
						time.Sleep(time.Duration(roster.Score(box, seed)%30) * time.Second)
					}
				})
				var messages atomic.Int64
				n.SetFilter(func(_, _ roster.Box, m peer.Message) bool {
					if m.Kind == peer.KindVouch && messages.Add(1)%50 == 0 {
						time.Sleep(2 * time.Minute)
					}
					return true
				})
				var moves sync.WaitGroup
				names := n.Names()
				for _, box := range names { // first holders too: nobody volunteers to stay
					recipient := names[random.IntN(len(names))]
					moves.Go(func() { _ = n.Box(box).Repairer.HandOn(t.Context(), rec, recipient) })
				}
				for range 8 {
					time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
					paused := names[random.IntN(len(names))]
					n.Pause(paused)
					n.IsolateSites(roster.Site(fmt.Sprint("s", random.IntN(10))), roster.Site(fmt.Sprint("s", random.IntN(10))))
					time.Sleep(time.Duration(random.IntN(20)) * time.Second)
					n.Heal()
					time.AfterFunc(time.Minute, func() { n.Resume(paused) })
				}
				n.SetFilter(nil)
				n.BeforeStep(nil)
				moves.Wait()
				time.Sleep(5 * time.Minute)
				n.ExpectSettled()
			})
		})
	}
}

// eachStep plays a scenario once for every change to a disk and every message in it, with a box's
// power cut at just that step: the box whose disk it is, or the message's sender, or its receiver.
func eachStep(t *testing.T, prepare func(n *custodytest.Network) (act func())) {
	t.Parallel()
	for crashAt, reached := int64(1), true; reached; crashAt++ {
		synctest.Test(t, func(t *testing.T) {
			n := custodytest.Start(t, 1, 4, 1, roomy)
			act := prepare(n)
			var steps atomic.Int64
			var victim atomic.Value
			step := func(box roster.Box) {
				if steps.Add(1) == crashAt {
					victim.Store(box)
					n.Crash(box)
				}
			}
			n.BeforeStep(func(box roster.Box, _, _ string) { step(box) })
			n.SetFilter(func(from, to roster.Box, m peer.Message) bool {
				if m.Kind != peer.KindCustodyProbe {
					step(from)
					step(to)
				}
				return true
			})
			act()
			n.BeforeStep(nil)
			n.SetFilter(nil)
			time.Sleep(time.Second)
			var box roster.Box
			box, reached = victim.Load().(roster.Box)
			if reached {
				n.Restart(box)
			} else if crashAt < 10 {
				t.Errorf("the scenario has only %d steps", crashAt)
			}
			time.Sleep(deadline)
			n.ExpectSettled()
		})
		if t.Failed() {
			t.Fatalf("with the power cut at step %d", crashAt)
		}
	}
}

func TestPowerIsCutAtEachStepOfAPublish(t *testing.T) {
	eachStep(t, func(n *custodytest.Network) func() {
		return func() { _, _ = n.Try("s0-0", n.Upload(70_000)) }
	})
}

func TestPowerIsCutAtEachStepOfAMove(t *testing.T) {
	eachStep(t, func(n *custodytest.Network) func() {
		rec := n.Publish(1, 2000)[0]
		from := n.Box(rec.Holders[0])
		return func() {
			_ = from.Repairer.HandOn(from.Net.Context(), rec, n.Names(rec.Holders...)[0])
			n.ExpectFloor(rec)
		}
	})
}

func TestPowerIsCutAtEachStepOfARepair(t *testing.T) {
	eachStep(t, func(n *custodytest.Network) func() {
		n.Wipe(n.Publish(1, 2000)[0].Holders[0])
		return func() { time.Sleep(20 * time.Second) }
	})
}

func TestADrainedBoxEndsEmptyThoughItRestartsHalfway(t *testing.T) {
	scenario(t, 3, 2, func(t *testing.T, n *custodytest.Network) {
		n.Publish(120, 2000)
		n.Log.Edit(func(members []roster.Member) []roster.Member {
			members[2].Draining = true
			return members
		})
		for n.Box("s1-0").Repairer.Status().LetGo == 0 {
			time.Sleep(10 * time.Millisecond)
		}
		n.Restart("s1-0")
		n.Publish(20, 2000)
		time.Sleep(deadline)
		n.ExpectSettled()
		if used := n.Box("s1-0").Disk.Used(); used != 0 {
			t.Errorf("it still has %d bytes", used)
		}
	})
}

func TestADrainWithNowhereToGoKeepsItsCopies(t *testing.T) {
	scenario(t, 3, 1, func(t *testing.T, n *custodytest.Network) {
		n.Publish(3, 2000)
		ctx, cancel := context.WithTimeout(t.Context(), deadline)
		defer cancel()
		if err := n.Drain(ctx, "s1-0"); err == nil {
			t.Error("the drain claims to have finished")
		}
		n.ExpectSettled()
	})
}

func TestADrainEndsIfTheOtherDisksHaveRoomBetweenThem(t *testing.T) {
	t.Parallel()
	left := 0
	synctest.Test(t, func(t *testing.T) {
		n := custodytest.Start(t, 1, 5, 1, 100_000)
		records := n.Publish(130, 1000) // 78% of five disks, and 98% of four
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		t.Log("the drain ended with", n.Drain(ctx, "s0-0"))
		left = n.Box("s0-0").Floor.Count()
		for _, rec := range records {
			n.ExpectFloor(rec)
		}
	})
	if left > 0 {
		t.Errorf("%d copies are left", left)
	}
}
