package box

import (
	"context"
	"time"

	"harborline.example/tidewater/internal/ledger"
)

const (
	// readyPoll is how often a starting box checks whether it has caught up.
	readyPoll = 20 * time.Millisecond
	// standAsideTime lets the farthest box hear that this one is going, and finish what it had begun here: four far round trips.
	standAsideTime = 320 * time.Millisecond
)

// takeRoles lets other boxes rely on this one from when it has caught up, and hands its roles over when ctx ends.
func (b *box) takeRoles(ctx context.Context) error {
	began := time.Now()
	if b.network.Settle(ctx, readyPoll) != nil {
		return nil
	}
	b.ready.Store(true)
	b.log.Info("ready", "after", time.Since(began).Round(time.Millisecond), "boxes", len(b.ledger.Roster().Members()), "position", b.ledger.Position())
	<-ctx.Done()
	b.ready.Store(false)
	b.mesh.StandAside(true)
	b.ledger.AwaitHandover(context.WithoutCancel(ctx))
	time.Sleep(standAsideTime)
	return nil
}

// isReady is /readyz. Whoever asks may be about to stop another voter, so it may listen a moment for a leader.
func (b *box) isReady() bool { return !b.ledger.Reseating() && b.readyAt(b.ledger.Status()) }

// readyAt is the same for metrics and health, which never wait. It turns false once the box has
// left, or has been sent away, so that a load balancer sends it no more riders.
func (b *box) readyAt(s ledger.Status) bool {
	// An operator takes a ready box that shows nothing short as leave to replace the next disk.
	if b.ledger.Unrecorded() != nil || !b.repairer.HasTakenStock() {
		return false
	}
	// A new network refuses reads until it has three voters, yet is ready, so that a script can go on to the next box.
	// A copy of its first box may be cut off from a network that has riders.
	if b.isCopiedFounder && b.ledger.MayBeSecondLedger() {
		return false
	}
	if s.Fresh {
		return b.ready.Load() && b.ledger.Ready() && s.WaitingFor == ""
	}
	// A revoked box is cut off before it can read of that in the ledger. All that it sees is that it is turned away.
	return b.ready.Load() && b.ledger.Ready() && !b.mesh.Rejected()
}
