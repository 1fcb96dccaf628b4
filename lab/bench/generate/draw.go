package generate

import (
	"math"
	"math/rand/v2"
	"sort"
)

// weights draws an index in proportion to its weight. It holds running totals.
type weights []float64

func weigh(n int, weight func(i int) float64) weights {
	w := make(weights, n)
	total := 0.0
	for i := range w {
		total += weight(i)
		w[i] = total
	}
	return w
}

func zipf(n int, exponent float64) weights {
	return weigh(n, func(i int) float64 { return math.Pow(float64(i+1), -exponent) })
}

func (w weights) draw(rng *rand.Rand) int { return w.at(rng.Float64()) }

// at is the index that the quantile q, in [0, 1), falls on.
func (w weights) at(q float64) int { return sort.SearchFloat64s(w, q*w[len(w)-1]) }

func oneOf[T any](rng *rand.Rand, choices ...T) T { return choices[rng.IntN(len(choices))] }

func between(rng *rand.Rand, low, high float64) float64 { return low + rng.Float64()*(high-low) }

// habit is a number in [0, 1) that is always the same for one pair, such as a rider and a site.
// It stands in for a table of millions of riders' habits.
func habit(a, b int) float64 {
	return float64(rand.NewPCG(uint64(a), uint64(b)).Uint64()>>11) / (1 << 53)
}

// ramp goes from 0 at from to 1 at to, and is flat outside.
func ramp(t, from, to float64) float64 { return min(1, max(0, (t-from)/(to-from))) }
