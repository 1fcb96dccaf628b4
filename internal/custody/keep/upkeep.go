package keep

import (
	"context"
	"slices"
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
	// scrubRest keeps a nearly empty trusted holder from hashing the same few files over and over.
	scrubRest = 30 * time.Second
	// recentErasures is some seconds of the fastest expiry.
	recentErasures = 4096
)

// erasures are those that the ledger has told of, and whose files are still to be seen to.
type erasures struct {
	mu   sync.Mutex
	kept []erasure
	// onFloor has the floor copies here that are to be trashed.
	onFloor map[object.UploadID]object.Record
	// recent has the latest, for a copy that was still on its way in or whose trusted holder missed
	// the entry. Only those that are to be trashed have a note.
	recent *lru.Cache[object.UploadID, []byte]
	// failed are the uploads that have been seen to end with no record, and are yet to be reported.
	failed []object.UploadID
}

// An erasure is what is to become of an upload's files.
type erasure struct {
	upload    object.UploadID
	note      []byte
	isInTrash bool
}

func (k *TrustedHolder) noteErasure(c ledger.Change) {
	rec := c.Record
	if c.IsCauseUnknown {
		rec.PublishedUnixMs = 0 // see isByRule
	}
	isInTrash := c.ByRule && k.isWorthTrashing(rec)
	var note []byte
	if isInTrash {
		note = noteOf(rec)
	}
	if !c.IsCauseUnknown {
		k.erasures.recent.Add(rec.Upload, note) // before the shelf is looked at, so that a copy which that misses finds this
	}
	_, isKeptHere := k.shelf.look(rec.Upload)
	_, isOnFloor := k.cfg.Floor.Label(rec.Upload) // even if it can't be read just now
	k.erasures.mu.Lock()
	defer k.erasures.mu.Unlock()
	_, wasToBeTrashed := k.erasures.onFloor[rec.Upload] // on the leader's word, ahead of this entry
	delete(k.erasures.onFloor, rec.Upload)
	if isKeptHere || wasToBeTrashed || k.shelf.hasTrash(rec.Upload) {
		k.erasures.kept = append(k.erasures.kept, erasure{upload: rec.Upload, note: note, isInTrash: isInTrash})
	}
	if isInTrash && rec.HasFile() && isOnFloor {
		k.erasures.onFloor[rec.Upload] = rec
	}
}

// eraseLate sees to a copy whose record went before it was on the shelf. It is trashed, unless it
// is known that no rule erased it.
func (k *TrustedHolder) eraseLate(rec object.Record) {
	note, isKnown := k.erasures.recent.Peek(rec.Upload)
	late := erasure{upload: rec.Upload, note: note, isInTrash: note != nil}
	if !isKnown {
		late = k.judgeUnseen(rec, positionBelow(rec.Version, 0))
	}
	k.erasures.mu.Lock()
	defer k.erasures.mu.Unlock()
	k.erasures.kept = append(k.erasures.kept, late)
}

// isWorthTrashing is false of what can be had again: a compressed variant, or a fetched object.
func (k *TrustedHolder) isWorthTrashing(was object.Record) bool {
	return k.shelf != nil && !was.Upload.IsEncoded() && !k.canFetchAgain(was)
}

// canFetchAgain reports whether a version came from an origin, and its bucket still has one.
// Once that is taken away, the network's copies may be all that there are.
func (k *TrustedHolder) canFetchAgain(rec object.Record) bool {
	return rec.Origin != nil && k.cfg.Ledger.Bucket(rec.Name.Bucket()).Origin != ""
}

// ledgerMs is the ledger's own time, which no one box's clock can move.
func (k *TrustedHolder) ledgerMs() int64 { return k.cfg.Ledger.Age(object.Record{}).Milliseconds() }

// collect deletes the copies that a publisher has erased, and trashes those that a rule has. If the
// disk won't, the next call tries again.
func (k *TrustedHolder) collect() {
	k.erasures.mu.Lock()
	erased := k.erasures.kept
	k.erasures.kept = nil
	k.erasures.mu.Unlock()
	var left []erasure
	for _, r := range erased {
		if r.isInTrash {
			k.shelf.moveCopyToTrash(r.upload, r.note, k.ledgerMs())
		} else {
			k.shelf.remove(r.upload)
			k.shelf.dropTrashOf(r.upload, sound)
		}
		if _, isLeft := k.shelf.look(r.upload); isLeft || !r.isInTrash && k.shelf.hasTrash(r.upload) {
			left = append(left, r)
		}
	}
	k.erasures.mu.Lock()
	defer k.erasures.mu.Unlock()
	k.erasures.kept = append(k.erasures.kept, left...)
}

// tidy frees what has been erased or been in the trash long enough, or is trash in room that demand
// copies should have.
func (k *TrustedHolder) tidy(ctx context.Context) {
	for sleep.Tick(ctx, tick) {
		k.collect()
		k.shelf.syncNotes()
		k.shelf.removeLeftovers()
		k.membership()
		k.trimTrash(0)
		for len(k.shelf.rotted) > 0 {
			v := <-k.shelf.rotted
			k.cfg.Log.Warn("a kept copy is corrupt, and will be replaced", "version", v)
			k.lookSoon(v, changed)
		}
	}
}

// scrub finds rot in the kept copies, which nobody reads. It also has each looked at, since no
// entry tells when other trusted holders make one a surplus.
func (k *TrustedHolder) scrub(ctx context.Context) {
	for sleep.Tick(ctx, scrubRest) {
		for versions := range slices.Chunk(k.shelf.versions(), batch) {
			for _, v := range versions {
				rec, found := k.cfg.Ledger.Lookup(v)
				if found {
					_ = k.shelf.verify(rec) // the shelf reports what it finds
				}
				if !sleep.For(ctx, scrubTime(rec.Size)) {
					return
				}
			}
			for _, v := range versions { // together, since a look is a question to every trusted holder
				k.lookSoon(v, changed)
			}
		}
	}
}

func scrubTime(bytes int64) time.Duration {
	return time.Duration(max(bytes, leastScrubBytes)) * time.Second / scrubBytesPerS
}
