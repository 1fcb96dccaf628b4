package keep

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/custody/trash"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// A trashPart is a KindOfferTrash request, by which a box offers one of its trash files, and a
// KindReadTrash request, for the chunk at an offset of that.
type trashPart struct {
	From    roster.Box      `cbor:"1,keyasint,omitempty"`
	Upload  object.UploadID `cbor:"2,keyasint"`
	Size    int64           `cbor:"3,keyasint"`
	SinceMs int64           `cbor:"4,keyasint,omitempty"`
	Note    trash.Note      `cbor:"5,keyasint,omitempty"`
	Offset  int64           `cbor:"6,keyasint,omitempty"`
	// IsSpare says that the sender is staying, and so keeps its own file.
	IsSpare bool `cbor:"7,keyasint,omitempty"`
}

func (p trashPart) file() trash.File {
	return trash.File{Upload: p.Upload, Size: p.Size, SinceMs: p.SinceMs}
}

// offerTrash reports whether trusted holders in two sites now hold a file, or one does and no other
// can. That is also true of a file which has been deleted. counted are known to hold it already,
// and unsound have files that it should replace.
func (k *TrustedHolder) offerTrash(ctx context.Context, f trash.File, counted, unsound []roster.Member) bool {
	_, err := k.shelf.disk.Stat(f.Path())
	if err != nil {
		return errors.Is(err, fs.ErrNotExist)
	}
	offer := trashPart{From: k.self.Box, Upload: f.Upload, Size: f.Size, SinceMs: f.SinceMs, Note: k.shelf.trash.Note(f), IsSpare: !k.isLeaving()}
	isUnsure := false
	for place, m := range slices.Concat(unsound, custody.RankTrustedHolders(k.membership().trustedHolders, reservationKey(f.Upload))) {
		wouldCount := len(counted) < custody.KeptSites && custody.AddsASite(counted, m)
		if m.Box == k.self.Box || !wouldCount && place >= len(unsound) || k.peers.get(m.Box).isGivenUp {
			continue
		}
		isInTrash, err := call[bool](ctx, k.cfg.Net, m.Box, peer.KindOfferTrash, offer, backgroundFactor*(fetchTimeout+transferTime(f.Size)))
		isUnsure = isUnsure || err != nil
		if isInTrash && wouldCount {
			counted = append(counted, m)
		}
	}
	if len(counted) == custody.KeptSites || (len(counted) > 0 || offer.IsSpare) && !isUnsure {
		return true
	}
	if isUnsure {
		_ = k.verifyTrash(f) // which may be why
	}
	_, err = k.shelf.disk.Stat(f.Path())
	return errors.Is(err, fs.ErrNotExist)
}

// takeTrash reports whether this box holds an offered file, synced. False means that it has no room
// or is leaving too. Nor is a file spread that a publisher may have erased, or that this box's
// operator has deleted.
func (k *TrustedHolder) takeTrash(ctx context.Context, offer trashPart) (isInTrash bool, err error) {
	own, isKnown := k.erasures.recent.Peek(offer.Upload)
	if isKnown && own.note.Condition() == trash.Sound {
		offer.Note = own.note
	}
	offered := offer.Note.Condition()
	if offer.IsSpare && offered != trash.Sound && (offered != trash.Cleared || k.isWrittenOff(offer.Upload)) || k.cfg.Ledger.IsOutOfRoom() {
		return false, nil
	}
	found, err := k.shelf.trash.Find(offer.Upload)
	if err == nil && !offer.IsSpare { // its box will leave on this word
		found, err = k.verifyAll(offer.Upload, found)
	}
	if err != nil || offer.IsSpare && found.IsTakenAway {
		return false, err
	}
	if found.Best() < offered {
		err = k.fetchTrash(ctx, offer)
	}
	if errors.Is(err, errNoRoom) {
		return false, nil
	}
	if err == nil {
		err = k.shelf.trash.Sync(offer.Upload)
	}
	return err == nil && !k.isLeaving(), err
}

// verifyAll reads an upload's files again, and gives what is then known of them.
func (k *TrustedHolder) verifyAll(upload object.UploadID, found trash.Findings) (trash.Findings, error) {
	for _, f := range found.Files {
		if err := k.verifyTrash(f.File); err != nil {
			return found, err
		}
	}
	return k.shelf.trash.Find(upload)
}

func (k *TrustedHolder) fetchTrash(ctx context.Context, offer trashPart) error {
	end := k.trimming.Take()
	fits := k.fitsInTrash(offer, 0)
	end()
	if !fits {
		return errNoRoom
	}
	st := k.stage(offer.Size + trash.NoteBytes)
	defer st.discard()
	for st.err == nil && st.size < offer.Size {
		part := trashPart{Upload: offer.Upload, Size: offer.Size, SinceMs: offer.SinceMs, Offset: st.size}
		chunk, err := call[[]byte](ctx, k.cfg.Net, offer.From, peer.KindReadTrash, part, fetchTimeout)
		if err != nil || len(chunk) == 0 {
			return fmt.Errorf("fetch the trash file %s from %s: %w", offer.file().Path(), offer.From, cmp.Or(err, io.ErrUnexpectedEOF))
		}
		_, _ = st.Write(chunk) // the stage remembers its failure
	}
	st.finish()
	if st.err != nil {
		return st.err
	}
	isGiven, isProved := offer.Note.CompareRoot(st.root)
	atBest := trash.Damaged // a drain's damaged file is taken for want of any other
	if isProved || !isGiven {
		atBest = trash.Sound
	} else if offer.IsSpare {
		return fmt.Errorf("fetch the trash file %s from %s: its bytes don't match their hash", offer.file().Path(), offer.From)
	}
	worse, err := k.installTrash(offer, atBest, st)
	if err == nil && isProved && len(worse) > 0 && k.shelf.trash.Sync(offer.Upload) == nil {
		_ = k.shelf.trash.Drop(worse...) // or else they have their time
	}
	return err
}

// fitsInTrash reports whether another box's file is within the least share that the trash may have,
// so that nothing is deleted on its account. So many bytes are reserved for it. It needs k.trimming.
func (k *TrustedHolder) fitsInTrash(offer trashPart, reserved int64) bool {
	room := k.trashRoom()
	room.Readable.Bytes -= reserved
	shares := k.shelf.budget.Shares()
	room.Limit.Bytes = shares.Limit - shares.DemandRoom
	return room.Share().Covers(room.Trash.Plus(k.shelf.trash.SpaceWithNotes(offer.file())))
}

// installTrash adds a fetched file, unless as good a one has come meanwhile, or others have taken
// the room. A drain would otherwise end on the strength of a file that the trash rule then deletes.
// It lists the files that this one replaces.
func (k *TrustedHolder) installTrash(offer trashPart, atBest trash.Condition, st *stage) (worse []trash.File, _ error) {
	defer k.trimming.Take()()
	condition := min(atBest, offer.Note.Condition())
	found, err := k.shelf.trash.Find(offer.Upload)
	if err != nil || found.Best() >= condition {
		return nil, err
	}
	if !k.fitsInTrash(offer, st.reserved) {
		return nil, errNoRoom
	}
	return found.UpTo(condition - 1), k.shelf.trash.Add(offer.file(), offer.Note, atBest, st.rename)
}

func (k *TrustedHolder) readTrash(_ context.Context, part trashPart) ([]byte, error) {
	if part.Offset < 0 || part.Offset >= part.Size {
		return nil, object.Refuse(object.Unsatisfiable, "a trash file of %d bytes has no offset %d", part.Size, part.Offset)
	}
	chunk := make([]byte, min(part.Size-part.Offset, object.ChunkBytes))
	return chunk, store.ReadFull(k.shelf.disk, part.file().Path(), chunk, part.Offset)
}
