package rules

import (
	"slices"

	"harborline.example/tidewater/internal/object"
)

// maxJoins bounds the search, to about a second for the largest version. It covers two copies that differ in twelve chunks.
const maxJoins = 1 << 12

// JoinHashes finds a version's chunk hashes from those of some damaged copies, or gives nil. Nothing says which copy
// is right where they differ, so it tries each choice against the version's root.
func JoinHashes(rec object.Record, copies []object.ChunkHashes) object.ChunkHashes {
	choices := make([][]object.Hash, rec.Chunks())
	joins := 1
	for index := range choices {
		for _, hashes := range copies {
			hash, found := hashes.At(index)
			if found && !slices.Contains(choices[index], hash) {
				choices[index] = append(choices[index], hash)
			}
		}
		joins = min(maxJoins, joins*len(choices[index]))
	}
	var joined object.ChunkHashes
	for number := range joins {
		joined = joined[:0]
		for _, options := range choices {
			joined = append(joined, options[number%len(options)][:]...)
			number /= len(options)
		}
		if rec.Matches(joined) {
			return joined
		}
	}
	return nil
}
