package fetch

import (
	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/fetch/machine"
	"harborline.example/tidewater/internal/sys/buffer"
)

// hedgedTrustedHolders are tried when the floor is late. A version's second kept copy is on the first in its order that had room.
const hedgedTrustedHolders = 3

func (v view) TrustedHolders(rec object.Record) []machine.Source {
	if v.Kept.Has(rec) { // a box may ask itself, which keeps the disk outside the lock
		return []machine.Source{{Box: v.self.Box, Site: v.self.Site, Mate: true}}
	}
	members := v.Catalog.Roster()
	if !custody.IsExposed(rec, members) {
		return nil
	}
	ranked := custody.Boxes(custody.RankTrustedHolders(members.Trusted(), rec.Version))
	return v.describe(nil, ranked[:min(len(ranked), hedgedTrustedHolders)], machine.Holder)
}

// kept is local for a kept copy. One is read only when the floor has failed or is late, or for a box that was sent here.
// The trusted holder then looks into that floor, so that no read comes to depend on the kept copy.
func (f *Fetcher) kept(rec object.Record, chunk int) (buffer.Bytes, bool) {
	if !f.Kept.Seek(rec) {
		return buffer.Bytes{}, false
	}
	if chunk == machine.ChunkHashes {
		hashes, err := f.Kept.ChunkHashes(rec)
		return buffer.Bytes{Data: hashes}, err == nil
	}
	data, err := f.Kept.Chunk(rec, chunk)
	return buffer.Bytes{Data: data}, err == nil
}
