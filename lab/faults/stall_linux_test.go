//go:build faults

package faults

import (
	"context"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

// A site that carries its load stalls, and its riders turn to every one of its boxes, asking each
// to wait. They mark no retry and heed no "later". The site must come back under the same load.
func TestAStalledSiteRecoversFromRidersWhoIgnoreTheRetryHeaders(t *testing.T) {
	const (
		stall    = 10 * time.Second
		recovery = 30 * time.Second
	)
	n := harness.Start(t, 3, 8, "--disk-mb", strconv.Itoa(shelfDiskMB))
	site := n.Where(func(b *harness.Box) bool { return b.Site == "s2" })
	f := newFlood(t, n, site)
	f.closedLoop(8*len(site), 2*time.Second)
	coreTime, feed := starve(t, site, 4)
	defer feed()
	f.clock = coreTime
	load := f.closedLoop(4*len(site), 5*time.Second) / 2
	f.ride = f.insist

	for _, b := range site {
		b.Pause()
		time.AfterFunc(stall, b.Resume)
	}
	f.clock = func() time.Duration { return time.Duration(time.Now().UnixNano()) }
	var stalled sync.WaitGroup
	stalled.Go(func() { t.Logf("from the stall on: %v", f.openLoop(load, stall+recovery)) })
	time.Sleep(stall + recovery)
	after := f.openLoop(load, 5*time.Second)
	stalled.Wait()
	t.Logf("%v after it, at %.0f reads/s: %v", recovery, load, after)
	if after.useful.Load() < after.sent.Load()*99/100 {
		t.Errorf("no recovery: %v", after)
	}
}

// insist asks one more box after each refusal or second, and keeps the earlier requests open.
func (f *flood) insist(o *outcomes) {
	o.sent.Add(1)
	began := time.Now()
	ctx, served := context.WithCancel(context.Background())
	defer served()
	var tries sync.WaitGroup
	for _, i := range rand.Perm(len(f.boxes)) {
		if ctx.Err() != nil {
			break
		}
		ended := make(chan struct{})
		tries.Go(func() {
			defer close(ended)
			var try outcomes
			f.readAt(ctx, f.boxes[i], http.Header{"Prefer": {"wait=27, processing"}}, &try)
			if try.useful.Load()+try.late.Load() > 0 {
				served()
			}
		})
		select {
		case <-ended:
		case <-time.After(time.Second):
		}
	}
	tries.Wait()
	switch {
	case ctx.Err() == nil:
		o.refused.Add(1)
	case time.Since(began) > usefulWait:
		o.late.Add(1)
	default:
		o.useful.Add(1)
	}
}
