package repair

import (
	"context"
	"slices"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	announceTick = time.Second
	// recordingTime is how long a new copy has to be named in the usual way, before readers are told of it in another.
	recordingTime = 2 * time.Second
)

// announceUnnamed tells readers of the copies here that the ledger doesn't name. While there are none it sleeps.
func (rp *Repairer) announceUnnamed(ctx context.Context) {
	position := rp.cfg.Ledger.Position()
	for ctx.Err() == nil {
		// A box that is catching up after a cut has a leader in reach, though its lease doesn't show that yet.
		before := position
		position = rp.cfg.Ledger.Position()
		versions, anyUnnamed := rp.toAnnounce(rp.cfg.Ledger.HasLeader() || position != before)
		rp.cfg.Ledger.AnnounceCopies(versions)
		if anyUnnamed {
			sleep.For(ctx, announceTick)
		} else {
			sleep.OrWake(ctx, time.Hour, rp.announceWake)
		}
	}
}

// toAnnounce lists all the unnamed copies if there is no leader. With one, an announcement would reach the whole network,
// and each copy will soon be named or gone. So it lists only those for which readers have no named holder to go to.
func (rp *Repairer) toAnnounce(hasLeader bool) (versions []object.Version, anyUnnamed bool) {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	for v, since := range rp.unnamed {
		h := rp.copies[v]
		namedAndHeard := func(box roster.Box) bool { return h.standing(box) == custody.Named && !rp.coHolders[box].silent() }
		needed := !hasLeader || !slices.ContainsFunc(h.others, namedAndHeard)
		if needed && time.Since(since) >= recordingTime && rp.copyStateLocked(h).Has() {
			versions = append(versions, v)
		}
	}
	return versions, len(rp.unnamed) > 0
}
