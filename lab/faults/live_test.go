//go:build faults

package faults

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/lab/faults/judge"
	"harborline.example/tidewater/lab/harness"
)

const (
	segmentPause = 500 * time.Millisecond
	reloadPause  = 150 * time.Millisecond
)

// A broadcast is a live stream. Its encoder and its players each keep to one box until that fails them, so that standing orders form.
type broadcast struct {
	encoder atomic.Pointer[harness.Box]
	// latest is the segment whose publish began last, and listed the last that was acknowledged.
	latest, listed atomic.Pointer[string]
}

func (tr *trial) broadcast(folder string) *broadcast {
	b := &broadcast{}
	playlist := folder + "/index.m3u8"
	b.encoder.Store(tr.trustedNear(pick(tr.random, tr.running())))
	b.latest.Store(&playlist)
	b.listed.Store(&playlist)
	workers := tr.newWorkers()
	random := tr.newClient(judge.Nothing).random
	workers.every(segmentPause, func() {
		segment := fmt.Sprintf("%s/%x.ts", folder, random.Uint64())
		b.latest.Store(&segment)
		w := tr.write(b.encoder.Load(), judge.Write{Kind: judge.Put, Name: segment}, 20_000+random.IntN(200_000), "")
		if !w.Acknowledged() {
			b.encoder.Store(tr.trustedNear(tr.somewhere(random)))
			return
		}
		b.listed.Store(&segment)
		tr.write(b.encoder.Load(), judge.Write{Kind: judge.Put, Name: playlist}, 1200, "")
	})
	memories := []judge.Memory{judge.Nothing, judge.Header, judge.ETag, judge.Cookies}
	for i, box := range tr.Boxes {
		c := tr.newClient(memories[i%len(memories)])
		workers.every(reloadPause, func() {
			at := box
			if !slices.Contains(tr.running(), box) {
				at = tr.somewhere(c.random)
			}
			c.get(at, playlist)
			c.get(at, *b.listed.Load())
			c.get(at, *b.latest.Load()) // whose bytes may be at the box, with no record yet or ever
		})
	}
	return b
}

// requireOrders fails unless bytes are arriving by order, and soon all of them are.
func (tr *trial) requireOrders(when string) {
	harness.Within(tr.t, time.Minute, "standing orders "+when, func() error {
		received := tr.metric("orders_received_bytes_total")
		missed := tr.metric("orders_missed_total")
		time.Sleep(3 * time.Second)
		received = tr.metric("orders_received_bytes_total") - received
		missed = tr.metric("orders_missed_total") - missed
		if received <= 0 || missed > 0 {
			return fmt.Errorf("in 3 s, %v bytes came by order and %v versions did not", received, missed)
		}
		return nil
	})
}

func TestALiveStreamOutlivesItsPublisherAndEachRelay(t *testing.T) {
	tr := begin(t, 5, 2)
	stream := tr.broadcast("live/match")
	tr.requireOrders("at the start")
	for _, b := range append([]*harness.Box{stream.encoder.Load()}, shuffled(tr.random, tr.Boxes)...) {
		tr.kill(b)
		tr.requireOrders("without " + b.Name)
		tr.revive(b)
		b.AwaitReady()
	}
	tr.finish()
}

func TestSoakWithALiveStream(t *testing.T) {
	tr := begin(t, 5, 2)
	tr.load()
	tr.broadcast("live/match")
	for range *storms {
		tr.requireOrders("before a storm")
		tr.storm(100 * time.Second)
	}
	tr.requireOrders("after the storms")
	tr.finish()
}
