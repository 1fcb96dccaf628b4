package repair_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

func TestAFileThatIsAdoptedWhileItsBoxsLastCopiesAreCountedIsAmongThem(t *testing.T) {
	scenario(t, 6, 1, func(t *testing.T, n *custodytest.Network) {
		publishOn(t, n, 1, 2000, "s3-0", "s1-0", "s2-0")
		fork := n.Fork()
		fork.SetLeader(false)
		fork.ConfirmRecovery()
		publishOn(t, n, 1, 2000, "s3-0", "s4-0", "s5-0")
		for range 10 {
			fork.Edit(slices.Clone)
		}
		n.Crash("s4-0")
		n.Crash("s5-0")
		n.Follow(fork, n.Names("s4-0", "s5-0")...)
		time.Sleep(2 * deadline)
		// One holder is slow to say what it has, and no box can fetch anything.
		n.SetFilter(func(_, to roster.Box, m peer.Message) bool {
			return m.Kind != peer.KindBundle && m.Kind != peer.KindAskChunks && (m.Kind != peer.KindInventory || to != "s1-0")
		})
		time.AfterFunc(time.Second, func() { fork.SetLeader(true) })
		last, err := n.Box("s0-0").Repairer.LastCopies(t.Context(), "s3-0")
		if len(fork.Records()) != 2 {
			t.Fatalf("nothing was adopted meanwhile: %v", fork.Records())
		}
		if last == 0 && err == nil {
			t.Error("it would be revoked without --force")
		}
	})
}
