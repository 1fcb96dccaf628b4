package chart

import (
	"math"
	"strconv"
)

// An Axis fits itself to the lines. A linear one starts at zero.
type Axis struct {
	Label string
	Log   bool
	// Ticks replace the round numbers that would be chosen.
	Ticks []Mark
}

// A scale turns values into places in the drawing.
type scale struct {
	log       bool
	low, high float64
	from, to  float64
	ticks     []Mark
}

// fit spans the finite values. With roundUp, a linear axis ends on a tick.
func (a Axis) fit(values []float64, from, to float64, roundUp bool) scale {
	s := scale{log: a.Log, low: math.Inf(1), from: from, to: to}
	for _, v := range values {
		if v > 0 && !math.IsInf(v, 0) {
			s.low = min(s.low, v)
			s.high = max(s.high, v)
		}
	}
	if s.high == 0 {
		s.low = 1
		s.high = 1
	}
	tick := func(v float64) { s.ticks = append(s.ticks, Mark{v, strconv.FormatFloat(v, 'f', -1, 32)}) }
	if a.Log {
		first := math.Floor(math.Log10(s.low))
		last := max(first+1, math.Ceil(math.Log10(s.high)))
		s.low = math.Pow(10, first)
		s.high = math.Pow(10, last)
		for e := first; e <= last; e++ {
			tick(math.Pow(10, e))
			if e < last && last-first <= 4 {
				tick(3 * math.Pow(10, e))
			}
		}
	} else {
		step := roundStep(s.high / 6)
		s.low = 0
		if roundUp {
			s.high = step * math.Ceil(s.high/step)
		}
		for i := 0.0; i*step <= s.high*1.001; i++ {
			tick(i * step)
		}
	}
	if a.Ticks != nil {
		s.ticks = nil
		for _, t := range a.Ticks {
			if s.low <= t.At && t.At <= s.high {
				s.ticks = append(s.ticks, t)
			}
		}
	}
	return s
}

// roundStep is the least of 1, 2, 5, 10, 20… (or their tenths) that is at least v.
func roundStep(v float64) float64 {
	unit := math.Pow(10, math.Floor(math.Log10(v)))
	for _, m := range []float64{1, 2, 5} {
		if m*unit >= v {
			return m * unit
		}
	}
	return 10 * unit
}

func (s scale) place(v float64) float64 {
	v = min(s.high, max(s.low, v))
	share := (v - s.low) / (s.high - s.low)
	if s.log {
		share = math.Log(v/s.low) / math.Log(s.high/s.low)
	}
	return s.from + share*(s.to-s.from)
}
