package rules

import (
	"iter"
	"slices"
	"time"
)

const (
	// TrashLifetime is how long a version stays in the trash, by the ledger's time, if nothing needs
	// its room.
	TrashLifetime = 30 * 24 * time.Hour
	// ShortageGrace is how long the trash goes by room that has since shrunk. It is time to empty a
	// file system, or to correct a mistyped limit.
	ShortageGrace = time.Hour
)

// Space is an amount of a file system, which runs out of either.
type Space struct{ Bytes, Inodes int64 }

// Plus adds two amounts.
func (s Space) Plus(other Space) Space {
	return Space{Bytes: s.Bytes + other.Bytes, Inodes: s.Inodes + other.Inodes}
}

// Less undoes Plus.
func (s Space) Less(other Space) Space {
	return Space{Bytes: s.Bytes - other.Bytes, Inodes: s.Inodes - other.Inodes}
}

// Covers reports whether there is at least as much of both.
func (s Space) Covers(other Space) bool { return s.Bytes >= other.Bytes && s.Inodes >= other.Inodes }

// AtLeast has the greater amount of each.
func (s Space) AtLeast(other Space) Space {
	return Space{Bytes: max(s.Bytes, other.Bytes), Inodes: max(s.Inodes, other.Inodes)}
}

// AtMost has the lesser amount of each.
func (s Space) AtMost(other Space) Space {
	return Space{Bytes: min(s.Bytes, other.Bytes), Inodes: min(s.Inodes, other.Inodes)}
}

// A TrashRoom is a trusted box's disk at one moment.
type TrashRoom struct {
	// Limit is what the box may use, less the room that is set aside for demand copies.
	Limit Space
	// Readable is what the copies of versions that can be read take. So no upload that may yet fail
	// costs the trash a file.
	Readable Space
	Trash    Space
	// FolderInodes is the most files that its one folder can take.
	FolderInodes int64
	// RecentBytes is the most that the trash has had within its share, in the last ShortageGrace.
	RecentBytes int64
}

func (r TrashRoom) spare() Space { return r.Limit.Less(r.Readable).AtLeast(Space{}) }

// Share is the trash's half of the spare room. With more, a live stream would take it all.
func (r TrashRoom) Share() Space {
	return Space{Bytes: r.spare().Bytes / 2, Inodes: min(r.spare().Inodes/2, r.FolderInodes)}
}

// allowed is the share, or what the trash has lately had if that is spare. So a large version that
// is soon erased again costs it nothing.
func (r TrashRoom) allowed() Space {
	return r.Share().AtLeast(Space{Bytes: min(r.RecentBytes, r.spare().Bytes)})
}

// A TrashVersion is all the files that a box's trash has of one version.
type TrashVersion struct {
	Space
	// Age is by the ledger's time.
	Age time.Duration
	// IsOutOfTurn says that there are older ones, which have not been listed.
	IsOutOfTurn bool
}

// TrashVerdict lists, in order, the places of the versions that must go, for age or for room.
// versions yields the oldest first. wantedBytes are to be freed in any case.
//
// It takes the oldest until there is room, and then spares each that the others make unnecessary.
// So one that is larger than the share goes alone.
func TrashVerdict(room TrashRoom, wantedBytes int64, versions iter.Seq[TrashVersion]) (places []int) {
	allowed := room.allowed()
	need := room.Trash.Less(allowed).AtLeast(Space{Bytes: wantedBytes})
	var taken []TrashVersion
	var freed Space
	for v := range versions {
		if freed.Covers(need) && v.Age < TrashLifetime {
			break
		}
		if v.IsOutOfTurn && allowed.Covers(v.Space) {
			v = TrashVersion{IsOutOfTurn: true} // it stays, and frees nothing
		}
		taken = append(taken, v)
		freed = freed.Plus(v.Space)
	}
	for place, v := range slices.Backward(taken) {
		switch {
		case v.IsOutOfTurn && v.Space == Space{}:
		case v.Age < TrashLifetime && freed.Less(v.Space).Covers(need):
			freed = freed.Less(v.Space)
		default:
			places = append(places, place)
		}
	}
	slices.Reverse(places)
	return places
}

// A Highest gives the highest amount of the last ShortageGrace. It has one for each minute.
type Highest [ShortageGrace/time.Minute + 1]struct {
	minute time.Duration
	amount Space
}

// Note takes the amount at some time since the box's start, and gives the highest.
func (h *Highest) Note(uptime time.Duration, amount Space) (highest Space) {
	minute := uptime.Truncate(time.Minute)
	slot := &h[int(minute/time.Minute)%len(h)]
	if slot.minute != minute {
		slot.minute = minute
		slot.amount = Space{}
	}
	slot.amount = slot.amount.AtLeast(amount)
	for _, past := range h {
		if minute-past.minute <= ShortageGrace {
			highest = highest.AtLeast(past.amount)
		}
	}
	return highest
}
