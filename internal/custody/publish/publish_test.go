package publish_test

import (
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	roomy = 1 << 30
	// streamed is too large to be kept in memory.
	streamed = 6_000_000
)

func scenario(t *testing.T, sites, boxes int, diskBytes int64, play func(t *testing.T, n *custodytest.Network)) {
	t.Helper()
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { play(t, custodytest.Start(t, 1, sites, boxes, diskBytes)) })
}

func expectRefusal(t *testing.T, n *custodytest.Network, u api.Upload, want object.Reason) {
	t.Helper()
	published := len(n.Log.Records())
	if _, err := n.Try("s0-0", u); err == nil || object.AsRefusal(err).Reason != want {
		t.Fatalf("the publish gave %v, and not reason %d", err, want)
	}
	if len(n.Log.Records()) != published {
		t.Fatal("a refused publish was committed")
	}
}

func TestEverySizeIsOnThreeSitesAtTheAcknowledgement(t *testing.T) {
	scenario(t, 4, 2, roomy, func(t *testing.T, n *custodytest.Network) {
		for _, size := range []int{0, 1, object.ChunkBytes, object.ChunkBytes + 1, 1 << 20, 1<<20 + 1, 2 << 20} {
			for _, declared := range []int64{int64(size), -1} {
				u := n.Upload(size)
				sum := md5.New()
				u.Size = declared
				u.Body = iotest.DataErrReader(iotest.HalfReader(io.TeeReader(u.Body, sum)))
				rec, err := n.Try("s0-0", u)
				if err != nil || rec.Size != int64(size) || rec.MD5 != [16]byte(sum.Sum(nil)) || custodytest.Sites(rec.Holders) != 3 {
					t.Errorf("%d bytes, declared as %d: %+v, %v", size, declared, rec, err)
				}
			}
		}
		n.ExpectSettled()
	})
}

func TestABadBodyPublishesNothingAndLeavesNothing(t *testing.T) {
	scenario(t, 3, 1, roomy, func(t *testing.T, n *custodytest.Network) {
		for _, size := range []int{1000, 2 << 20} {
			cutOff := n.Upload(size)
			short := n.Upload(size)
			long := n.Upload(size)
			badSum := n.Upload(size)
			cutOff.Size = -1
			cutOff.Body = io.MultiReader(cutOff.Body, iotest.ErrReader(io.ErrUnexpectedEOF))
			short.Size++
			long.Size--
			badSum.Body = io.MultiReader(badSum.Body, iotest.ErrReader(object.Refuse(object.Forbidden, "wrong signature")))
			expectRefusal(t, n, cutOff, object.Malformed)
			expectRefusal(t, n, short, object.Malformed)
			expectRefusal(t, n, long, object.Malformed)
			expectRefusal(t, n, badSum, object.Forbidden)
		}
		expectRefusal(t, n, api.Upload{Name: "test/huge", Size: object.MaxBytes + 1}, object.TooLarge)
		failing := n.Upload(1000)
		failing.Condition.Present = true
		expectRefusal(t, n, failing, object.ConditionFailed)
		n.ExpectSettled()
	})
}

func TestBytesOfAnUnansweredCommitStayUntilTheLedgerSays(t *testing.T) {
	scenario(t, 3, 1, roomy, func(t *testing.T, n *custodytest.Network) {
		for _, commit := range []bool{true, false} {
			n.Log.Refuse(func() (bool, error) { return commit, errors.New("the leader's answer was lost") })
			if _, err := n.Try("s0-0", n.Upload(1000)); err == nil {
				t.Fatal("it was acknowledged")
			}
		}
		time.Sleep(20 * time.Second)
		if used := n.Box("s1-0").Disk.Used(); used != 2000 {
			t.Errorf("%d bytes are kept while the ticket lasts", used)
		}
		time.Sleep(20 * time.Second)
		n.ExpectSettled()
	})
}

func TestAnUnansweredCommitIsSettledOnlyByTheLedger(t *testing.T) {
	scenario(t, 3, 1, roomy, func(t *testing.T, n *custodytest.Network) {
		silence := func() (bool, error) { return false, errors.New("no leader") }
		n.Log.Refuse(silence)
		_, err := n.Try("s0-0", n.Upload(1000))
		unanswered, ok := errors.AsType[*api.Unanswered](err)
		if !ok {
			t.Fatalf("the publish gave %v", err)
		}
		if unanswered.Settle(t.Context()) == nil {
			t.Error("it was settled with no leader")
		}
		n.Log.Refuse(nil)
		if err := unanswered.Settle(t.Context()); err != nil {
			t.Errorf("with a leader: %v", err)
		}
		n.Log.Refuse(silence)
		time.Sleep(2 * time.Minute)
		if err := unanswered.Settle(t.Context()); err != nil || len(n.Log.Records()) > 0 {
			t.Errorf("after the ticket's end: %v, with %d records", err, len(n.Log.Records()))
		}
	})
}

func TestAPublisherThatDiesMidStreamLeaksNothing(t *testing.T) {
	scenario(t, 4, 1, roomy, func(t *testing.T, n *custodytest.Network) {
		onPiece(n, 40, func(roster.Box) { n.Crash("s0-0") })
		expectRefusal(t, n, n.Upload(streamed), object.NotNow)
		n.Restart("s0-0")
		time.Sleep(time.Minute)
		n.ExpectSettled()
	})
}

// onPiece calls fault once, with the box to which that piece, or the first later one that leaves the publisher's box, is going.
func onPiece(n *custodytest.Network, number int64, fault func(roster.Box)) {
	var pieces atomic.Int64
	var done atomic.Bool
	n.SetFilter(func(from, to roster.Box, m peer.Message) bool {
		if m.Kind == peer.KindStage && pieces.Add(1) >= number && from != to && !done.Swap(true) {
			fault(to)
		}
		return true
	})
}

func TestAHolderThatDiesOrStallsIsReplaced(t *testing.T) {
	const firstSeal = 3*(streamed/object.ChunkBytes+1) + 1
	for _, c := range []struct{ size, piece int }{{1000, 1}, {300_000, 1}, {1_000_000, 8}, {streamed, 1}, {streamed, 100}, {streamed, firstSeal}} {
		for _, fault := range []string{"dies", "stalls"} {
			t.Run(fmt.Sprintf("it %s at piece %d of %d bytes", fault, c.piece, c.size), func(t *testing.T) {
				scenario(t, 4, 1, roomy, func(t *testing.T, n *custodytest.Network) {
					var victim atomic.Value
					onPiece(n, int64(c.piece), func(box roster.Box) {
						victim.Store(box)
						if fault == "dies" {
							n.Crash(box)
						} else {
							n.Pause(box)
						}
					})
					rec, err := n.Try("s0-0", n.Upload(c.size))
					if err != nil {
						t.Fatal(err)
					}
					box := victim.Load().(roster.Box)
					n.ExpectFloor(rec, box)
					if fault == "dies" {
						n.Restart(box)
					} else {
						n.Resume(box)
					}
					time.Sleep(time.Minute)
					n.ExpectSettled()
				})
			})
		}
	}
}

func TestOneSiteIsNotEnoughHoweverManyBoxesItHas(t *testing.T) {
	scenario(t, 2, 4, roomy, func(t *testing.T, n *custodytest.Network) {
		n.IsolateSites("s1")
		expectRefusal(t, n, n.Upload(1000), object.NotNow)
		n.Heal()
		n.ExpectSettled()
		for _, box := range []roster.Box{"s1-0", "s1-1", "s1-3"} {
			n.Crash(box)
		}
		if rec := n.Publish(1, 1000)[0]; !slices.Contains(rec.Holders, "s1-2") {
			t.Errorf("it is on %v", rec.Holders)
		}
	})
}

func TestNoRoomMeansThatNoCopysetFitsOrOnlyTheRoomForARepairIsLeft(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		// Few copysets of the family fit even at first, and no publisher has heard what the others placed.
		var members []roster.Member
		for i := range 24 {
			site := roster.Site(fmt.Sprint("s", i/3))
			members = append(members, roster.Member{Box: roster.Box(fmt.Sprint(site, "-", i%3)), Site: site, Trusted: true, DiskBytes: int64(1 + i%4*i%7*1000)})
		}
		n := custodytest.StartMembers(t, 1, members)
		n.Log.KeepReserve()
		var err error
		for i := 0; err == nil; i++ {
			_, err = n.Try(members[i%len(members)].Box, n.Upload(1000))
		}
		var fit []roster.Box
		var free, largest, total int64
		for _, m := range members {
			total += m.DiskBytes
			free += m.DiskBytes - n.Box(m.Box).Disk.Used()
			largest = max(largest, m.DiskBytes)
			if m.DiskBytes-n.Box(m.Box).Disk.Used() >= 1000 {
				fit = append(fit, m.Box)
			}
		}
		if object.AsRefusal(err).Reason != object.NoRoom || len(fit) >= 3 && custodytest.Sites(fit) >= 2 && free-3000 >= largest+(total-largest)/32 {
			t.Errorf("%v, though %v have room", err, fit)
		}
		n.ExpectSettled()

		rec := n.Log.Records()[0]
		if _, err := n.Box("s0-0").Publisher.Erase(t.Context(), rec.Name, rec.Version); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		n.Publish(1, 1000)
	})
}

func TestAnUnknownLengthThatOutgrowsTheDisksIsNoRoom(t *testing.T) {
	scenario(t, 3, 1, 2_000_000, func(t *testing.T, n *custodytest.Network) {
		u := n.Upload(streamed)
		u.Size = -1
		expectRefusal(t, n, u, object.NoRoom)
		n.ExpectSettled()
	})
}

// Copysets are drawn at random, and one network in twelve leaves a box just outside these bounds, so
// this takes each box's mean. With no price on fullness, the boxes that are in few copysets fall well short.
func TestLargeObjectsLevelTheDisks(t *testing.T) {
	t.Parallel()
	const networks = 6
	used := map[roster.Box]int64{}
	for seed := range uint64(networks) {
		synctest.Test(t, func(t *testing.T) {
			n := custodytest.Start(t, seed, 6, 2, 3_000_000)
			var publishers sync.WaitGroup
			for _, box := range n.Names()[:3] {
				publishers.Go(func() {
					for range 50 {
						if _, err := n.Try(box, n.Upload(60_000)); err != nil {
							t.Error(err)
						}
					}
				})
			}
			publishers.Wait()
			for _, box := range n.Names() {
				used[box] += n.Box(box).Disk.Used() / networks
			}
		})
	}
	for box, bytes := range used {
		if bytes < 1_800_000 || bytes > 2_700_000 {
			t.Errorf("%s holds %d bytes, where the mean is 2250000", box, bytes)
		}
	}
}

func TestAnOrdinaryBoxCanNeitherStageNorUnstage(t *testing.T) {
	scenario(t, 3, 1, roomy, func(t *testing.T, n *custodytest.Network) {
		thief := n.Add(roster.Member{Box: "thief", Site: "s0"})
		for _, kind := range []peer.Kind{peer.KindStage, peer.KindUnstage, peer.KindReadBack} {
			_, err := thief.Call(t.Context(), "s1-0", peer.Message{Kind: kind, Body: []byte{0xa0}})
			if err == nil || !strings.Contains(err.Error(), "trusted") {
				t.Errorf("kind %d gave %v", kind, err)
			}
		}
	})
}
