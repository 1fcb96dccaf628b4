package rules

import (
	"math/rand/v2"
	"time"
)

// lessonsPerSecond is more than the forecast can use: each weight remembers only a few thousand.
// A lesson is most of what a read costs the table, and writes to memory that every core then has to fetch again.
const lessonsPerSecond = 2000

// A sampler picks the reads that the forecast learns from: all of them, unless the box is very busy. The counts miss none.
type sampler struct {
	// second is the latest, and reads and readsBefore count its own and those of the one before.
	second             time.Duration
	reads, readsBefore int
}

// takes draws by lot, since every nth read could be the same piece of each download.
func (s *sampler) takes(now time.Duration, random *rand.Rand) bool {
	if second := now / time.Second; second > s.second {
		s.readsBefore = s.reads * oneIf(second == s.second+1)
		s.reads = 0
		s.second = second
	}
	s.reads++
	return s.readsBefore <= lessonsPerSecond || random.IntN(s.readsBefore) < lessonsPerSecond
}
