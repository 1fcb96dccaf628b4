//go:build faults

package upgrade

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

const trafficBucket = "boards/"

// Traffic is a load that is told of no fault. It allows any request to fail, and none to be answered wrongly.
type traffic struct {
	*load
	begun atomic.Int64
}

func startTraffic(t *testing.T, boxes []*harness.Box) *traffic {
	tr := &traffic{load: &load{t: t, boxes: boxes}}
	t.Cleanup(tr.clients.Wait)
	tr.resumeFrom([]harness.Object{trustedAmong(boxes)[0].Publish(trafficBucket+"first", []byte("the first version"))})
	return tr
}

// resumeFrom starts the clients, which expect only these versions of those so far.
func (tr *traffic) resumeFrom(acknowledged []harness.Object) {
	const clients = 4
	tr.acknowledged = acknowledged
	tr.ctx, tr.cancel = context.WithCancel(tr.t.Context())
	for i := range uint64(clients) {
		publisher := rand.New(rand.NewPCG(*seed, 1+i))
		reader := rand.New(rand.NewPCG(*seed, 1+clients+i))
		tr.every(300*time.Millisecond, func() error { return tr.publish(publisher) })
		tr.every(100*time.Millisecond, func() error { return tr.read(reader) })
	}
}

// publish gives each version a name and bytes of its own. Every other one compresses, and so has variants.
func (tr *traffic) publish(random *rand.Rand) error {
	n := tr.begun.Add(1)
	name := fmt.Sprint(trafficBucket, n, ".txt")
	body := harness.Noise(name, []int{100, 2_000, 2_000, 30_000, 300_000}[n%5])
	if n%2 == 1 {
		body = bytes.Repeat([]byte(name), len(body)/len(name))
	}
	trusted := trustedAmong(tr.boxes)
	a := trusted[random.IntN(len(trusted))].Put(name, body)
	if a.Err != nil || a.Status == http.StatusServiceUnavailable {
		tr.refusedPublishes.Add(1)
		return nil
	}
	if a.Status == http.StatusCreated {
		tr.acknowledge(a.Published(name, body))
	}
	return a.Has(http.StatusCreated)
}

func (tr *traffic) read(random *rand.Rand) error {
	all := tr.soFar()
	o := all[random.IntN(len(all))]
	a := tr.boxes[random.IntN(len(tr.boxes))].Get(exactly(o))
	isBrokenOff := a.Err != nil && (a.Status != http.StatusOK || bytes.HasPrefix(o.Bytes, a.Body))
	if isBrokenOff || a.Status == http.StatusServiceUnavailable {
		tr.turnedAway.Add(1)
		return nil
	}
	tr.reads.Add(1)
	return a.Is(o)
}

// awaitPublishes returns once some more have been acknowledged.
func (tr *traffic) awaitPublishes() {
	tr.t.Helper()
	wanted := len(tr.soFar()) + 5
	harness.Within(tr.t, harness.RepairedIn, "publishes are acknowledged", func() error {
		if count := len(tr.soFar()); count < wanted {
			return fmt.Errorf("%d have been, and not %d", count, wanted)
		}
		return nil
	})
}
