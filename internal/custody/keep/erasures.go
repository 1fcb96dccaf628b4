package keep

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"harborline.example/tidewater/internal/custody/trash"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
)

// recentErasures is some seconds of the fastest expiry.
const recentErasures = 4096

// erasures are those that the ledger has told of.
type erasures struct {
	mu sync.Mutex
	// due has each whose files are still to be seen to, until they have been.
	due map[object.UploadID]*erasure
	// recent has the latest, for a copy that was still on its way in or whose trusted holder missed
	// the entry.
	recent *lru.Cache[object.UploadID, *erasure]
	// failed are the uploads that have been seen to end with no record, and are yet to be reported.
	failed []object.UploadID
}

// An erasure is what is to become of an upload's files.
type erasure struct {
	was       object.Record
	isInTrash bool
	note      trash.Note
	sinceMs   int64
	// wasTried is the one field that changes. TrustedHolder.trimming guards it.
	wasTried bool
}

// judge is the one place that says what becomes of a file, given why its version ended. That is the
// file's own record, unless the file is a part of it.
func (k *TrustedHolder) judge(file, version object.Record, ending ledger.Ending) *erasure {
	e := &erasure{was: object.Record{Version: file.Version, Upload: file.Upload, Size: file.Size}, sinceMs: k.ledgerMs()}
	e.isInTrash = ending != ledger.WrittenOff && !file.Upload.IsEncoded() && !k.canFetchAgain(version)
	if !e.isInTrash {
		return e
	}
	e.note = trash.NoteOf(file, version, ending == ledger.EndedByRule)
	if ending == ledger.EndedByNoPublisher {
		e.note = e.note.AsCleared()
	}
	return e
}

// canFetchAgain reports whether a version came from an origin, and its bucket still has one.
// Once that is taken away, the network's copies may be all that there are.
func (k *TrustedHolder) canFetchAgain(rec object.Record) bool {
	return rec.Origin != nil && k.cfg.Ledger.Bucket(rec.Name.Bucket()).Origin != ""
}

// ledgerMs is the ledger's own time, which no one box's clock can move.
func (k *TrustedHolder) ledgerMs() int64 { return k.cfg.Ledger.Age(object.Record{}).Milliseconds() }

// noteErasure makes all of a version's files due at once.
func (k *TrustedHolder) noteErasure(c ledger.Change) {
	files := c.Parts
	if c.Record.HasFile() && !c.IsAmongParts {
		files = []object.Record{c.Record}
	}
	var judged []*erasure
	for _, file := range files {
		e := k.judge(file, c.Record, c.Ending())
		if c.Ending() != ledger.EndedUnknown {
			k.erasures.recent.Add(file.Upload, e) // before the shelf is looked at, so that a copy which that misses finds this
		}
		judged = append(judged, e)
	}
	k.erasures.mu.Lock()
	defer k.erasures.mu.Unlock()
	for _, e := range judged {
		e.sinceMs = judged[0].sinceMs
		upload := e.was.Upload
		_, isKeptHere := k.shelf.look(upload)
		_, isOnFloor := k.cfg.Floor.Label(upload) // even if it can't be read just now
		// It may be in the trash, or on its way there, on the leader's word ahead of this entry.
		mayBeInTrash := k.erasures.due[upload] != nil || k.shelf.trash.Count() > 0
		if isKeptHere || e.isInTrash && isOnFloor || !e.isInTrash && mayBeInTrash {
			k.erasures.due[upload] = e
		}
		if isKeptHere && e.isInTrash { // until its note is written, a power cut may cost it its name
			k.wakeTrimming()
		}
	}
}

// eraseLate sees to a copy whose record went before it was on the shelf.
func (k *TrustedHolder) eraseLate(rec object.Record) {
	late, isKnown := k.erasures.recent.Peek(rec.Upload)
	if !isKnown {
		late = k.judgeUnseen(rec, positionBelow(rec.Version, 0))
	}
	k.erasures.mu.Lock()
	defer k.erasures.mu.Unlock()
	k.erasures.due[rec.Upload] = late
}

func (k *TrustedHolder) dueErasure(upload object.UploadID) *erasure {
	k.erasures.mu.Lock()
	defer k.erasures.mu.Unlock()
	return k.erasures.due[upload]
}

// collect deletes the copies that a publisher has erased, and trashes those that a rule has. If the
// disk won't, the next call tries again.
func (k *TrustedHolder) collect() {
	defer k.trimming.Take()()
	k.collectLocked()
}

func (k *TrustedHolder) collectLocked() {
	k.erasures.mu.Lock()
	due := slices.Collect(maps.Values(k.erasures.due))
	k.erasures.mu.Unlock()
	slices.SortFunc(due, func(a, b *erasure) int { return cmp.Compare(a.was.Version, b.was.Version) })
	notes := map[trash.File]trash.Note{}
	for _, e := range due {
		if len(e.note) > 0 && e.was.Size > 0 && !e.wasTried {
			notes[trash.File{Upload: e.was.Upload, Size: e.was.Size, SinceMs: e.sinceMs}] = e.note
		}
		e.wasTried = true
	}
	k.shelf.trash.Expect(notes)
	for _, e := range due {
		upload := e.was.Upload
		if k.carryOutErasure(e) != nil {
			continue
		}
		k.erasures.mu.Lock()
		if k.erasures.due[upload] == e {
			delete(k.erasures.due, upload)
		}
		k.erasures.mu.Unlock()
	}
}

// carryOutErasure leaves a floor copy that is not for the trash to the repairer.
func (k *TrustedHolder) carryOutErasure(e *erasure) (err error) {
	upload := e.was.Upload
	if e.isInTrash {
		k.shelf.moveCopyToTrash(upload, e.note, e.sinceMs)
		err = k.shelf.trashFloorCopy(k.cfg.Floor, e)
	} else {
		k.shelf.remove(upload)
		found, _ := k.shelf.trash.Find(upload) // the scrub deletes any that this misses
		err = k.shelf.trash.Drop(found.UpTo(trash.Sound)...)
	}
	if _, isLeft := k.shelf.look(upload); isLeft {
		return object.Refuse(object.NotNow, "the kept copy of upload %x could not be moved or removed", upload)
	}
	return err
}

// Discard implements repair.TrustedHolders. A trusted box trashes the file, unless it saw that no
// rule erased it, or the ledger has written it off.
func (k *TrustedHolder) Discard(was object.Record, wasSeen bool) error {
	if k.shelf == nil {
		return k.cfg.Floor.Remove(was.Upload)
	}
	e := k.dueErasure(was.Upload)
	switch {
	case e != nil:
	case !wasSeen:
		label, _ := k.cfg.Floor.Label(was.Upload)
		e = k.judgeUnseen(was, positionBelow(label.Version, label.Since))
	case was.Version == 0 && k.judge(was, was, ledger.EndedUnknown).isInTrash:
		k.noteFailure(was.Upload)
	}
	if e == nil || !e.isInTrash {
		return k.cfg.Floor.Remove(was.Upload)
	}
	defer k.trimming.Take()()
	if latest := k.dueErasure(was.Upload); latest != nil {
		e = latest
	}
	if k.dueErasure(was.Upload) == e && !e.wasTried {
		k.collectLocked() // so that its note shares the others' sync
	}
	if !e.isInTrash {
		return k.cfg.Floor.Remove(was.Upload)
	}
	return k.shelf.trashFloorCopy(k.cfg.Floor, e)
}
