package object

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAManifestCutsEverySpanIntoItsPartsBytes(t *testing.T) {
	parts := []Part{{Version: 1 << 50, Size: 3}, {Version: 7, Size: 1}, {Version: 9, Size: 4}}
	type place struct {
		version Version
		offset  int64
	}
	var all []place
	for _, part := range parts {
		for offset := range part.Size {
			all = append(all, place{part.Version, offset})
		}
	}
	for from := range all {
		for to := from; to <= len(all); to++ {
			var got []place
			cuts := 0
			for version, span := range ManifestOf(parts).Cut(Span{Offset: int64(from), Length: int64(to - from)}) {
				cuts++
				for offset := span.Offset; offset < span.End(); offset++ {
					got = append(got, place{version, offset})
				}
			}
			if !slices.Equal(got, all[from:to]) || cuts == 0 || cuts > max(1, to-from) {
				t.Errorf("bytes %d to %d are %v, in %d cuts", from, to, got, cuts)
			}
		}
	}
}

func TestTheLongestManifestFitsAnEntry(t *testing.T) {
	const roomBytes = 160 << 10
	parts := make([]Part, MaxParts)
	for i := range parts {
		parts[i] = Part{Version: Version(1<<40 + rand.IntN(1<<30)), Size: 1 + rand.Int64N(PartBytes)}
	}
	if m := ManifestOf(parts); len(m) > roomBytes {
		t.Errorf("it has %d bytes", len(m))
	}
}

func TestARootHashGivesTheRootOfAllTheChunks(t *testing.T) {
	for _, size := range []int{ChunkBytes + 1, 3 * ChunkBytes, 3*ChunkBytes + 77} {
		data := make([]byte, size)
		rand.NewChaCha8([32]byte{}).Read(data)
		var hashes ChunkHashes
		for chunk := range slices.Chunk(data, ChunkBytes) {
			hashes = hashes.Add(chunk)
		}
		h := NewRootHash(hashes[:HashBytes])
		for piece := range slices.Chunk(data[ChunkBytes:], 50_001) {
			h.Write(piece)
		}
		if h.Root() != hashes.Root() {
			t.Errorf("the root of %d bytes differs", size)
		}
	}
}

func TestOnlyABoxCanSpellAPartsName(t *testing.T) {
	place := PartPlace{Piece: 10_000, Offset: MaxVersionBytes - 1}
	for _, whole := range []Name{"b/k", Name("b/k").WithQuery("?a")} {
		part := whole.Part(place)
		got, ok := part.Place()
		_, err := ParseName(string(part))
		if got != place || !ok || part.Whole() != whole || CheckStoredName(part) != nil || err == nil {
			t.Errorf("%q is at %v, and parses with %v", part, got, err)
		}
		if CheckStoredName(part+"x") == nil {
			t.Errorf("%q passes with a letter more", part)
		}
	}
}
