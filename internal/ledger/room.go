package ledger

import (
	"context"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
)

// Every voter stores every record, wherever its bytes lie and even if it has none. Once most voters can't write, nothing commits,
// not even the erasure that would free their disks. So a voter that is down to the ledger's headroom says so in a setting,
// and while most of them do, every box refuses to add a record. The headroom is then left for erasures and orders.
const (
	// crampedPrefix and a voter's name are the setting that is there while its file system is full.
	crampedPrefix = "cramped/"
	// reviewRoomEvery bounds what a disk that hovers at the mark costs the ledger, and what is written before the others hear.
	reviewRoomEvery = time.Second
)

// reportRoom keeps this box's setting true, and its spare room, until ctx ends.
func (l *Ledger) reportRoom(ctx context.Context) {
	if l.config.Cramped == nil || !l.config.Self.Trusted {
		return
	}
	self := l.config.Self.Box
	for sleep.Tick(ctx, reviewRoomEvery) {
		_, seated := l.catalog.Summary().VoterSet.SeatOf(self)
		l.keepSpare(seated)
		cramped := seated && l.config.Cramped()
		if cramped == l.saysCramped(self) {
			continue
		}
		var value []byte
		if cramped {
			value = []byte("full")
		}
		_ = l.Set(ctx, crampedPrefix+string(self), value) // the next review tries again
	}
}

func (view *View) saysCramped(box roster.Box) bool {
	_, said := view.Setting(crampedPrefix + string(box))
	return said
}

// checkRoom refuses, for a reason, unless a majority of the voters have room for more records.
func (view *View) checkRoom(reason object.Reason) error {
	voters := view.catalog.Summary().VoterSet.Voters()
	cramped := slices.DeleteFunc(slices.Clone(voters), func(box roster.Box) bool { return !view.saysCramped(box) })
	if len(cramped) == 0 || 2*len(cramped) < len(voters) {
		return nil
	}
	return object.Refuse(reason, "the file systems of the voters %v are full, so the ledger takes no more records; "+
		"erase versions by their numbers, or make room on those boxes", cramped)
}
