package keep

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
)

// drainPatience is how long a drain waits for the next of its kept copies to be taken over by two
// sites, before it settles for one.
const drainPatience = 20 * time.Second

// HandOn returns nil, on a box that is being drained, once other trusted holders have all that it
// keeps, and its trash.
func (k *TrustedHolder) HandOn(ctx context.Context) error {
	if k.shelf == nil {
		return nil
	}
	err := k.handOnKept(ctx)
	if err != nil {
		return err
	}
	return k.handOnTrash(ctx)
}

func (k *TrustedHolder) handOnKept(ctx context.Context) error {
	left := k.shelf.Count()
	for progressed := time.Now(); left > 0; {
		k.needsSweep.Store(true)
		isStuck := time.Since(progressed) >= drainPatience && !k.isUnsure()
		if isStuck {
			k.evictAll(ctx)
		}
		isAlive := sleep.For(ctx, tick)
		now := k.shelf.Count()
		if now > 0 && (!isAlive || isStuck && now >= left) {
			const advice = "see that another trusted box is running and has room, and that `tidewater status` shows no version below its floor; then drain it again"
			return object.Refuse(object.NotNow, "%s has not left, because %d of its kept copies are still needed; %s", k.self.Box, now, advice)
		}
		if now < left {
			progressed = time.Now()
		}
		left = now
	}
	return nil
}

// evictAll has one other trusted holder make a copy of each kept version, if none has, and then
// gives up this box's.
func (k *TrustedHolder) evictAll(ctx context.Context) {
	var evictions errgroup.Group
	evictions.SetLimit(evictionWave)
	for page := range slices.Chunk(k.shelf.versions(), batch) {
		records := k.lookUp(slices.Values(page))
		for i, found := range k.surveyAll(ctx, records) {
			evictions.Go(func() error {
				k.evict(ctx, records[i], k.fill(ctx, records[i], slices.Concat(found.floor, found.kept)))
				return nil
			})
		}
	}
	_ = evictions.Wait() // none fails
}

// A trashPart is a KindOfferTrash request, by which a box offers one of its trash files, and a
// KindReadTrash request, for the chunk at an offset of that.
type trashPart struct {
	From    roster.Box      `cbor:"1,keyasint,omitempty"`
	Upload  object.UploadID `cbor:"2,keyasint"`
	Size    int64           `cbor:"3,keyasint"`
	SinceMs int64           `cbor:"4,keyasint,omitempty"`
	Note    []byte          `cbor:"5,keyasint,omitempty"`
	Offset  int64           `cbor:"6,keyasint,omitempty"`
	// IsSpare says that the sender is staying, and so keeps its own file.
	IsSpare bool `cbor:"7,keyasint,omitempty"`
}

func (p trashPart) file() trashFile {
	return trashFile{upload: p.Upload, size: p.Size, sinceMs: p.SinceMs}
}

// handOnTrash deletes nothing, so a drain that is called off has cost only room.
func (k *TrustedHolder) handOnTrash(ctx context.Context) error {
	var left atomic.Int64
	var offers errgroup.Group
	offers.SetLimit(maxFetching)
	for _, h := range k.shelf.listTrash() {
		offers.Go(func() error {
			if ctx.Err() != nil || !k.offerTrash(ctx, h, nil, nil) && k.shelf.hasTrash(h.upload) {
				left.Add(1)
			}
			return nil
		})
	}
	_ = offers.Wait() // none fails
	if left.Load() > 0 {
		const advice = "see that the other trusted boxes are running and have room, or delete the files in its released/ folder to do without them; then drain it again"
		return object.Refuse(object.NotNow, "%s has not left, because it could not hand on %d files that a rule erased; %s", k.self.Box, left.Load(), advice)
	}
	return nil
}

// offerTrash reports whether trusted holders in two sites now hold a file, or one does and no other
// can. That is also true of a file which has been deleted. counted are known to hold it already,
// and unsound have files that it should replace.
func (k *TrustedHolder) offerTrash(ctx context.Context, h trashFile, counted, unsound []roster.Member) bool {
	_, err := k.shelf.disk.Stat(h.path())
	if err != nil {
		return errors.Is(err, fs.ErrNotExist)
	}
	offer := trashPart{From: k.self.Box, Upload: h.upload, Size: h.size, SinceMs: h.sinceMs, Note: k.shelf.readNote(h), IsSpare: !k.isLeaving()}
	isUnsure := false
	key := object.Version(binary.BigEndian.Uint64(h.upload[len(h.upload)-8:]))
	for place, m := range slices.Concat(unsound, custody.RankTrustedHolders(k.membership().trustedHolders, key)) {
		wouldCount := len(counted) < custody.KeptSites && custody.AddsASite(counted, m)
		if m.Box == k.self.Box || !wouldCount && place >= len(unsound) || k.peers.get(m.Box).isGivenUp {
			continue
		}
		isInTrash, err := call[bool](ctx, k.cfg.Net, m.Box, peer.KindOfferTrash, offer, backgroundFactor*(fetchTimeout+transferTime(h.size)))
		isUnsure = isUnsure || err != nil
		if isInTrash && wouldCount {
			counted = append(counted, m)
		}
	}
	if isUnsure {
		_ = k.verifyTrash(h) // which may be why
	}
	return len(counted) == custody.KeptSites || (len(counted) > 0 || offer.IsSpare) && !isUnsure
}

// readNote gives nothing if a file has none that can be read.
func (s *Shelf) readNote(h trashFile) []byte {
	stamp, err := s.disk.Stat(h.path() + noteSuffix)
	note := make([]byte, min(stamp.Bytes, noteBytes))
	if err != nil || store.ReadFull(s.disk, h.path()+noteSuffix, note, 0) != nil {
		return nil
	}
	return note
}

// takeTrash reports whether this box holds an offered file, synced. False means that it has no room
// or is leaving too, or that a publisher may have erased the file, which is then not spread.
func (k *TrustedHolder) takeTrash(ctx context.Context, offer trashPart) (isInTrash bool, err error) {
	ownNote, _ := k.erasures.recent.Peek(offer.Upload)
	if isByRule(ownNote) {
		offer.Note = ownNote
	}
	if offer.IsSpare && !isByRule(offer.Note) && (!isCleared(offer.Note) || k.isWrittenOff(offer.Upload)) {
		return false, nil
	}
	if !offer.IsSpare { // its box will leave on this word
		for _, own := range k.shelf.trashFilesOf(offer.Upload, sound) {
			if err := k.verifyTrash(own); err != nil {
				return false, err
			}
		}
	}
	if k.shelf.conditionOf(offer.Upload) < conditionBy(offer.Note) {
		err = k.fetchTrash(ctx, offer)
	}
	if errors.Is(err, errNoRoom) {
		return false, nil
	}
	if err == nil {
		err = k.shelf.disk.SyncDir(trashDir)
	}
	return err == nil && !k.isLeaving(), err
}

func (k *TrustedHolder) fetchTrash(ctx context.Context, offer trashPart) error {
	if !k.measureTrashRoom().MayTake(k.offeredBytes(offer)) {
		return errNoRoom
	}
	st := k.stage(offer.Size + noteBytes)
	defer st.discard()
	for st.err == nil && st.size < offer.Size {
		part := trashPart{Upload: offer.Upload, Size: offer.Size, SinceMs: offer.SinceMs, Offset: st.size}
		chunk, err := call[[]byte](ctx, k.cfg.Net, offer.From, peer.KindReadTrash, part, fetchTimeout)
		if err != nil || len(chunk) == 0 {
			return fmt.Errorf("fetch the trash file %s from %s: %w", offer.file().name(), offer.From, cmp.Or(err, io.ErrUnexpectedEOF))
		}
		_, _ = st.Write(chunk) // the stage remembers its failure
	}
	st.finish()
	if st.err != nil {
		return st.err
	}
	isGiven, isProved := compareRoot(offer.Note, st.root)
	atBest := damaged
	switch {
	case isProved || !isGiven:
		atBest = sound
	case offer.IsSpare:
		return fmt.Errorf("fetch the trash file %s from %s: its bytes don't match their hash", offer.file().name(), offer.From)
	case k.shelf.hasTrash(offer.Upload): // a drain's damaged file is taken only for want of any other
		return nil
	}
	err := k.installTrash(offer, atBest, st.rename)
	if err == nil && isProved && k.shelf.disk.SyncDir(trashDir) == nil {
		k.shelf.dropTrashOf(offer.Upload, conditionBy(offer.Note)-1)
	}
	return err
}

func (k *TrustedHolder) offeredBytes(offer trashPart) int64 {
	return k.shelf.chargeOf(offer.file()) + noteBytes
}

// installTrash is moveToTrash, unless as good a file has come meanwhile, or others have taken the
// room. A drain would otherwise end on the strength of a file that the trash rule then deletes.
func (k *TrustedHolder) installTrash(offer trashPart, atBest condition, rename renamer) error {
	defer k.shelf.lockFiles()()
	if k.shelf.conditionOf(offer.Upload) >= min(atBest, conditionBy(offer.Note)) {
		return nil
	}
	if !k.trashRoom().MayTake(k.offeredBytes(offer)) {
		return errNoRoom
	}
	return k.shelf.moveToTrash(offer.file(), offer.Note, atBest, rename)
}

func (k *TrustedHolder) readTrash(_ context.Context, part trashPart) ([]byte, error) {
	if part.Offset < 0 || part.Offset >= part.Size {
		return nil, object.Refuse(object.Unsatisfiable, "a trash file of %d bytes has no offset %d", part.Size, part.Offset)
	}
	chunk := make([]byte, min(part.Size-part.Offset, object.ChunkBytes))
	return chunk, store.ReadFull(k.shelf.disk, part.file().path(), chunk, part.Offset)
}
