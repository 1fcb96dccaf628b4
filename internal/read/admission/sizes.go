package admission

import "math/bits"

const (
	// At most about one in sparedShare of the reads that face refusal is spared. At eight times a box's
	// capacity that is under a quarter of the reads that it can answer, and they are the smallest.
	sparedShare = 32
	// sizesRemembered is a fraction of a second of refusing, and enough that a few small reads in a row are still few.
	sizesRemembered = 2048
)

// sizes counts the reads that have lately faced refusal, by the power of two of their bytes. The zero value has seen none.
type sizes struct {
	counts [65]int
	total  int
}

// add counts a read. The older ones count for less and less.
func (s *sizes) add(bytes int64) {
	if s.total >= sizesRemembered {
		s.total = 0
		for class := range s.counts {
			s.counts[class] /= 2
			s.total += s.counts[class]
		}
	}
	s.counts[sizeClass(bytes)]++
	s.total++
}

// amongSmallest reports whether nearly all the reads were larger than this. It goes by rank, and
// not by a mean, so that a few huge reads can't make a flood of middling ones look small.
func (s *sizes) amongSmallest(bytes int64) bool {
	noLarger := 0
	for _, count := range s.counts[:sizeClass(bytes)+1] {
		noLarger += count
	}
	return noLarger*sparedShare <= s.total
}

func sizeClass(bytes int64) int { return bits.Len64(uint64(bytes)) }
