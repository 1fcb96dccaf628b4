package main

import (
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// publishUntilKilled publishes through every box, and kills them all at a random moment after the
// first few acknowledgements.
func publishUntilKilled(t *testing.T, client *http.Client, boxes []*harness.Box) (acks []ack) {
	const (
		publishers = 12
		leastAcks  = 30
	)
	var mu sync.Mutex
	var isOver atomic.Bool
	var running sync.WaitGroup
	defer running.Wait()
	defer isOver.Store(true)
	for range publishers {
		running.Go(func() {
			for !isOver.Load() {
				a, isAcknowledged := publishOne(client, boxes[rand.N(len(boxes))].URL)
				if !isAcknowledged {
					time.Sleep(refusedPause)
					continue
				}
				mu.Lock()
				acks = append(acks, a)
				mu.Unlock()
			}
		})
	}
	harness.Within(t, time.Minute, "publishes are acknowledged", func() error {
		mu.Lock()
		defer mu.Unlock()
		if len(acks) < leastAcks {
			return errors.New("too few so far")
		}
		return nil
	})
	time.Sleep(rand.N(2500 * time.Millisecond))
	harness.Freeze(t, boxes)
	for _, b := range boxes {
		b.Kill()
	}
	isOver.Store(true)
	running.Wait()
	return acks
}

// Each box has an ext4 of its own, which loses all that was not synced. Each run draws its own moments and bytes.
func TestEveryAcknowledgedVersionIsOnItsFloorAfterAllBoxesLosePowerUnderLoad(t *testing.T) {
	const (
		sites        = 3
		boxesPerSite = 2
		cuts         = 3
	)
	var disks []*harness.FileSystem
	for range sites * boxesPerSite {
		disks = append(disks, harness.Mount(t, 512))
	}
	n := harness.Start(t, sites, boxesPerSite)
	t.Setenv("TIDEWATER_TOKEN", n.Token)
	client := &http.Client{Timeout: requestTimeout}
	startAll := func() {
		for _, b := range n.Boxes {
			b.Start()
		}
		for _, b := range n.Boxes {
			b.AwaitReady()
		}
	}
	// belowFloor lists what the disks lack, by some ways of finding copies.
	belowFloor := func(acks []ack, finders ...func(string, func(string)) error) (lacking []ack) {
		found := holders{}
		for _, b := range n.Boxes {
			for _, find := range finders {
				harness.Must(t, find(b.DataDir, func(sum string) { found.add(b.Site, b.Name, sum) }))
			}
		}
		return slices.DeleteFunc(slices.Clone(acks), func(a ack) bool { return found.check(a) == nil })
	}
	for i, b := range n.Boxes {
		b.Kill()
		disks[i].Take(b)
	}

	var acks []ack
	for range cuts {
		startAll()
		acks = append(acks, publishUntilKilled(t, client, n.Boxes)...)
		if lacking := belowFloor(acks, eachPlainCopy); len(lacking) > 0 {
			t.Fatalf("%d versions lacked a plain file before the cut, such as %v", len(lacking), lacking[0])
		}
		for _, disk := range disks {
			disk.LosePower()
		}
		t.Logf("the cut took plain files of %d of %d versions", len(belowFloor(acks, eachPlainCopy)), len(acks))
		if lacking := belowFloor(acks, eachPlainCopy, eachLoggedCopy); len(lacking) > 0 {
			t.Fatalf("the cut took %d versions below their floor, such as %v", len(lacking), lacking[0])
		}
		for i, b := range n.Boxes { // alone, so that no repair can hide a loss
			b.Start()
			harness.Within(t, time.Minute, "the box has started", func() error {
				return harness.Do(http.MethodGet, b.AdminURL+"/healthz", nil).Has(http.StatusOK)
			})
			b.Kill()
			disks[i].LosePower()
		}
		if lacking := belowFloor(acks, eachPlainCopy); len(lacking) > 0 {
			t.Fatalf("after a start and another cut, %d versions lack a plain file, such as %v", len(lacking), lacking[0])
		}
	}
	startAll()
	for _, a := range acks {
		harness.Within(t, harness.VisibleIn, "it is read back", func() error { return read(client, n.Boxes[rand.N(len(n.Boxes))].URL, a) })
	}
}
