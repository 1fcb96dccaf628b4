package ledger_test

import (
	"context"
	"testing"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
)

func TestAStarvedBoxWhoseAnswersAllLieUnreadForSecondsStillFollows(t *testing.T) {
	simulate(t, shape{sites: 4, boxes: 1, trusted: func(site, _ int) bool { return site < 3 }}, func(n *network) {
		starved := n.all[3]
		n.lagging.Store(starved, true)
		starving, feed := context.WithCancel(n.Context())
		defer feed()
		n.SetFilter(func(from, to roster.Box, m peer.Message) bool {
			if from == starved && m.Kind == peer.KindLedgerPoll {
				sleep.For(starving, 8*time.Second)
			}
			return to != starved || m.Kind != peer.KindLedgerPush
		})
		defer n.keepBusy()()
		time.Sleep(10 * time.Second)
		position := n.at(n.all[0]).Position()
		n.within(30*time.Second, "it gets as far", func() bool { return n.at(starved).Position() >= position })
	})
}
