package follow

import (
	"maps"
	"sync"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

const (
	// advertLife is as long as a pull may take. A box that is still in reach says it again sooner.
	advertLife = bulkTime
	// untrustedAdvertLife is how long an ordinary box's advert stands with no entry to show for it. It may be a thief that never answers a pull.
	untrustedAdvertLife = 30 * time.Second
	// advertMemory is how long it is remembered whether a box's advert proved true.
	advertMemory = 2 * time.Minute
)

// An advert is a box's unverified claim that it is ahead of this one.
type advert struct {
	position object.Version
	heard    time.Time
	trusted  bool
	// This box was at stuckAt when the other first said so, at began.
	stuckAt object.Version
	began   time.Time
	// fruitless is set once the box has answered a pull with nothing that could be used.
	fruitless bool
}

// adverts has one for each box that has been polled within advertMemory, and is still ahead. The zero value is empty.
type adverts struct {
	mu sync.Mutex
	of map[roster.Box]advert
	// own is where this box was when it last heard from another.
	own object.Version
	// unsealed is set when only a snapshot could take this box on from there, and there was no trusted box to seal one.
	unsealed bool
	// arriving is the position of a snapshot, and arrived when its last page came.
	arriving object.Version
	arrived  time.Time
}

// note records where a box says that it is, when this one is at own.
func (rs *adverts) note(from roster.Member, position, own object.Version) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if rs.of == nil {
		rs.of = map[roster.Box]advert{}
	}
	if own != rs.own {
		rs.own = own
		rs.unsealed = false
	}
	r := rs.of[from.Box]
	now := time.Now()
	if r.began.IsZero() || r.stuckAt != own {
		r = advert{stuckAt: own, began: now}
	}
	r.position = position
	r.heard = now
	r.trusted = from.Trusted
	rs.of[from.Box] = r
	maps.DeleteFunc(rs.of, func(_ roster.Box, r advert) bool { return r.position <= own || now.Sub(r.heard) > advertMemory })
}

// discount stops believing a box, until this one has moved on by other means.
func (rs *adverts) discount(box roster.Box) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if r, ok := rs.of[box]; ok {
		r.fruitless = true
		rs.of[box] = r
	}
}

// noteUnsealed stops believing ordinary boxes, after a search for a snapshot has failed. They all lack the same seal.
func (rs *adverts) noteUnsealed() {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.unsealed = true
}

// noteSnapshot records that a page has come of the snapshot at a position.
func (rs *adverts) noteSnapshot(position object.Version) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.unsealed = false
	rs.arriving = position
	rs.arrived = time.Now()
}

func (rs *adverts) furthest() (position object.Version) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if time.Since(rs.arrived) < advertLife {
		position = rs.arriving
	}
	for _, r := range rs.of {
		credible := r.trusted || time.Since(r.began) < untrustedAdvertLife && !rs.unsealed
		if credible && !r.fruitless && time.Since(r.heard) < advertLife {
			position = max(position, r.position)
		}
	}
	return position
}

// Advertised is the furthest position that this box has lately heard of, and may hope to fetch. It is zero if there is none.
func (f *Follower) Advertised() object.Version { return f.adverts.furthest() }
