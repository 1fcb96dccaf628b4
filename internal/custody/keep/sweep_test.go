package keep_test

import (
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// countSurveyed counts the versions that trusted holders ask each other about from now on.
func countSurveyed(n *custodytest.Network) *atomic.Int64 {
	type survey struct {
		Uploads []object.UploadID `cbor:"1,keyasint"`
	}
	var count atomic.Int64
	n.SetFilter(func(_, _ roster.Box, m peer.Message) bool {
		if m.Kind == peer.KindKeptSurvey {
			question, _ := wire.Decode[survey](m.Body)
			count.Add(int64(len(question.Uploads)))
		}
		return true
	})
	return &count
}

// publishAndAwaitQuiet returns just after the trusted holders' scrubs, which ask about every copy, so that 20 s pass before the next.
func publishAndAwaitQuiet(t *testing.T, n *custodytest.Network, count int) ([]object.Record, *atomic.Int64) {
	records := publishMany(t, n, count, 2000)
	surveyed := countSurveyed(n)
	time.Sleep(later)
	for surveyed.Swap(0) > 0 {
		time.Sleep(3 * time.Second)
	}
	for surveyed.Load() == 0 {
		time.Sleep(time.Second)
	}
	for surveyed.Swap(0) > 0 {
		time.Sleep(3 * time.Second)
	}
	return records, surveyed
}

func TestAChangeToAnOrdinaryBoxCostsTheTrustedHoldersNoSurvey(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		_, surveyed := publishAndAwaitQuiet(t, n, 30)
		n.Log.Edit(func(all []roster.Member) []roster.Member {
			for i := range all {
				if all[i].Box == "s1-0" {
					all[i].DiskBytes++
				}
			}
			return all
		})
		time.Sleep(soon)
		if surveyed.Load() > 0 {
			t.Errorf("they asked about %d versions", surveyed.Load())
		}
	})
}

func TestAFullTrustedHolderThatLosesCopiesOneByOneHasOnlyThoseLookedInto(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		const versions = 100
		records, surveyed := publishAndAwaitQuiet(t, n, versions)
		b := n.Box(trustedHolders[0])
		copies := b.TrustedHolder.Status().Copies
		used := b.Floor.Usage()
		spare := used.Limit - used.Floor - used.Kept - custody.DemandRoom(roster.New(members(roomy, roomy, roomy)), roomy)
		for _, bytes := range []int64{spare, 2000, 2000, 2000} {
			stage, err := b.Floor.Stage(bytes)
			if err != nil {
				t.Fatal(err)
			}
			defer stage.Discard()
			time.Sleep(2 * time.Second)
		}
		time.Sleep(soon)
		expectTwoCopies(t, n, records)
		if lost := copies - b.TrustedHolder.Status().Copies; lost != 3 || surveyed.Load() >= versions {
			t.Errorf("for %d lost copies, the trusted holders asked about %d versions", lost, surveyed.Load())
		}
	})
}
