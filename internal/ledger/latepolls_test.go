package ledger_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

func TestLinksThatAreAllLateAreGivenFewMorePolls(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		play(t, shape{sites: 12, boxes: 1, trusted: func(site, _ int) bool { return site < 3 }}, func(n *network) {
			var polls atomic.Int64
			n.SetFilter(func(_, _ roster.Box, m peer.Message) bool {
				if m.Kind == peer.KindLedgerPoll {
					polls.Add(1)
				}
				return true
			})
			time.Sleep(30 * time.Second)
			calm := polls.Swap(0)
			n.SetRTT(func(_, _ roster.Site) time.Duration { return 3 * time.Second })
			time.Sleep(30 * time.Second)
			if late := polls.Load(); late > calm*3/2 {
				t.Errorf("%d polls were sent, and %d when calm", late, calm)
			}
		})
	})
}
