package roster

import "slices"

// Score is how strongly name is drawn to key under rendezvous hashing. It is the
// same on every box, so boxes agree on who does what without talking.
func Score[Name ~string](name Name, key uint64) uint64 { return HashOf(name).Score(key) }

// A NameHash is the part of a Score that is the same for every key.
type NameHash uint64

// HashOf is FNV-1a.
func HashOf[Name ~string](name Name) NameHash {
	const (
		fnvOffset = 14695981039346656037
		fnvPrime  = 1099511628211
	)
	h := uint64(fnvOffset)
	for i := range len(name) {
		h = (h ^ uint64(name[i])) * fnvPrime
	}
	return NameHash(h)
}

// Score adds SplitMix64's finaliser, so that neighbouring keys scatter.
func (name NameHash) Score(key uint64) uint64 {
	h := uint64(name) + key*0x9e3779b97f4a7c15
	h = (h ^ h>>30) * 0xbf58476d1ce4e5b9
	h = (h ^ h>>27) * 0x94d049bb133111eb
	return h ^ h>>31
}

// Pick returns the n members with the highest Score for key, best first.
func Pick(members []Member, key uint64, n int) []Member { return pickAmong(members, nil, key, n) }

// pickAmong is Pick among the members that are eligible, or all if that is nil.
func pickAmong(members []Member, eligible func(Member) bool, key uint64, n int) []Member {
	best := make([]Member, 0, n+1)
	scores := make([]uint64, 0, n+1)
	for _, m := range members {
		score := Score(m.Box, key)
		at := len(best)
		for at > 0 && scores[at-1] < score {
			at--
		}
		if at < n && (eligible == nil || eligible(m)) {
			best = slices.Insert(best, at, m)
			scores = slices.Insert(scores, at, score)
			best = best[:min(n, len(best))]
			scores = scores[:min(n, len(scores))]
		}
	}
	return best
}
