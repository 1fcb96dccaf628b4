package repair

import (
	"context"
	"io"
	"slices"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/custody/store"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// When every copy of a version is corrupt, each chunk may still be right on one of them. Reads pass such copies over, so custody asks for itself.

// In place of a chunk's index, these ask for the version's chunk hashes, and for the hashes of a copy's chunks as they now are.
const (
	chunkHashesIndex   = -1
	presentHashesIndex = -2
)

// A salvageRequest is a KindSalvage request, for one chunk of a copy that may be corrupt. The asker verifies the reply.
type salvageRequest struct {
	Version object.Version `cbor:"1,keyasint"`
	Index   int            `cbor:"2,keyasint"`
}

func (rp *Repairer) answerSalvage(ctx context.Context, _ roster.Box, request salvageRequest) ([]byte, error) {
	rec, found, _ := rp.lookup(request.Version)
	if !found {
		return nil, object.Refuse(object.NotFound, "this box's ledger has no version %d", request.Version)
	}
	leave, err := acquireSlot(ctx, rp.verifying)
	if err != nil {
		return nil, err
	}
	defer leave()
	return rp.readPart(rec, request.Index)
}

func (rp *Repairer) readPart(rec object.Record, index int) ([]byte, error) {
	switch {
	case index == chunkHashesIndex:
		return rp.cfg.Floor.ChunkHashes(rec)
	case index == presentHashesIndex:
		return rp.presentHashes(rec)
	case rp.hasFile(rec.Upload):
		return rp.cfg.Floor.UnverifiedChunk(rec, index)
	}
	return rp.cfg.TrustedHolders.UnverifiedChunk(rec, index)
}

func (rp *Repairer) presentHashes(rec object.Record) (hashes object.ChunkHashes, _ error) {
	if !rp.hasFile(rec.Upload) && rp.cfg.TrustedHolders.KeptState(rec) == custody.Lacks {
		return nil, store.ErrAbsent
	}
	for index := range rec.Chunks() {
		chunk, _ := rp.readPart(rec, index) // one that can't be read is as wrong as any other
		hashes = hashes.Add(chunk)
	}
	return hashes, nil
}

// A salvager reads one version's damaged copies: this box's, its other holders' and the trusted holders'.
type salvager struct {
	*Repairer
	rec   object.Record
	boxes []roster.Box
}

// newSalvager also finds the version's chunk hashes. They are nil if it can't.
func (rp *Repairer) newSalvager(rec object.Record) (*salvager, object.ChunkHashes) {
	others := slices.DeleteFunc(rp.holdersAndTrustedHolders(rec), func(box roster.Box) bool { return box == rp.self.Box || rp.isOutOfReach(box) })
	s := &salvager{Repairer: rp, rec: rec, boxes: append([]roster.Box{rp.self.Box}, others...)}
	hashes := s.find(chunkHashesIndex, func(part []byte) bool { return rec.Matches(part) })
	if hashes != nil {
		return s, hashes
	}
	var present []object.ChunkHashes
	s.find(presentHashesIndex, func(part []byte) bool {
		present = append(present, part)
		return false
	})
	return s, custody.JoinHashes(rec, present)
}

// find gives the first box's part that is right, or nil.
func (s *salvager) find(index int, isRight func([]byte) bool) []byte {
	for i, box := range s.boxes {
		request := salvageRequest{Version: s.rec.Version, Index: index}
		part, err := call[[]byte](s.life, s.Repairer, box, peer.KindSalvage, request, askTimeout+custody.ReadTime(s.rec.Size))
		if err == nil && isRight(part) {
			if i > 1 { // so that a silent box is not waited for at each chunk
				s.boxes[i] = s.boxes[1]
				s.boxes[1] = box
			}
			return part
		}
	}
	return nil
}

func (s *salvager) findChunk(hashes object.ChunkHashes, index int) []byte {
	return s.find(index, func(part []byte) bool { return hashes.Verify(index, part) })
}

// salvage writes a version from the good chunks of its damaged copies, and reports whether it found them all.
func (rp *Repairer) salvage(rec object.Record, w io.WriterAt) bool {
	if rec.Chunks() < 2 {
		return false
	}
	s, hashes := rp.newSalvager(rec)
	if hashes == nil {
		return false
	}
	for index := range rec.Chunks() {
		chunk := s.findChunk(hashes, index)
		if chunk == nil {
			return false
		}
		if _, err := w.WriteAt(chunk, rec.ChunkSpan(index).Offset); err != nil {
			return false
		}
	}
	rp.cfg.Log.Warn("no copy of a version was whole, so one was made from the good chunks of each", "name", rec.Name, "version", rec.Version)
	return true
}

// patch is salvage into this box's own damaged file, for a disk that has no room for a second.
func (rp *Repairer) patch(rec object.Record) bool {
	if !rp.hasFile(rec.Upload) {
		return false
	}
	s, hashes := rp.newSalvager(rec)
	return hashes != nil && rp.cfg.Floor.Patch(rec, hashes, func(index int) []byte { return s.findChunk(hashes, index) }) == nil
}

// holdersAndTrustedHolders lists the boxes that may have a copy of either kind.
func (rp *Repairer) holdersAndTrustedHolders(rec object.Record) []roster.Box {
	boxes := rp.listedBut(rp.isGone)(rec)
	for _, box := range rp.cfg.TrustedHolders.Candidates() {
		if !slices.Contains(boxes, box) {
			boxes = append(boxes, box)
		}
	}
	return boxes[:min(len(boxes), maxHolders)]
}
