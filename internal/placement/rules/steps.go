package rules

import (
	"cmp"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"harborline.example/tidewater/internal/object"
)

// A map's tiles, a film's segments and a book's pages have numbers in their names, and readers move through them in steps: one
// across, one on, or up to the tile at half the column and row. Which name follows which would take far too long to learn.
// But a step holds for all the names of a pattern, so a few dozen reads teach it.

const (
	// A box knows the steps of maxPatterns, at 40 KB each. It watches maxUnproven more, until they have shown leastNames.
	maxPatterns = 64
	maxUnproven = 1024
	leastNames  = 4
	// MaxGuesses bounds what one batch of reads can have looked up and sent.
	MaxGuesses = 64
	// BurstTime gathers the reads that one view of a map makes, so that a name beside several of them stands out.
	BurstTime = 30 * time.Millisecond
)

// A Guess is a name that may be read soon, if it exists.
type Guess struct {
	Name object.Name
	// Strength adds up how often readers take each of the steps that lead to it. A lead learns what chance that stands for.
	Strength float32
}

// An unproven pattern has had few names, as those with a hash in them do.
type unproven struct {
	last  coordinates
	names int
}

// Steps is one box's knowledge of how its clients move from name to name. It is not safe for concurrent use.
type Steps struct {
	patterns *simplelru.LRU[uint64, *pattern]
	unproven *simplelru.LRU[uint64, unproven]
}

// NewSteps makes a Steps that knows nothing.
func NewSteps() *Steps {
	return &Steps{patterns: newLRU[uint64, *pattern](maxPatterns), unproven: newLRU[uint64, unproven](maxUnproven)}
}

func newLRU[K comparable, V any](size int) *simplelru.LRU[K, V] {
	lru, _ := simplelru.NewLRU[K, V](size, nil) // every size is a positive constant
	return lru
}

// A departure is a name that was just read, in the notation that predicts best.
type departure struct {
	numberedName
	pattern *pattern
}

// A destination is where steps from one or more departures lead.
type destination struct {
	place
	from     *departure
	strength float32
}

// Read learns from names that clients have read at about one moment, and guesses the next, strongest first.
func (s *Steps) Read(names []object.Name, now time.Duration) (guesses []Guess) {
	var departures []departure
	for _, name := range names {
		if d, ok := s.learn(name, now); ok {
			departures = append(departures, d)
		}
	}
	for _, d := range destinations(departures) {
		if len(guesses) == MaxGuesses {
			break
		}
		if d.from.pattern.hasVisited(d.place, now) {
			continue
		}
		if name, ok := d.from.with(d.numbers, d.from.pattern.widths); ok {
			guesses = append(guesses, Guess{Name: name, Strength: d.strength})
		}
	}
	return guesses
}

// learn shows a name to its pattern in each notation. It reports false if none has steps, or the name was only just read before.
func (s *Steps) learn(name object.Name, now time.Duration) (best departure, ok bool) {
	for _, n := range notations {
		numbered, isNumbered := n.read(name)
		if !isNumbered {
			continue
		}
		p := s.patternOf(&numbered)
		if p != nil && p.visit(&numbered, now) && len(p.usual) > 0 && (!ok || p.reach > best.pattern.reach) {
			best = departure{numberedName: numbered, pattern: p}
			ok = true
		}
	}
	return best, ok
}

// patternOf is nil until the pattern has shown several names.
func (s *Steps) patternOf(name *numberedName) *pattern {
	key := name.pattern()
	if p, ok := s.patterns.Get(key); ok {
		return p
	}
	seen, _ := s.unproven.Get(key)
	if seen.last != name.numbers {
		seen = unproven{last: name.numbers, names: seen.names + 1}
	}
	if seen.names < leastNames {
		s.unproven.Add(key, seen)
		return nil
	}
	p := &pattern{}
	s.unproven.Remove(key)
	s.patterns.Add(key, p)
	return p
}

// destinations takes the usual steps from each departure, and lists the places that are worth a guess, strongest first.
func destinations(departures []departure) (found []destination) {
	most := 0
	for i := range departures {
		most += len(departures[i].pattern.usual)
	}
	index := make(map[place]int, most)
	found = make([]destination, 0, most)
	for i := range departures {
		from := &departures[i]
		text := from.text(0)
		for _, usual := range from.pattern.usual {
			to := place{text: text, numbers: usual.from(from.numbers)}
			at, ok := index[to]
			if !ok {
				at = len(found)
				index[to] = at
				found = append(found, destination{place: to, from: from})
			}
			found[at].strength += usual.taken
		}
	}
	found = slices.DeleteFunc(found, func(d destination) bool { return d.strength < leastStrength })
	slices.SortStableFunc(found, func(a, b destination) int { return cmp.Compare(b.strength, a.strength) })
	return found
}
