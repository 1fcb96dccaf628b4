package ledger_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger/recovery"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

func TestARecoveryKnowsBeforeItHaltsAnyBoxWhichItCannotAndCanTakeAHaltBack(t *testing.T) {
	simulate(t, threeOfFiveTrusted, func(n *network) {
		leader := n.status().Leader
		box := without(n.status().Voters, leader)[0]
		n.kill(box)
		c := n.config(box)
		s, err := recovery.Open(recovery.Config{Dir: c.Dir, Progress: c.Progress, Signer: c.Signer})
		n.must(err)
		defer s.Close()
		net := n.Add(n.members[box])

		n.SetFilter(func(_, to roster.Box, m peer.Message) bool { return to != leader || m.Kind != peer.KindLedgerHalt })
		n.must(s.Ask(n.Context(), net, false))
		if unhalted := s.Report().Unhalted; !slices.Equal(unhalted, []roster.Box{leader}) {
			n.Errorf("it says that it can't halt %v", unhalted)
		}
		n.publish(leader, "maps/before")

		n.must(s.Halt(n.Context(), net, 1))
		n.within(time.Minute, "there is no leader", func() bool { return !n.at(leader).Status().Fresh })
		s.UndoHalt(n.Context(), net)
		n.must(s.Close())
		n.Kill(box)
		n.start(box)
		n.within(time.Minute, "there is one again", func() bool { return n.fresh(n.alive()) })
		n.publish(leader, "maps/after")
	})
}
