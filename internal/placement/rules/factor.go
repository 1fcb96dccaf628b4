package rules

// maxFactors bounds a table of sites or folders. Further ones are taken to be average.
const maxFactors = 4096

// A factor is how many first reads came to the prospects that share some trait, against how
// many would have come had the trait made no difference.
type factor struct {
	came, expected float64
	value          float64 // as of the last sweep
}

// factors are those for each value of one trait.
type factors[Trait comparable] struct {
	// doubt is how many first reads it takes to move a factor halfway from 1 to what they suggest.
	doubt float64
	// relative tables compare each value with the table's average, so that an error in an
	// earlier table isn't corrected over again by each later one.
	relative bool
	of       map[Trait]*factor
	overflow factor
}

func newFactors[Trait comparable](doubt float64, relative bool) *factors[Trait] {
	return &factors[Trait]{doubt: doubt, relative: relative, of: map[Trait]*factor{}, overflow: factor{value: 1}}
}

func (t *factors[Trait]) get(trait Trait) *factor {
	f := t.of[trait]
	if f == nil {
		if len(t.of) == maxFactors {
			return &t.overflow
		}
		f = &factor{value: 1}
		t.of[trait] = f
	}
	return f
}

// settle fades the counts by keep, and works the values out again.
func (t *factors[Trait]) settle(keep float64) {
	scale := 1.0
	if t.relative {
		var came, expected float64
		for _, f := range t.of {
			came, expected = came+f.came, expected+f.expected
		}
		if expected > 0 {
			scale = came / expected
		}
	}
	for _, f := range t.of {
		f.value = (f.came + t.doubt) / (f.expected*scale + t.doubt)
		f.came, f.expected = f.came*keep, f.expected*keep
	}
}
