package figures

import (
	"math"
	"slices"
	"sort"
	"time"
)

// samples are times, kept exactly and at four bytes each, with a count of those that never ended.
type samples struct {
	micros []uint32
	failed int
	sorted bool
}

func (s *samples) add(d time.Duration, ok bool) {
	if ok {
		s.micros = append(s.micros, uint32(min(max(0, d.Microseconds()), math.MaxUint32)))
		s.sorted = false
	} else {
		s.failed++
	}
}

func (s *samples) addAll(more *samples) {
	s.micros = append(s.micros, more.micros...)
	s.failed += more.failed
	s.sorted = false
}

func (s *samples) count() int { return len(s.micros) + s.failed }

// upTo counts the samples of at most that many microseconds.
func (s *samples) upTo(micros int) int {
	if !s.sorted {
		slices.Sort(s.micros)
		s.sorted = true
	}
	return sort.Search(len(s.micros), func(i int) bool { return int(s.micros[i]) > micros })
}

// A union is several sets of samples taken as one, without copying them.
type union []*samples

func (u union) counts() (all, failed int) {
	for _, s := range u {
		all += s.count()
		failed += s.failed
	}
	return all, failed
}

// rank finds a percentile, given in thousandths, by nearest rank. ok is false if it falls on a failure.
func (u union) rank(thousandths int) (micros int, ok bool) {
	all, failed := u.counts()
	rank := (all*thousandths + 999) / 1000
	if all == 0 || rank > all-failed {
		return math.MaxUint32, false
	}
	return sort.Search(math.MaxUint32, func(micros int) bool {
		below := 0
		for _, s := range u {
			below += s.upTo(micros)
		}
		return below >= rank
	}), true
}

func (u union) percentile(thousandths int) Ms {
	if micros, ok := u.rank(thousandths); ok {
		return new(float64(micros) / 1000)
	}
	return nil
}

func (u union) mean() Ms {
	var sum, n int64
	for _, s := range u {
		for _, micros := range s.micros {
			sum += int64(micros)
			n++
		}
	}
	if n == 0 {
		return nil
	}
	return new(math.Round(float64(sum)/float64(n)*1000) / 1e6)
}

func (u union) waits() Waits {
	return Waits{Mean: u.mean(), P50: u.percentile(500), P99: u.percentile(990), P999: u.percentile(999)}
}

func (u union) times() Times {
	return Times{P50: u.percentile(500), P99: u.percentile(990), Max: u.percentile(1000)}
}
