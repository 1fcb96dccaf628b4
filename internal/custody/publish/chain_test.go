package publish_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// clip is more than the window holds.
const clip = 12_000_000

// publishClip publishes through s0-0, and returns how many copies of the bytes that box sent to other sites.
// fault is called once, at the fortieth take, and the publish must succeed all the same.
func publishClip(t *testing.T, n *custodytest.Network, declared int64, fault func(taker, source roster.Box)) (object.Record, float64) {
	t.Helper()
	var sent, takes atomic.Int64
	n.SetFilter(func(from, to roster.Box, m peer.Message) bool {
		if from == "s0-0" && to[:2] != "s0" && m.Kind == peer.KindStage {
			sent.Add(int64(len(m.Body)))
		}
		if m.Kind == peer.KindRelay && takes.Add(1) == 40 && fault != nil {
			fault(from, to)
		}
		return true
	})
	u := n.Upload(clip)
	u.Size = declared
	rec, err := n.Try("s0-0", u)
	if err != nil || takes.Load() < 40 {
		t.Fatalf("after %d takes: %v", takes.Load(), err)
	}
	return rec, float64(sent.Load()) / clip
}

func TestALargePublishCrossesThePublishersUplinkOnce(t *testing.T) {
	for _, sites := range []int{3, 8} { // with three, one holder is in the publisher's site
		t.Run(fmt.Sprint(sites, " sites"), func(t *testing.T) {
			scenario(t, sites, 2, roomy, func(t *testing.T, n *custodytest.Network) {
				if _, copies := publishClip(t, n, clip, nil); copies < 1 || copies > 1.01 {
					t.Errorf("%.2f copies left the site", copies)
				}
				if _, copies := publishClip(t, n, -1, nil); copies > 1.35 {
					t.Errorf("%.2f copies of an unknown length left the site", copies)
				}
				n.ExpectSettled()
			})
		})
	}
}

func TestAChainOutlivesEitherEndOfAHop(t *testing.T) {
	for _, end := range []string{"taker", "source"} {
		for _, fault := range []string{"dies", "stalls"} {
			t.Run(fmt.Sprint("the ", end, " ", fault), func(t *testing.T) {
				scenario(t, 6, 1, roomy, func(t *testing.T, n *custodytest.Network) {
					fail := n.Crash
					mend := n.Restart
					if fault == "stalls" {
						fail = n.Pause
						mend = n.Resume
					}
					victims := make(chan roster.Box, 1)
					rec, _ := publishClip(t, n, clip, func(victim, source roster.Box) {
						if end == "source" {
							victim = source
						}
						victims <- victim
						fail(victim)
					})
					victim := <-victims
					n.ExpectFloor(rec, victim)
					mend(victim)
					time.Sleep(time.Minute)
					n.ExpectSettled()
				})
			})
		}
	}
}

func TestABadHopIsBypassedAndCostsNoHolder(t *testing.T) {
	answer := func(wait time.Duration, bytes int) func(*custodytest.Network, roster.Box, roster.Box) {
		return func(n *custodytest.Network, _, source roster.Box) {
			n.Box(source).Net.Handle(peer.KindRelay, func(context.Context, roster.Member, peer.Message) ([]byte, error) {
				time.Sleep(wait)
				return make([]byte, bytes), nil
			})
		}
	}
	for name, fault := range map[string]func(n *custodytest.Network, taker, source roster.Box){
		"the source lies":        answer(0, object.ChunkBytes),
		"the source has nothing": answer(0, 0),
		"the source dawdles":     answer(time.Minute, 0),
		"only that link is cut":  func(n *custodytest.Network, taker, source roster.Box) { n.CutOneWay(source, taker) },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 6, 1, roomy, func(t *testing.T, n *custodytest.Network) {
				ends := make(chan [2]roster.Box, 1)
				began := time.Now()
				rec, _ := publishClip(t, n, clip, func(taker, source roster.Box) {
					ends <- [2]roster.Box{taker, source}
					fault(n, taker, source)
				})
				for _, box := range <-ends {
					if !slices.Contains(rec.Holders, box) {
						t.Errorf("%s was dropped for %v", box, rec.Holders)
					}
				}
				if took := time.Since(began); took > 3*time.Second {
					t.Errorf("it took %v of simulated time: the hop was waited for more than once", took)
				}
				n.Heal()
				n.ExpectSettled()
			})
		})
	}
}

func TestAskingForStagedBytesStagesNothing(t *testing.T) {
	scenario(t, 3, 1, roomy, func(t *testing.T, n *custodytest.Network) {
		for _, span := range [][2]int{{0, 10}, {-1, 10}, {0, -1}, {0, 1 << 40}} {
			request, _ := cbor.Marshal(map[int]any{1: make([]byte, 16), 2: span[0], 3: span[1]})
			if _, err := n.Box("s2-0").Net.Call(t.Context(), "s1-0", peer.Message{Kind: peer.KindRelay, Body: request}); err == nil {
				t.Errorf("%v of an unknown upload was answered", span)
			}
		}
		n.ExpectSettled()
	})
}

func TestASmallPublishDoesNotWaitForASilentHolderToFail(t *testing.T) {
	// The last two wake up while the stand-in is being asked, so that four boxes may seal.
	for _, pause := range []time.Duration{time.Minute, 601 * time.Millisecond, 615 * time.Millisecond} {
		t.Run(fmt.Sprint("paused for ", pause), func(t *testing.T) {
			scenario(t, 5, 1, roomy, func(t *testing.T, n *custodytest.Network) {
				var paused sync.WaitGroup
				onPiece(n, 1, func(box roster.Box) {
					n.Pause(box)
					paused.Go(func() {
						time.Sleep(pause)
						n.Resume(box)
					})
				})
				began := time.Now()
				rec, err := n.Try("s0-0", n.Upload(1000))
				if took := time.Since(began); err != nil || len(rec.Holders) != 3 || took > time.Second {
					t.Errorf("on %v after %v of simulated time: %v", rec.Holders, took, err)
				}
				paused.Wait()
				time.Sleep(time.Minute)
				n.ExpectSettled()
			})
		})
	}
}
