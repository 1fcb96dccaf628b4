package ledger_test

import (
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

func TestATicksExpiriesAreSpreadOverSecondsAndAreStillAtMostThirtySecondsLate(t *testing.T) {
	const (
		names = 5000
		// With this expiry, a tick finds a name as late as it can.
		expiry = 5100 * time.Millisecond
	)
	simulate(t, shape{sites: 3, boxes: 1}, func(n *network) {
		leader := n.status().Leader
		n.require(n.at(leader).Configure(n.Context(), "fill", object.BucketChange{ExpireAfterMs: new(expiry.Milliseconds())}))
		var mu sync.Mutex
		published := map[object.Version]time.Time{}
		var erased []time.Time
		var latest time.Duration
		n.at(leader).Watch(func(c ledger.Change) {
			mu.Lock()
			defer mu.Unlock()
			if !c.Erased {
				published[c.Record.Version] = time.Now()
				return
			}
			erased = append(erased, time.Now())
			latest = max(latest, time.Since(published[c.Record.Version])-expiry)
		})
		n.fill([]roster.Box{leader}, 500, names, 0)
		time.Sleep(time.Minute)

		mu.Lock()
		defer mu.Unlock()
		if len(erased) != names || latest > 30*time.Second {
			n.Fatalf("%d names have expired, the last %v late", len(erased), latest)
		}
		for i := range names / 2 {
			if took := erased[i+names/2].Sub(erased[i]); took < 500*time.Millisecond {
				n.Fatalf("half of the names expired within %v", took)
			}
		}
	})
}
