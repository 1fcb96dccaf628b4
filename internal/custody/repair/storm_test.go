package repair_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fxamacker/cbor/v2"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

var (
	firstStorm = flag.Uint64("first-storm", 0, "the seed of the first storm")
	storms     = flag.Uint64("storms", 4, "how many storms of random faults to run")
)

// A seed fixes the faults and their times. It doesn't fix the order in which goroutines
// run, nor the repairers' jitter, so repeat a failing one with -count.
func TestStorms(t *testing.T) {
	for seed := *firstStorm; seed < *firstStorm+*storms; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { storm(t, seed) })
		})
	}
}

// storm damages one disk, and then for a minute publishes, moves and releases while boxes crash,
// pause and are cut off. No delete may break a floor, and afterwards all must settle at three.
func storm(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 1))
	n := custodytest.Start(t, seed, 2+random.IntN(3), 2+random.IntN(2), roomy)
	names := n.Names()
	anyBox := func() roster.Box { return names[random.IntN(len(names))] }
	n.Publish(5, 500)
	victim := anyBox()
	old := n.Back(victim)
	records := n.Publish(5, 500)
	switch random.IntN(3) {
	case 0:
		n.Wipe(victim)
	case 1:
		n.Restore(victim, old)
	default:
		n.Box(victim).Disk.Rot("floor/", 0)
	}
	n.BeforeStep(func(box roster.Box, op, _ string) {
		if op == "counted" { // widen the gap between the count and the delete
			time.Sleep(time.Duration(roster.Score(box, seed)%4) * time.Second)
		}
	})
	var work sync.WaitGroup
	for range 40 {
		name := anyBox()
		other := anyBox()
		rec := records[random.IntN(len(records))]
		box := n.Box(name)
		switch random.IntN(12) {
		case 0:
			n.Crash(name)
		case 1:
			n.Restart(name)
		case 2:
			n.Pause(name)
		case 3:
			n.Resume(name)
		case 4:
			n.IsolateSites(box.Net.Self().Site)
		case 5:
			n.CutOneWay(name, other)
		case 6:
			n.Heal()
		case 7:
			upload := n.Upload(1 + random.IntN(70_000))
			work.Go(func() { _, _ = n.Try(name, upload) })
		case 8:
			if random.IntN(3) == 0 {
				_, _ = box.Publisher.Erase(t.Context(), rec.Name, rec.Version)
			}
		default:
			for _, holder := range n.Holding(rec) { // all at once, to the same box
				box := n.Box(holder)
				work.Go(func() { _ = box.Repairer.HandOn(box.Net.Context(), rec, other) })
			}
		}
		time.Sleep([]time.Duration{0, 20 * time.Millisecond, 100 * time.Millisecond, time.Second, 8 * time.Second}[random.IntN(5)])
	}
	n.Heal()
	for _, name := range names {
		n.Resume(name)
		if n.Box(name).Net.Context().Err() != nil {
			n.Restart(name)
		}
	}
	time.Sleep(deadline)
	for _, rec := range n.Log.Records() {
		n.ExpectFloor(rec)
	}
	work.Wait()
	time.Sleep(deadline)
	n.ExpectSettled()
}

// A box in hostile hands may say anything. It can waste effort, but not crash another box or, alone, cost a copy.
func FuzzHostileMessages(f *testing.F) {
	type fields = map[int]any
	for kind, body := range map[peer.Kind]any{
		peer.KindAsk:           fields{1: 1, 2: 3, 3: []string{"s0-0", "nobody", "s3-0"}, 4: true},
		peer.KindAdopt:         fields{1: 1, 2: []string{"s3-0", "nobody"}, 3: -5},
		peer.KindSalvage:       fields{1: 1, 2: -2},
		peer.KindBundle:        []uint64{0, 1, 1, 1 << 63},
		peer.KindVouch:         fields{2: map[int][]byte{1: make([]byte, 16)}},
		peer.KindCustodyProbe:  fields{3: map[int]int{1: -5}, 4: -1},
		peer.KindCustodyReport: fields{1: map[string]int{"s0-0": 1, "nobody": 0}, 2: map[int]int{1: 1}, 3: map[int]int{1: 1}, 4: [][]any{{"s1-0", 1}}},
		peer.KindMove:          fields{1: 1, 2: "nobody"},
		peer.KindStandIn:       fields{2: []int{0, 1, 9}},
		peer.KindStage:         fields{1: make([]byte, 16), 2: 10, 3: -1, 4: []byte{1}, 5: fields{1: -1}},
		peer.KindReadBack:      fields{1: make([]byte, 16), 2: -1, 4: 9},
	} {
		encoded, _ := cbor.Marshal(body)
		f.Add(uint8(kind), encoded)
	}
	f.Fuzz(func(t *testing.T, kind uint8, body []byte) {
		synctest.Test(t, func(t *testing.T) {
			n := custodytest.Start(t, 1, 4, 1, 1<<20)
			rec := n.Publish(1, 100)[0]
			m := peer.Message{Kind: peer.Kind(kind), Body: body}
			for _, to := range n.Names() {
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				_, _ = n.Box("s3-0").Net.Call(ctx, to, m)
				cancel()
			}
			time.Sleep(10 * time.Second)
			n.ExpectFloor(rec)
		})
	})
}
