package publish_test

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/custody/publish"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

func TestOneReleaseMakesRoomForOnePublishOnceOnlyTheRoomForARepairIsLeft(t *testing.T) {
	scenario(t, 8, 3, 6000, func(t *testing.T, n *custodytest.Network) {
		boxes := n.Names()
		var err error
		for i := 0; err == nil; i++ {
			_, err = n.Try(boxes[i%len(boxes)], n.Upload(1000))
			time.Sleep(time.Second) // for the next publisher to hear of it
		}
		if object.AsRefusal(err).Reason != object.NoRoom {
			t.Fatal(err)
		}
		rec := n.Log.Records()[0]
		if _, err := n.Box("s0-0").Publisher.Erase(t.Context(), rec.Name, rec.Version); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		n.Publish(1, 1000)
	})
}

func TestADeadBoxCountsAsNoRoom(t *testing.T) {
	scenario(t, 6, 1, 20_000, func(t *testing.T, n *custodytest.Network) {
		n.Publish(10, 1000)
		n.Crash("s5-0")
		time.Sleep(2 * time.Minute)
		n.Publish(1, 1000)
		time.Sleep(time.Hour)
		var err error
		for err == nil {
			_, err = n.Try("s0-0", n.Upload(1000))
			time.Sleep(time.Second)
		}
		n.Crash("s4-0")
		time.Sleep(2 * time.Minute)
		short := slices.DeleteFunc(n.Log.Records(), func(rec object.Record) bool {
			return len(slices.DeleteFunc(n.Holding(rec), func(box roster.Box) bool { return box >= "s4-0" })) == 3
		})
		if object.AsRefusal(err).Reason != object.NotNow || len(short) > 0 {
			t.Errorf("publishes ended with %v, and the next death left %d versions short", err, len(short))
		}
	})
}

// A fullLedger has no room but that for a repair, and every bucket is at its quota.
type fullLedger struct{ willingLedger }

func (fullLedger) Usage(string) (usedBytes, quotaBytes int64) { return 1 << 20, 1 << 20 }

func (fullLedger) Copysets() []object.Copyset {
	return []object.Copyset{{Holders: []roster.Box{"elsewhere"}, Bytes: 1 << 50}}
}

func TestAFetchThatTakesTheRoomOfOthersIsLeftToTheLedgerInAFullNetwork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net, members := newWillingBoxes(t, 33)
		p := publish.New(publish.Config{Net: net, Ledger: fullLedger{willingLedger: willingLedger{members: members}}})
		for _, origin := range []*object.Origin{nil, {}} {
			_, err := p.Publish(t.Context(), api.Upload{Name: "site/page", Size: 4, Body: strings.NewReader("page"), Origin: origin})
			if (err == nil) != (origin != nil) {
				t.Errorf("with the origin %v, it ended with %v", origin, err)
			}
		}
	})
}

func TestInACutPublishesStopOnlyOnceTheOtherBoxesCouldNotHoldEverything(t *testing.T) {
	scenario(t, 3, 2, 30_000, func(t *testing.T, n *custodytest.Network) {
		n.Publish(33, 1000)
		n.IsolateSites("s2")
		time.Sleep(2 * time.Minute)
		n.Publish(3, 1000)
		expectRefusal(t, n, n.Upload(5000), object.NotNow)
	})
}
