package follow

import (
	"maps"
	"sync"
	"time"

	"harborline.example/tidewater/internal/ledger/chain"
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

// A signedHead shows that the ledger has got so far, whoever passes it on. The zero value is none.
type signedHead struct {
	Mark chain.Mark `cbor:"1,keyasint"`
	Seal chain.Seal `cbor:"2,keyasint"`
}

// An advert is a box's offer of entries that this one lacks. They exist, but it may never send them.
type advert struct {
	position object.Version
	head     signedHead
	heard    time.Time
	trusted  bool
	// This box was at stuckAt when the other first said so, at began.
	stuckAt object.Version
	began   time.Time
	// fruitless is set once the box has answered a pull with nothing that could be used.
	fruitless bool
	withdrawn bool
}

// adverts has one for each box that has been polled within advertMemory, and has been ahead of where this one is. The zero value is empty.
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
func (ads *adverts) note(from roster.Member, position object.Version, head signedHead, own object.Version) {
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
	if position > own {
		a.position = position
		a.head = head
		a.heard = now
	}
	// An offer that is withdrawn is remembered, or a thief could make it anew for ever.
	a.withdrawn = position <= own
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

// furthest gives the furthest position that is on offer, and the furthest signed head.
func (ads *adverts) furthest() (position object.Version, head signedHead) {
	ads.mu.Lock()
	defer ads.mu.Unlock()
	if time.Since(ads.arrived) < advertLife {
		position = ads.arriving
	}
	for _, a := range ads.byBox {
		if !ads.standsLocked(a) {
			continue
		}
		position = max(position, a.position)
		if a.head.Mark.Position > head.Mark.Position {
			head = a.head
		}
	}
	return position, head
}

func (ads *adverts) standsLocked(a advert) bool {
	mayYetProveTrue := time.Since(a.began) < untrustedAdvertLife && !ads.unsealed
	credible := a.trusted || mayYetProveTrue
	return credible && !a.fruitless && !a.withdrawn && time.Since(a.heard) < advertLife
}

// lapsing gives the box that has last offered entries, if that offer stands and is over an age old.
func (ads *adverts) lapsing(age time.Duration) (box roster.Box) {
	ads.mu.Lock()
	defer ads.mu.Unlock()
	var last time.Time
	for from, a := range ads.byBox {
		if ads.standsLocked(a) && (a.heard.After(last) || a.heard.Equal(last) && from < box) {
			last = a.heard
			box = from
		}
	}
	if time.Since(last) < age {
		return ""
	}
	return box
}

// noteAdvert believes a trusted box about where it is, and any other only as far as it shows a signed head.
func (f *Follower) noteAdvert(from roster.Member, a answer) {
	own := f.replica.Position()
	head := a.Furthest
	if head.Mark.Position <= own || !f.replica.Signer.Verify(chain.Committed(head.Mark), head.Seal) {
		head = signedHead{}
	}
	position := head.Mark.Position
	if from.Trusted {
		position = max(position, a.Position)
	}
	f.adverts.note(from, position, head, own)
}

// headBeyond is the furthest signed head that this box can show, if that is beyond a position.
func (f *Follower) headBeyond(position object.Version, hearsayToo bool) (head signedHead) {
	if hearsayToo {
		_, head = f.adverts.furthest()
	}
	if f.replica.Position() > max(position, head.Mark.Position) {
		own := f.replica.SealedHead()
		head = signedHead{Mark: own.Head, Seal: own.Seal}
	}
	if head.Mark.Position <= position {
		return signedHead{}
	}
	return head
}

// Advertised is the furthest position that this box has lately heard of, and may hope to fetch. It is zero if there is none.
func (f *Follower) Advertised() object.Version {
	position, _ := f.adverts.furthest()
	return position
}
