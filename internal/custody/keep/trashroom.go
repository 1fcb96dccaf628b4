package keep

import (
	"context"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/custody/trash"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// longestTrimRest bounds the rest after a trimming, whose time may have gone on a pause.
	longestTrimRest = 30 * time.Second
	// The trash's folder is counted again after recountInterval, and restPerTrashName for each name
	// in it, which is about fifty times what that takes.
	recountInterval  = 2 * time.Second
	restPerTrashName = 50 * time.Microsecond
	// savedLimitError is the part by which the saved limit may differ, so that it is seldom written.
	savedLimitError = 64
)

// A trashGrace has the last hour's room, which the trash goes by. TrustedHolder.trimming guards it.
type trashGrace struct {
	began time.Time
	// limits follows the box's limit, and sizes the bytes that the trash has within its share.
	limits, sizes custody.Highest
	savedLimit    custody.Space
	// latest is the last limit to be measured, and lowest the least since the folder was last counted.
	// Files that an operator has deleted count twice until then, so only lowest is remembered.
	latest, lowest custody.Space
}

// trashRoom measures the disk as if all that is on it were readable, and so gives the least share
// that the trash may have. It needs k.trimming.
func (k *TrustedHolder) trashRoom() custody.TrashRoom {
	k.membership() // which sets the room for demand copies
	shares := k.shelf.budget.Shares()
	files := store.FileRoomOf(k.shelf.disk)
	room := custody.TrashRoom{Trash: k.shelf.trash.Size(), FolderInodes: files.PerFolder}
	room.Readable = custody.Space{Bytes: shares.Floor + shares.Kept - shares.Trash, Inodes: int64(k.cfg.Floor.Count() + k.shelf.Count())}
	present := custody.Space{Bytes: shares.Limit - shares.DemandRoom, Inodes: files.FreeInodes + room.Readable.Inodes + room.Trash.Inodes}
	g := &k.trashGrace
	if g.began.IsZero() {
		g.began = time.Now()
		g.savedLimit = k.shelf.trash.SavedLimit()
		g.lowest = present
		g.limits.Note(0, present.AtLeast(k.limitBeforeStart(room)))
	}
	g.latest = present
	g.lowest = g.lowest.AtMost(present)
	room.Limit = g.limits.Note(time.Since(g.began), custody.Space{}).AtLeast(present)
	room.RecentBytes = g.sizes.Note(time.Since(g.began), custody.Space{}).Bytes
	return room
}

// rememberLimit comes just before each count of the trash's folder.
func (k *TrustedHolder) rememberLimit() {
	defer k.trimming.Take()()
	g := &k.trashGrace
	if g.began.IsZero() {
		return
	}
	room := k.trashRoom()
	room.Limit = g.limits.Note(time.Since(g.began), g.lowest)
	g.lowest = g.latest
	k.saveTrashLimit(room)
}

// limitBeforeStart is the saved limit. If there is none, as after an upgrade, it is the least that has
// room for the trash beside what is readable.
func (k *TrustedHolder) limitBeforeStart(room custody.TrashRoom) custody.Space {
	if k.trashGrace.savedLimit != (custody.Space{}) || room.Trash.Bytes == 0 {
		return k.trashGrace.savedLimit
	}
	return custody.Space{Bytes: k.addUpReadable().Bytes + room.Trash.Bytes}
}

func (k *TrustedHolder) saveTrashLimit(room custody.TrashRoom) {
	saved := k.trashGrace.savedLimit
	margin := custody.Space{Bytes: saved.Bytes / savedLimitError, Inodes: saved.Inodes / savedLimitError}
	isClose := saved.Plus(margin).Covers(room.Limit) && room.Limit.Covers(saved.Less(margin))
	isNeeded := room.Trash.Inodes > 0 || saved != custody.Space{}
	if isNeeded && !isClose && k.shelf.trash.SaveLimit(room.Limit) == nil {
		k.trashGrace.savedLimit = room.Limit
	}
}

// addUpReadable gives what this box's copies of readable versions take. It needs k.trimming, so
// that none is counted as trash too.
func (k *TrustedHolder) addUpReadable() (sum custody.Space) {
	for f := range k.cfg.Ledger.ReadableFiles() {
		bytes := k.shelf.budget.Footprint(f.Size)
		_, isKeptHere := k.shelf.look(f.Upload)
		if isKeptHere || k.cfg.Floor.Charge(f.Upload) >= max(1, bytes) {
			sum = sum.Plus(custody.Space{Bytes: bytes, Inodes: 1})
		}
	}
	return sum
}

// trimTrash keeps the trash to its share and its lifetime.
func (k *TrustedHolder) trimTrash(ctx context.Context) {
	for {
		select {
		case <-k.trimWake:
			sleep.For(ctx, min(restFactor*k.trimOnce(), longestTrimRest))
		case <-ctx.Done():
			return
		}
	}
}

func (k *TrustedHolder) wakeTrimming() {
	select {
	case k.trimWake <- struct{}{}:
	default:
	}
}

// trimSoon follows a new copy or record. It spares publishes a tick's wait for the trash's room.
func (k *TrustedHolder) trimSoon() {
	if k.shelf.trash.Count() > 0 && k.shelf.budget.KeptRoom() < 0 {
		k.wakeTrimming()
	}
}

// trimOnce gives the time that it took to add up what is readable.
func (k *TrustedHolder) trimOnce() (took time.Duration) {
	defer k.trimming.Take()()
	k.collectLocked() // so that no version is judged by some of its parts
	// The room goes by the roster. A network that is still forming erases nothing, and a lost ledger has none.
	boxes := len(k.membership().Members())
	if k.shelf.trash.Refresh() != nil || boxes == 0 || boxes < custody.FloorBoxes && k.shelf.trash.Count() == 0 {
		return 0
	}
	room := k.trashRoom()
	if !room.Share().Covers(room.Trash) {
		began := time.Now()
		room.Readable = k.addUpReadable()
		took = time.Since(began)
	}
	k.applyTrashRule(room, 0)
	withinShare := custody.Space{Bytes: min(k.shelf.trash.Size().Bytes, room.Share().Bytes)}
	k.trashGrace.sizes.Note(time.Since(k.trashGrace.began), withinShare)
	return took
}

// applyTrashRule deletes what the rule gives up, and reports whether there was any. It needs k.trimming.
func (k *TrustedHolder) applyTrashRule(room custody.TrashRoom, wantedBytes int64) bool {
	nowMs := k.ledgerMs()
	var listed []trash.Version
	versions := func(yield func(custody.TrashVersion) bool) {
		for v := range k.shelf.trash.Versions {
			listed = append(listed, v)
			age := time.Duration(nowMs-v.Files[0].SinceMs) * time.Millisecond
			if !yield(custody.TrashVersion{Space: k.shelf.trash.SpaceWithNotes(v.Files...), Age: age, IsOutOfTurn: v.IsOutOfTurn}) {
				return
			}
		}
	}
	var doomed []trash.File
	for _, place := range custody.TrashVerdict(room, wantedBytes, versions) {
		doomed = append(doomed, listed[place].Files...)
	}
	return len(doomed) > 0 && k.shelf.trash.Drop(doomed...) == nil
}

// tendTrash follows what an operator or a failing disk does to the trash's folder.
func (k *TrustedHolder) tendTrash(ctx context.Context) {
	bin := k.shelf.trash
	for more := true; more; more = sleep.Tick(ctx, recountInterval) {
		_ = bin.MendIndex(ctx) // the next turn tries again
		k.rememberLimit()
		if bin.Count() != 0 && bin.Recount() == nil {
			sleep.For(ctx, time.Duration(bin.Size().Inodes)*restPerTrashName)
		}
	}
}
