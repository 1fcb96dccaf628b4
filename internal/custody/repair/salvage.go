package repair

import (
	"context"
	"io"
	"slices"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// When every copy of a version is corrupt, each chunk may still be right on one of them. Reads pass such copies over, so custody asks for itself.

// chunkHashesIndex, in place of a chunk's, asks for the version's chunk hashes.
const chunkHashesIndex = -1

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
	if index == chunkHashesIndex {
		return rp.cfg.Floor.ChunkHashes(rec)
	}
	return rp.cfg.Floor.UnverifiedChunk(rec, index)
}

// salvage writes a version from the good chunks of this box's corrupt copy and of the other holders', and reports whether it found them all.
func (rp *Repairer) salvage(rec object.Record, w io.WriterAt) bool {
	if rec.Chunks() < 2 || !rp.cfg.Floor.Corrupt(rec) {
		return false
	}
	others := slices.DeleteFunc(slices.Clone(rp.cfg.Ledger.FloorHolders(rec)), func(box roster.Box) bool { return box == rp.self.Box })
	others = others[:min(len(others), maxHolders)]
	find := func(index int, isRight func([]byte) bool) []byte {
		if part, err := rp.readPart(rec, index); err == nil && isRight(part) {
			return part
		}
		for i, box := range others {
			part, err := call[[]byte](rp.life, rp, box, peer.KindSalvage, salvageRequest{Version: rec.Version, Index: index}, askTimeout)
			if err == nil && isRight(part) {
				others[i] = others[0]
				others[0] = box // so that a silent box is not waited for at each chunk
				return part
			}
		}
		return nil
	}
	hashes := object.ChunkHashes(find(chunkHashesIndex, func(part []byte) bool { return rec.Matches(part) }))
	if hashes == nil {
		return false
	}
	for index := range rec.Chunks() {
		chunk := find(index, func(part []byte) bool { return hashes.Verify(index, part) })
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
