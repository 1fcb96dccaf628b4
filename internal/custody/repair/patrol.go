package repair

import (
	"cmp"
	"context"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
)

// Holders repair a floor while one of them is left. When none is, only a box with a demand copy can,
// and nothing would tell it: its reads are hits. So it patrols, asking one holder at a time about many versions.

const (
	patrolTick = time.Second
	// patrolRest is the time between laps.
	patrolRest = 10 * time.Second
	// maxWards bounds a lap's memory, at about a megabyte. A box with more demand copies takes them in turn.
	maxWards = 2048
)

// Spares are a box's demand copies.
type Spares interface {
	// Begun lists the versions that the box may have whole, in no order.
	Begun() []object.Version
	// Whole reports whether it has all of one, and no floor copy.
	Whole(object.Record) bool
}

// A ward is a version of which this box has a whole demand copy. Only the patrol's goroutine uses it.
type ward struct {
	rec object.Record
	// voucher is the box that last had a floor copy, and untried are those still to be asked in this lap.
	voucher roster.Box
	untried []roster.Box
	// unseen is since when no floor copy has been found, and next is when to seek one again. Both are zero if one has.
	unseen, next time.Time
}

func (k *Keeper) patrol(ctx context.Context) {
	var wards map[object.Version]*ward
	var last object.Version // that was mustered
	var lap time.Time       // when the next may begin
	for k.cfg.Spares != nil && sleep.For(ctx, patrolTick) {
		if k.callRoll(ctx, wards) {
			lap = time.Now().Add(patrolRest)
		} else if time.Now().After(lap) {
			wards, last = k.muster(wards, last)
			lap = time.Now().Add(patrolRest)
		}
		k.seekAll(ctx, wards)
	}
}

// muster begins a lap, with the versions that come next after the last lap's. Those whose
// floors are still being sought stay, but take at most half the room, or they could hold up all the rest.
func (k *Keeper) muster(old map[object.Version]*ward, last object.Version) (map[object.Version]*ward, object.Version) {
	wards := map[object.Version]*ward{}
	for v, w := range old {
		if !w.unseen.IsZero() && len(wards) < maxWards/2 && k.cfg.Spares.Whole(w.rec) {
			wards[v] = w
		}
	}
	versions := k.cfg.Spares.Begun()
	slices.Sort(versions)
	from, _ := slices.BinarySearch(versions, last+1)
	for i := range min(len(versions), maxWards-len(wards)) {
		last = versions[(from+i)%len(versions)]
		if rec, found, _ := k.lookup(last); found && wards[last] == nil && k.cfg.Spares.Whole(rec) {
			w := cmp.Or(old[last], &ward{rec: rec})
			if wards[last] = w; w.unseen.IsZero() {
				w.untried = k.whomToCall(w)
			}
		}
	}
	return wards, last
}

// whomToCall puts the last voucher first, and then site-mates. The rest have one order for all versions, so that few boxes answer for many.
func (k *Keeper) whomToCall(w *ward) []roster.Box {
	members := k.cfg.Ledger.Roster()
	rank := func(box roster.Box) uint64 {
		if m, _ := members.Lookup(box); m.Site == k.self.Site {
			return 0
		}
		return roster.Score(box, roster.Score(k.self.Box, 0))
	}
	boxes := slices.SortedFunc(slices.Values(w.rec.Holders), func(a, b roster.Box) int { return cmp.Compare(rank(a), rank(b)) })
	if w.voucher == "" {
		return boxes
	}
	return slices.Insert(slices.DeleteFunc(boxes, func(box roster.Box) bool { return box == w.voucher }), 0, w.voucher)
}

// callRoll asks the box that is next for the most wards. It reports false if the lap is over.
func (k *Keeper) callRoll(ctx context.Context, wards map[object.Version]*ward) bool {
	var to roster.Box
	lists := map[roster.Box][]object.Version{}
	for v, w := range wards {
		if len(w.untried) > 0 && len(lists[w.untried[0]]) < maxListed {
			box := w.untried[0]
			if lists[box] = append(lists[box], v); cmp.Or(len(lists[box])-len(lists[to]), cmp.Compare(box, to)) > 0 {
				to = box
			}
		}
	}
	if to == "" {
		return false
	}
	lacking := lists[to]
	if !k.cfg.Net.Link(to).Suspect {
		if reply, err := call[recital](ctx, k, to, peer.KindRollCall, lists[to], askTimeout); err == nil {
			lacking = reply.Lacks
		}
	}
	slices.Sort(lacking)
	for _, v := range lists[to] {
		w := wards[v]
		if _, lacks := slices.BinarySearch(lacking, v); !lacks {
			w.voucher, w.untried = to, nil
		} else if w.untried = w.untried[1:]; len(w.untried) == 0 {
			w.unseen, w.next = time.Now(), time.Now()
		}
	}
	return true
}

// answerRollCall names those of the versions of which this box has no good floor copy. Unlike a recital, it says nothing of the sender.
func (k *Keeper) answerRollCall(_ context.Context, _ roster.Box, versions []object.Version) (reply recital, _ error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, v := range versions[:min(len(versions), maxListed)] {
		if !k.stanceLocked(k.copies[v]).Has() {
			reply.Lacks = append(reply.Lacks, v)
		}
	}
	return reply, nil
}
