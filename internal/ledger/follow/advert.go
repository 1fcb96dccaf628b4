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
	// untrustedAdvertLife is how long an ordinary box's advert stands with no entry to show for it. It may be a stolen box that never answers a pull.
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
	mu    sync.Mutex
	byBox map[roster.Box]advert
	// own is where this box was when it last heard from another.
	own object.Version
	// unsealed is set when only a snapshot could take this box on from there, and there was no trusted box to seal one.
	unsealed bool
	// arriving is the position of a snapshot, and arrived when its last page came.
	arriving object.Version
	arrived  time.Time
}

// note records where a box says that it is, when this one is at own.
func (ads *adverts) note(from roster.Member, position, own object.Version) {
	ads.mu.Lock()
	defer ads.mu.Unlock()
	if ads.byBox == nil {
		ads.byBox = map[roster.Box]advert{}
	}
	if own != ads.own {
		ads.own = own
		ads.unsealed = false
	}
	a := ads.byBox[from.Box]
	now := time.Now()
	if a.began.IsZero() || a.stuckAt != own {
		a = advert{stuckAt: own, began: now}
	}
	a.position = position
	a.heard = now
	a.trusted = from.Trusted
	ads.byBox[from.Box] = a
	maps.DeleteFunc(ads.byBox, func(_ roster.Box, a advert) bool { return a.position <= own || now.Sub(a.heard) > advertMemory })
}

// discount stops believing a box, until this one has moved on by other means.
func (ads *adverts) discount(box roster.Box) {
	ads.mu.Lock()
	defer ads.mu.Unlock()
	if a, ok := ads.byBox[box]; ok {
		a.fruitless = true
		ads.byBox[box] = a
	}
}

// noteUnsealed stops believing ordinary boxes, after a search for a snapshot has failed. They all lack the same seal.
func (ads *adverts) noteUnsealed() {
	ads.mu.Lock()
	defer ads.mu.Unlock()
	ads.unsealed = true
}

// noteSnapshot records that a page has come of the snapshot at a position.
func (ads *adverts) noteSnapshot(position object.Version) {
	ads.mu.Lock()
	defer ads.mu.Unlock()
	ads.unsealed = false
	ads.arriving = position
	ads.arrived = time.Now()
}

func (ads *adverts) furthest() (position object.Version) {
	ads.mu.Lock()
	defer ads.mu.Unlock()
	if time.Since(ads.arrived) < advertLife {
		position = ads.arriving
	}
	for _, a := range ads.byBox {
		mayYetProveTrue := time.Since(a.began) < untrustedAdvertLife && !ads.unsealed
		credible := a.trusted || mayYetProveTrue
		if credible && !a.fruitless && time.Since(a.heard) < advertLife {
			position = max(position, a.position)
		}
	}
	return position
}

// Advertised is the furthest position that this box has lately heard of, and may hope to fetch. It is zero if there is none.
func (f *Follower) Advertised() object.Version { return f.adverts.furthest() }
