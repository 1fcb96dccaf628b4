package rules

import (
	"iter"
	"slices"
	"time"
)

const (
	// TrashLifetime is how long a file stays in the trash, by the ledger's time, if nothing needs
	// its room.
	TrashLifetime = 30 * 24 * time.Hour
	// ShortageGrace is how long the trash may have more than its share. It is time to empty a file
	// system, or to correct a mistyped limit.
	ShortageGrace = time.Hour
)

// A TrashRoom is a trusted box's disk at one moment, in bytes.
type TrashRoom struct {
	// Limit is what the box may use, and DemandRoom the part that is set aside for demand copies.
	Limit, DemandRoom int64
	// Live is what the floor and kept copies of recorded versions take.
	Live int64
	// Unsettled is what may yet be given back: uploads, sealed or not, and unfinished copies.
	Unsettled int64
	Trash     int64
	// IsUnsure is set while Live may be too high, as when a file's size is only presumed.
	IsUnsure bool
}

// spare is the room that neither live copies nor demand copies have a right to.
func (r TrashRoom) spare() int64 { return max(0, r.Limit-r.DemandRoom-r.Live) }

// share is what the trash may have. With more, a live stream would take all the spare room.
func (r TrashRoom) share() int64 { return r.spare() / 2 }

// MayTake reports whether another box's trash file fits, so that nothing is deleted on its account.
func (r TrashRoom) MayTake(bytes int64) bool { return r.Trash+bytes <= r.share() }

// Shortfall is what the trash must give up for a copy that doesn't fit even in the room of demand
// copies. It is zero if that would not make it fit, or if the box is over its limit without it.
func (r TrashRoom) Shortfall(wanted int64) int64 {
	lacking := r.Live + r.Trash + wanted - r.Limit
	if r.Unsettled > 0 || lacking > min(wanted, r.Trash) {
		return 0
	}
	return max(0, lacking)
}

// A TrashFile is what the TrashRule needs of a file.
type TrashFile struct {
	Bytes int64
	// Age is by the ledger's time.
	Age time.Duration
}

// TrashDemands are the claims that live copies have on the trash's room.
type TrashDemands struct {
	// Arrived is the bytes of the recorded versions' copies that have come since the last verdict.
	Arrived int64
	// Wanted is the size of a copy that doesn't fit, and whose source has just sent all of it.
	Wanted int64
}

// A TrashRule decides which trash files are deleted for age or for room. Nothing else does.
// It goes by recorded versions alone, so no upload that may yet fail costs a file.
type TrashRule struct {
	// withinShareAt is when the trash last had no more than its share.
	withinShareAt time.Time
	// hasFitted is false for as long as the trash has been over its share since the box's start.
	// The limit may then be mistyped, and the true one is not known.
	hasFitted bool
	// vested is what the trash may keep until a shortage has outlasted ShortageGrace.
	vested int64
	// owed is what has arrived in the room of demand copies, and has not been made up for.
	// It is negative after the deletion of a file that was larger than that.
	owed int64
	// limits has the highest Limit of the ShortageGrace that began at limitsAt, and of the last.
	limits   [2]int64
	limitsAt time.Time
}

// NewTrashRule gives a whole grace to the trash that a box finds at its start.
func NewTrashRule(now time.Time) TrashRule {
	return TrashRule{withinShareAt: now, limitsAt: now}
}

// Verdict lists the places of the files that must go, in order. files yields the oldest first.
func (t *TrashRule) Verdict(now time.Time, room TrashRoom, demands TrashDemands, files iter.Seq[TrashFile]) []int {
	atBest := room
	atBest.Limit = t.bestLimit(now, room.Limit)
	allowed := room.share()
	switch {
	case now.Sub(t.withinShareAt) >= ShortageGrace:
	case t.hasFitted:
		allowed = max(atBest.share(), t.vested)
	default:
		allowed = room.Trash
	}
	t.owed = min(t.owed+demands.Arrived, max(0, room.Trash-room.spare()))
	need := max(room.Trash-allowed, t.owed, room.Shortfall(demands.Wanted))
	if room.IsUnsure {
		need = 0
	}
	places, freed := oldestFor(need, files)
	if t.owed > 0 {
		t.owed -= freed
	}
	left := min(room.Trash-freed, allowed)
	if left <= atBest.share() {
		t.vested = left
	}
	if left <= room.share() {
		t.withinShareAt = now
		t.hasFitted = true
	}
	return places
}

// bestLimit is the highest limit of the last hour or two. What is erased while the file system is
// full for a moment is measured against that, since an erasure takes no more of the disk.
func (t *TrashRule) bestLimit(now time.Time, limit int64) int64 {
	if now.Sub(t.limitsAt) >= ShortageGrace {
		t.limits = [2]int64{0, t.limits[0]}
		t.limitsAt = now
	}
	t.limits[0] = max(t.limits[0], limit)
	return max(t.limits[0], t.limits[1])
}

// oldestFor picks the files that have had their time, and the oldest that free need bytes. It then
// spares each that the others make unnecessary, so a large file takes no small ones with it.
func oldestFor(need int64, files iter.Seq[TrashFile]) (places []int, freed int64) {
	var oldest []TrashFile
	for f := range files {
		if freed >= need && f.Age < TrashLifetime {
			break
		}
		oldest = append(oldest, f)
		freed += f.Bytes
	}
	for place, f := range slices.Backward(oldest) {
		if f.Age < TrashLifetime && freed-f.Bytes >= need {
			freed -= f.Bytes
		} else {
			places = append(places, place)
		}
	}
	slices.Reverse(places)
	return places, freed
}
