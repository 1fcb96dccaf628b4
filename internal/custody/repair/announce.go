package repair

import (
	"context"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// announceTick is how often the announcement is brought up to date, while any copy here is unnamed.
	announceTick = time.Second
	// recordingTime is how long a new copy has to be named in the usual way, before readers are told of it in another.
	recordingTime = 2 * time.Second
)

// announceUnnamed tells readers of the copies here that the ledger doesn't name. While there are none it sleeps.
//
// It does so however well the named holders seem, since they can all be lost in a moment, and a copy in reach must then be found at once.
func (rp *Repairer) announceUnnamed(ctx context.Context) {
	for ctx.Err() == nil {
		versions, anyUnnamed := rp.toAnnounce()
		rp.cfg.Ledger.AnnounceCopies(versions)
		if anyUnnamed {
			sleep.For(ctx, announceTick)
		} else {
			sleep.OrWake(ctx, idleWait, rp.announceWake)
		}
	}
}

// toAnnounce lists the unnamed copies that have had their time to be named. With no leader there is nothing to wait for.
func (rp *Repairer) toAnnounce() (versions []object.Version, anyUnnamed bool) {
	hasLeader := rp.cfg.Ledger.HasLeader()
	rp.mu.Lock()
	defer rp.mu.Unlock()
	for v, since := range rp.unnamed {
		mayYetBeNamed := hasLeader && time.Since(since) < recordingTime
		if !mayYetBeNamed && rp.copyStateLocked(rp.copies[v]).Has() {
			versions = append(versions, v)
		}
	}
	return versions, len(rp.unnamed) > 0
}
