package keep

import (
	"context"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// scrubBytesPerS goes over 200 GB in about a day.
	scrubBytesPerS = 2_000_000
	// leastScrubBytes stands for the cost of opening a file, however small.
	leastScrubBytes = 32_000
	// scrubRest keeps a nearly empty keeper from hashing the same few files over and over.
	scrubRest = 30 * time.Second
	// recentReleases is some seconds of the fastest expiry.
	recentReleases = 4096
)

// releases are those that the ledger has told of, and whose files are still to be seen to.
type releases struct {
	mu   sync.Mutex
	kept []release
	// onFloor has the floor copies here that are to be held.
	onFloor map[object.UploadID]object.Record
	// recent has the latest, for a copy that was still on its way in or whose keeper missed the entry. Only those that are to be held have a note.
	recent *lru.Cache[object.UploadID, []byte]
}

type release struct {
	rec    object.Record
	isHeld bool
}

func (k *Keeper) noteRelease(c ledger.Change) {
	rec := c.Record
	if c.IsCauseUnknown {
		rec.PublishedUnixMs = 0 // see isByRule
	}
	isHeld := c.ByRule && k.isWorthHolding(rec)
	var note []byte
	if isHeld {
		note = noteOf(rec)
	}
	if !c.IsCauseUnknown {
		k.releases.recent.Add(rec.Upload, note) // before the shelf is looked at, so that a copy which that misses finds this
	}
	_, isKeptHere := k.shelf.look(rec.Upload)
	_, isOnFloor := k.cfg.Floor.Label(rec.Upload) // even if it can't be read just now
	k.releases.mu.Lock()
	defer k.releases.mu.Unlock()
	_, wasToBeHeld := k.releases.onFloor[rec.Upload] // on the leader's word, ahead of this entry
	delete(k.releases.onFloor, rec.Upload)
	if isKeptHere || wasToBeHeld || k.shelf.holds(rec.Upload) {
		k.releases.kept = append(k.releases.kept, release{rec: rec, isHeld: isHeld})
	}
	if isHeld && rec.HasFile() && isOnFloor {
		k.releases.onFloor[rec.Upload] = rec
	}
}

// releaseLate sees to a copy whose record went before it was on the shelf. It is held, unless it is known that no rule released it.
func (k *Keeper) releaseLate(rec object.Record) {
	note, isKnown := k.releases.recent.Peek(rec.Upload)
	isHeld := note != nil
	if !isKnown {
		isHeld = k.isWorthHolding(rec)
		rec.PublishedUnixMs = 0 // see isByRule
	}
	k.releases.mu.Lock()
	defer k.releases.mu.Unlock()
	k.releases.kept = append(k.releases.kept, release{rec: rec, isHeld: isHeld})
}

// isWorthHolding is false of what can be had again: a compressed variant, and an origin's object.
func (k *Keeper) isWorthHolding(was object.Record) bool {
	return k.shelf != nil && was.Origin == nil && !was.Upload.IsEncoded()
}

// ledgerMs is the ledger's own time, which no one box's clock can move.
func (k *Keeper) ledgerMs() int64 { return k.cfg.Ledger.Age(object.Record{}).Milliseconds() }

// collect deletes the copies that a publisher has released, and holds those that a rule has. If the disk won't, the next call tries again.
func (k *Keeper) collect() {
	k.releases.mu.Lock()
	released := k.releases.kept
	k.releases.kept = nil
	k.releases.mu.Unlock()
	var left []release
	for _, r := range released {
		if r.isHeld {
			k.shelf.hold(r.rec, k.ledgerMs())
		} else {
			k.shelf.remove(r.rec.Upload)
			k.shelf.dropHeldOf(r.rec.Upload, sound)
		}
		if _, isLeft := k.shelf.look(r.rec.Upload); isLeft || !r.isHeld && k.shelf.holds(r.rec.Upload) {
			left = append(left, r)
		}
	}
	k.releases.mu.Lock()
	defer k.releases.mu.Unlock()
	k.releases.kept = append(k.releases.kept, left...)
}

// tidy frees what has been released or held long enough, or is held in room that demand copies should have.
func (k *Keeper) tidy(ctx context.Context) {
	hasServed := func(h heldFile) bool { return k.cfg.Ledger.Age(object.Record{ElapsedMs: h.sinceMs}) >= HoldFor }
	share := heldShare{at: time.Now(), bytes: k.shelf.heldSize()}
	for sleep.Tick(ctx, tick) {
		k.collect()
		k.shelf.syncNotes()
		k.shelf.removeLeftovers()
		for k.shelf.dropOldestIf(hasServed) > 0 {
		}
		k.membership()
		k.shelf.shareWithDemand(&share)
		for len(k.shelf.rotted) > 0 {
			v := <-k.shelf.rotted
			k.cfg.Log.Warn("a kept copy is corrupt, and will be replaced", "version", v)
			k.lookSoon(v, changed)
		}
	}
}

// scrub finds rot in the kept copies, which nobody reads. It also has each looked at, since no entry tells when other keepers make one a surplus.
func (k *Keeper) scrub(ctx context.Context) {
	for sleep.Tick(ctx, scrubRest) {
		for _, v := range k.shelf.versions() {
			rec, found := k.cfg.Ledger.Lookup(v)
			if found {
				_ = k.shelf.verify(rec) // the shelf reports what it finds
				k.lookSoon(v, changed)
			}
			if !sleep.For(ctx, scrubTime(rec.Size)) {
				return
			}
		}
	}
}

func scrubTime(bytes int64) time.Duration {
	return time.Duration(max(bytes, leastScrubBytes)) * time.Second / scrubBytesPerS
}
