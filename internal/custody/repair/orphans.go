package repair

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

// A file with no record, and no proof that it may go, may be all that is left of an acknowledged version.
// It stays in the floor, and is offered to the leader until it has been adopted into lost+found.

// longestOrphanWait ends the backoff after offers that came to nothing. Each has two boxes read through their catalogues.
const longestOrphanWait = time.Minute

// An orphan is such a file. Only offerOrphans touches its fields.
type orphan struct {
	label store.Label
	// unsigned is kept for a file with no intent, since it takes reading the file.
	unsigned *ledger.Unsigned
}

func (rp *Repairer) noteOrphan(label store.Label) {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	if rp.orphans[label.Upload] == nil {
		rp.cfg.Log.Warn("a file has no record, and nothing shows that it may go (see docs/guides/lost-and-found.md)", "file", label.String())
		rp.orphans[label.Upload] = &orphan{label: label}
		wake(rp.orphanWake)
	}
}

// listOrphans gives them oldest first.
func (rp *Repairer) listOrphans() []*orphan {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	maps.DeleteFunc(rp.orphans, func(upload object.UploadID, _ *orphan) bool {
		_, hasFile := rp.cfg.Floor.Label(upload)
		return !hasFile
	})
	return slices.SortedFunc(maps.Values(rp.orphans), func(a, b *orphan) int {
		return cmp.Or(cmp.Compare(positionOf(a.label), positionOf(b.label)), byUpload(a.label, b.label))
	})
}

func positionOf(label store.Label) object.Version { return cmp.Or(label.Version, label.Since) }

func (rp *Repairer) offerOrphans(ctx context.Context) {
	wait := idleWait
	for sleep.OrWake(ctx, wait, rp.orphanWake) {
		before := rp.listOrphans()
		for left := before; len(left) > 0 && ctx.Err() == nil && rp.cfg.Ledger.HasLeader(); {
			left = left[rp.offerSome(ctx, left):]
		}
		switch after := len(rp.listOrphans()); {
		case after == 0:
			wait = idleWait
		case after < len(before) || wait == idleWait || !rp.cfg.Ledger.HasLeader():
			wait = collectInterval
		default:
			wait = min(2*wait, longestOrphanWait)
		}
	}
}

// An offer is an orphan, with the upload that it will be once it is adopted.
type offer struct {
	*orphan
	as ledger.Provenance
}

// offerSome offers as many of the first orphans as fit one request, and says how many it has been through.
func (rp *Repairer) offerSome(ctx context.Context, orphans []*orphan) (count int) {
	var offers []offer
	var request []ledger.Orphan
	for bytes := 0; count < min(len(orphans), ledger.MaxOrphans) && bytes < ledger.MaxOrphanBytes; count++ {
		o := orphans[count]
		signed := rp.cfg.Floor.Intent(o.label.Upload)
		if intent, isSigned := rp.cfg.Ledger.ReadIntent(signed); isSigned && intent.Record.Upload == o.label.Upload {
			offers = append(offers, offer{orphan: o, as: intent.Provenance()})
			request = append(request, ledger.Orphan{Intent: signed})
			bytes += len(signed)
		} else if rp.describe(o) {
			offers = append(offers, offer{orphan: o, as: ledger.Provenance{Upload: o.unsigned.AdoptedAs()}})
			request = append(request, ledger.Orphan{Unsigned: o.unsigned})
			bytes += len(o.unsigned.Name)
		}
	}
	if len(offers) == 0 {
		return count
	}
	if err := rp.cfg.Ledger.Adopt(ctx, request); err != nil {
		rp.cfg.Log.Debug("files of unknown fate will be offered again", "files", len(request), "err", err)
	}
	rp.settleOffers(offers)
	return count
}

// describe reports whether an orphan with no intent has been read. One that the operator has deleted is forgotten.
func (rp *Repairer) describe(o *orphan) bool {
	upload := o.label.Upload
	if o.unsigned != nil && !rp.cfg.Floor.Touched(object.Record{Upload: upload}) {
		return true
	}
	rec, err := rp.cfg.Floor.Describe(upload)
	if errors.Is(err, fs.ErrNotExist) {
		rp.cfg.Floor.ForgetIfMissing(upload)
	}
	if err != nil {
		return false
	}
	o.unsigned = &ledger.Unsigned{Upload: upload, Name: rec.Name, Position: positionOf(o.label), Size: rec.Size, Root: rec.Root, MD5: rec.MD5}
	return true
}

// settleOffers acts on what the ledger now says of each file: by its label, or else by what it was offered as.
func (rp *Repairer) settleOffers(offers []offer) {
	var uploads []ledger.Provenance
	for _, o := range offers {
		uploads = append(uploads, provenanceOf(o.label), o.as)
	}
	fates := rp.cfg.Ledger.Outcomes(uploads)
	for i, o := range offers {
		fate := fates[2*i]
		if fate.Outcome == ledger.Orphaned {
			fate = fates[2*i+1]
		}
		if fate.Record.Version != 0 {
			fate.Outcome = ledger.Committed // if under another id, the file must first take that
		}
		if fate.Outcome == ledger.Orphaned || fate.Outcome == ledger.Committed && !rp.becomeCopy(o.label.Upload, fate.Record) {
			continue
		}
		rp.dispose(o.label, fate)
	}
}

// becomeCopy reports whether an orphan's file is now that of a record, which may have another id.
func (rp *Repairer) becomeCopy(upload object.UploadID, rec object.Record) bool {
	if rec.Upload == upload {
		return true
	}
	label, err := rp.labelFor(rec)
	if err != nil || rp.cfg.Floor.Relabel(upload, label, rec) != nil {
		return false
	}
	rp.forgetOrphan(upload)
	return true
}

// noteAdoption has a file hashed that has become a version in lost+found. No scrub could read it while it had no record.
func (rp *Repairer) noteAdoption(rec object.Record) {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	rp.newlyAdopted = append(rp.newlyAdopted, rec)
	wake(rp.resolveWake)
}

func (rp *Repairer) verifyAdoptions() {
	rp.mu.Lock()
	records := rp.newlyAdopted
	rp.newlyAdopted = nil
	rp.mu.Unlock()
	for _, rec := range records {
		_ = rp.cfg.Floor.Verify(rec) // the store reports what it finds
	}
}
