package keep_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/roster"
)

func TestASlowDiskStopsDeletingKeptCopiesSoonAfterTheOtherKeepersDie(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		publishMany(t, n, 40, 2000)
		time.Sleep(later)
		var removed atomic.Int64
		n.BeforeStep(func(box roster.Box, op, path string) {
			if box != keepers[0] || op != "remove" || !strings.HasPrefix(path, "kept/") {
				return
			}
			time.Sleep(400 * time.Millisecond)
			if removed.Add(1) == 1 {
				n.Crash(keepers[1])
				n.Crash(keepers[2])
			}
		})
		n.Box(keepers[0]).Keeper.MakeWay(t.Context(), roomy)
		if removed.Load() == 0 || removed.Load() > 4 {
			t.Errorf("it deleted %d copies", removed.Load())
		}
	})
}
