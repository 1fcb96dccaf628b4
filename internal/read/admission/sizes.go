package admission

import "math/bits"

const (
	// At most about one in sparedShare of the reads that can't enter at once is spared. At eight times a box's
	// capacity that is under a quarter of the reads that it can answer, and they are the smallest.
	sparedShare = 32
	// sizesRemembered is a fraction of a second of refusing, and enough that a few small reads in a row are still few.
	sizesRemembered = 2048
)

// sizes counts the reads that have lately had to wait or be refused, by the power of two of their bytes. The zero value has seen none.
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

// sparedBelow is a size that nearly all the reads have reached. It goes by rank, and
// not by a mean, so that a few huge reads can't make a flood of middling ones look small.
func (s *sizes) sparedBelow() (bytes int64) {
	noLarger := 0
	for class, count := range s.counts {
		noLarger += count
		if noLarger*sparedShare > s.total {
			return 1 << class >> 1
		}
	}
	return 0
}

func sizeClass(bytes int64) int { return bits.Len64(uint64(bytes)) }
