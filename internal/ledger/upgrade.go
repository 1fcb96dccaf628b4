package ledger

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// upgradePoll is how often the leader asks again. While one box holds the upgrade up, only that one is asked.
	upgradePoll = time.Second
	// upgradeAskers boxes are asked at once, and each has upgradeAskTime, which allows for a cold connection.
	upgradeAskers  = 32
	upgradeAskTime = 3 * time.Second
)

// ErrSkipped ends Run on a box whose catalogue an old build kept past the upgrade. Call Refetch, and start again.
var ErrSkipped = errors.New("an old build has skipped entries of the ledger that it did not know")

// UpgradedAt is the position since which no box has been of a build from before release 0.1.0, or catalog.NotUpgraded.
// It is cheap enough for every read.
func (l *Ledger) UpgradedAt() object.Version { return l.catalog.UpgradedAt() }

// Upgraded reports whether this box has got that far. From then on it must have nothing to do with an old build.
func (l *Ledger) Upgraded() bool { return l.UpgradedAt() != catalog.NotUpgraded }

// AwaitUpgrade returns once Upgraded.
func (l *Ledger) AwaitUpgrade(ctx context.Context) error {
	return l.replica.Moved.Until(ctx, l.Upgraded)
}

// refuseNew keeps from the log whatever an old build would get wrong. Whoever has seen the upgrade
// proposes only after it, so the leader has nothing to check.
func (l *Ledger) refuseNew(ctx context.Context, c catalog.Command) error {
	feature := c.NewFeature()
	if feature == "" || l.Upgraded() {
		return nil
	}
	if fresh := l.Fresh(ctx); l.Upgraded() {
		return nil
	} else if !fresh {
		return object.Refuse(object.NotNow, "this box can't reach a leader of the ledger; reads go on, and `tidewater status` shows the voters")
	}
	return object.Refuse(object.Forbidden, "%s can't be used until every box has been upgraded, since an old box would serve the bucket wrongly; "+
		"see `tidewater status`, and upgrade, start or revoke the boxes that are left", feature)
}

// completeUpgrade has the leader put OpUpgrade in the log, once every box has answered a question that no old build knows.
func (l *Ledger) completeUpgrade(ctx context.Context) {
	var awaited roster.Box
	for !l.Upgraded() && sleep.For(ctx, upgradePoll) {
		if _, leading := l.voter.Role(); !leading {
			continue
		}
		members := l.Roster()
		if last, listed := members.Lookup(awaited); listed && l.firstOld(ctx, []roster.Member{last}) != "" {
			continue
		}
		if awaited = l.firstOld(ctx, members.Members()); awaited != "" {
			l.config.Log.Info("the upgrade waits for a box that is old, or doesn't answer", "peer", awaited)
		} else if sameBoxes(members, l.Roster()) {
			c := catalog.Command{Op: catalog.OpUpgrade, Seat: catalog.Seat{ID: cmp.Or(l.replica.Origin(), rand.Uint64()|1)}}
			if _, err := l.voter.Propose(ctx, c); err == nil {
				l.config.Log.Info("every box has been upgraded")
			}
		}
	}
}

func sameBoxes(a, b *roster.Roster) bool {
	return slices.EqualFunc(a.Members(), b.Members(), func(a, b roster.Member) bool { return a.Box == b.Box })
}

// firstOld finds a box that doesn't say that it is new, if there is one.
func (l *Ledger) firstOld(ctx context.Context, members []roster.Member) roster.Box {
	for batch := range slices.Chunk(members, upgradeAskers) {
		asking, cancel := context.WithTimeout(ctx, upgradeAskTime)
		failures := make([]error, len(batch))
		var askers sync.WaitGroup
		for i, m := range batch {
			askers.Go(func() {
				_, failures[i] = wire.Ask[struct{}](asking, l.config.Net, m.Box, peer.KindLedgerUpgrade, peer.Urgent, struct{}{})
			})
		}
		askers.Wait()
		cancel()
		if i := slices.IndexFunc(failures, func(err error) bool { return err != nil }); i >= 0 {
			return batch[i].Box
		}
	}
	return ""
}

func answerUpgrade(context.Context, roster.Member, struct{}) (struct{}, error) {
	return struct{}{}, nil
}

// Refetch deletes a closed ledger that ended with ErrSkipped. The box is then like one that has lost its disk,
// and answers nothing until it is back where it was.
func Refetch(c Config) error {
	aside := c.Dir + ".discarded" // so that a crash leaves all of it or none
	return errors.Join(os.RemoveAll(aside), os.Rename(c.Dir, aside), os.RemoveAll(aside))
}
