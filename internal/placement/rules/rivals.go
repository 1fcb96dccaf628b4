package rules

import "math"

// A Rival is another way to rank copies, from the literature, for the model to set against the forecast.
type Rival string

const (
	// LRU keeps what was read last.
	LRU Rival = "lru"
	// GDSF is greedy-dual-size-frequency: count times cost over size, above an inflation that each eviction raises.
	GDSF Rival = "gdsf"
	// TinyLFU ranks by a count that is halved now and then, over size, and admits only what beats its victim.
	TinyLFU Rival = "tinylfu"
	// HitDensity is the forecast's reads for each byte, whatever they cost: LHD, with more traits.
	HitDensity Rival = "lhd"
	// Fading is the rule that the forecast replaced: the cost saved so far, with a half-life. Here that is in reads.
	Fading Rival = "fading"
	// Unlearned is the forecast with no corrections.
	Unlearned Rival = "unlearned"
)

// rivalWorth gives a rival's rank in place of the forecast's. Prefetching still goes by the forecast's chance, and a
// prefetched piece counts as having had one read.
func (t *Table) rivalWorth(e *entry, a appraisal, start, rate float64, worth Worth) Worth {
	reads, bytes := float64(e.reads)+float64(oneIf(e.unread != 0 || e.held == 0)), float64(max(e.bytes, 4096))
	if e.superseded {
		reads /= 16
	}
	saved := float64(a.trip.saved(int64(e.bytes), start, t.slow))
	switch quiet := float64(t.clock - max(e.read, e.hintedAt, e.born)); t.Rival {
	case LRU:
		return Worth(1 / (1 + quiet))
	case GDSF:
		if e.held == 0 {
			e.inflation = t.inflation
		}
		return e.inflation + Worth(reads*saved/bytes)
	case TinyLFU:
		return Worth(reads / bytes)
	case HitDensity:
		return Worth(rate / bytes)
	case Fading:
		return Worth(reads * math.Exp2(-quiet*8/t.memory()) * saved / bytes)
	}
	return worth
}
