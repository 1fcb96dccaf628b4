package rules

import (
	"math"
	"time"

	"harborline.example/tidewater/internal/object"
)

// A box that guesses at a read can't tell what its site already has. Popular pieces make its guesses look good, and those
// are here anyway. So the lead takes a guess's strength only as a grade, and learns each grade's chance from the pieces that it lacked.

const (
	// Grades begin at leastStrength, below which no guess is passed on. At a chance of that, a wait that is saved wastes seven starts.
	leastStrength     = 1.0 / 8
	grades            = 10
	gradesPerDoubling = 2
	// A grade's record begins as if priorGuesses had come true as often as their strength says.
	priorGuesses = 8
)

// isGuess reports whether the hint comes to the lead from a site-mate, with a strength.
func (h Hint) isGuess() bool { return h == Arriving || h == NextName }

func strengthOf(grade uint8) float64 {
	return leastStrength * math.Exp2(float64(grade)/gradesPerDoubling)
}

// Guessed takes a site-mate's guess that a read will begin with these chunks. NextPrefetch says if it pays to fetch them.
func (t *Table) Guessed(f Facts, hint Hint, chunks object.ChunkSet, strength float64, now time.Duration) {
	e := t.enter(f, now)
	grade := uint8(0)
	for grade+1 < grades && strength >= strengthOf(grade+1) {
		grade++
	}
	isHereAnyway := chunks&^e.held == 0 && e.unread == 0
	known, _ := t.hints.outlook(t, e)
	// A hint that has had the piece fetched keeps the credit for it.
	if isHereAnyway || known > 0 && e.unread != 0 || known >= t.hints.guessChance(hint, grade) {
		return
	}
	t.Expect(f, hint, chunks, now)
	t.hints.Grades[hint][grade].give(kindKeeps)
	e.grade = grade
	t.propose(e)
}

func (h *hints) guessChance(hint Hint, grade uint8) float64 {
	past := h.Grades[hint][grade]
	prior := min(1, strengthOf(grade+1))
	return min(1, (float64(past.Followed)+priorGuesses*prior)/(float64(past.Given)+priorGuesses))
}
