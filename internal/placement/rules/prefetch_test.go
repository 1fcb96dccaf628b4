package rules

import (
	"math"
	"testing"

	"harborline.example/tidewater/internal/object"
)

// guess reports whether a guess at a new piece has it prefetched.
func (l *lead) guess(p object.Piece, strength float64) bool {
	l.Guessed(factsOf(p), NextName, whole, strength, l.now)
	_, ok := l.NextPrefetch()
	if ok {
		l.offer(p)
	}
	return ok
}

func TestALeadLearnsWhichStrengthOfGuessComesTrue(t *testing.T) {
	const (
		honest   = 0.3
		boastful = 2.0
	)
	l := newLead(math.MaxInt)
	for v := 1; v < 1000; v += 2 {
		l.guess(piece(v, 0), honest)
		l.guess(piece(v+1, 0), boastful)
		l.read(piece(v, 0), true)
	}
	l.Guessed(factsOf(piece(2000, 0)), NextName, whole, honest, l.now)
	l.Guessed(factsOf(piece(2001, 0)), NextName, whole, boastful, l.now)
	l.Guessed(factsOf(piece(2002, 0)), NextName, whole, math.NaN(), l.now)
	if best, _ := l.NextPrefetch(); best.Piece != piece(2000, 0) {
		t.Errorf("it prefetched %v first", best)
	}
}
