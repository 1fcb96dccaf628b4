package repair

import (
	"context"
	"math"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// announceTick is how often the announcement is brought up to date, while any copy here is unnamed.
	announceTick = time.Second
	// recordingTime is how long a new copy has to be named in the usual way, before readers are told of it in another.
	recordingTime = 2 * time.Second
	// regroupingTime is how long after a leader's return a box takes to hear again from all the co-holders that a cut had hidden.
	regroupingTime = 2 * compareInterval
)

// announceUnnamed tells readers of the copies here that the ledger doesn't name. While there are none it sleeps.
func (rp *Repairer) announceUnnamed(ctx context.Context) {
	position := rp.cfg.Ledger.Position()
	leaderless := time.Now()
	for ctx.Err() == nil {
		// A box that is catching up after a cut has a leader in reach, though its lease doesn't show that yet.
		before := position
		position = rp.cfg.Ledger.Position()
		hasLeader := rp.cfg.Ledger.HasLeader() || position != before
		if !hasLeader {
			leaderless = time.Now()
		}
		versions, anyUnnamed := rp.toAnnounce(enoughNames(hasLeader, time.Since(leaderless)))
		rp.cfg.Ledger.AnnounceCopies(versions)
		if anyUnnamed {
			sleep.For(ctx, announceTick)
		} else {
			sleep.OrWake(ctx, idleWait, rp.announceWake)
		}
	}
}

// enoughNames is how many named holders a box must hear from, to keep quiet about its own unnamed copy.
//
// With no leader none are enough. With one, an announcement would reach the whole network, and the copy will soon be named or gone.
// Two are then enough, since one may be lying. Just after a heal, one must do, or all that the cut had made would be announced.
func enoughNames(hasLeader bool, ledFor time.Duration) int {
	switch {
	case !hasLeader:
		return math.MaxInt
	case ledFor < regroupingTime:
		return 1
	}
	return 2
}

// toAnnounce lists the unnamed copies that have too few named holders to stand for them.
func (rp *Repairer) toAnnounce(enough int) (versions []object.Version, anyUnnamed bool) {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	for v, since := range rp.unnamed {
		h := rp.copies[v]
		heard := 0
		for _, box := range h.others {
			if h.standing(box) == custody.Named && !rp.coHolders[box].silent() {
				heard++
			}
		}
		if heard < enough && time.Since(since) >= recordingTime && rp.copyStateLocked(h).Has() {
			versions = append(versions, v)
		}
	}
	return versions, len(rp.unnamed) > 0
}
