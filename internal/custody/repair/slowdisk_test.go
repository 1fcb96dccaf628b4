package repair_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/roster"
)

func TestASlowDiskStopsDeletingItsCopiesSoonAfterAWitnessDies(t *testing.T) {
	scenario(t, 4, 1, func(t *testing.T, n *custodytest.Network) {
		publishOn(t, n, 40, 2000, "s0-0", "s1-0", "s2-0")
		var removed atomic.Int64
		n.BeforeStep(func(box roster.Box, op, path string) {
			if box != "s1-0" || op != "remove" || !strings.HasPrefix(path, "floor/") {
				return
			}
			if removed.Add(1) == 1 {
				n.Crash("s2-0")
			}
			time.Sleep(400 * time.Millisecond)
		})
		go n.Drain(t.Context(), "s1-0")
		time.Sleep(deadline)
		if removed.Load() == 0 || removed.Load() > 4 {
			t.Errorf("it deleted %d copies", removed.Load())
		}
	})
}
