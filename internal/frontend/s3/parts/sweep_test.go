package parts

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnUploadFreesItsRoomOnceItsStagingOrItsTokenHasEnded(t *testing.T) {
	for _, byToken := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			staging := newFloor()
			r := newRig(t).restarted(staging)
			var hasTokenEnded atomic.Bool
			go r.Store.Run(t.Context(), func(string) bool { return hasTokenEnded.Load() })
			r.send(1, "a", 60)
			r.send(2, "b", 60) // for which the box has no room
			time.Sleep(time.Minute)
			r.holds(1, 60)

			hasTokenEnded.Store(byToken)
			staging.mu.Lock()
			staging.isClosed = !byToken
			staging.mu.Unlock()
			time.Sleep(2 * sweepEvery)
			synctest.Wait()
			r.holds(0, 0)
			if len(r.Plans()) > 0 || len(staging.saved) > 0 {
				t.Errorf("%d uploads and %d saved parts are left", len(r.Plans()), len(staging.saved))
			}
		})
	}
}
