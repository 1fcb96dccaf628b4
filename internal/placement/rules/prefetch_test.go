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

func TestAFirstFillIsForgivenAtThePaceOfReadsUntilTheDiskIsFullOrHasHadItsShare(t *testing.T) {
	const diskBytes = 400 * firstFillPerRead
	for name, test := range map[string]struct{ room, reads, forgiven int }{
		"just started":   {room: math.MaxInt, reads: readsBeforeFirstFill},
		"ten reads more": {room: math.MaxInt, reads: readsBeforeFirstFill + 10, forgiven: 10 * firstFillPerRead},
		"never full":     {room: math.MaxInt, reads: 1000, forgiven: firstFillShare * diskBytes},
		"full":           {room: 1, reads: 1000},
	} {
		before := newLead(test.room)
		before.BeginFirstFill(diskBytes)
		before.read(piece(1, 0), true)
		before.read(piece(2, 0), true)
		before.account.Wasted = diskBytes
		l := newLead(test.room) // a restart changes nothing
		l.BeginFirstFill(diskBytes)
		l.Restore(before.Save(0).Encode(), 0)
		for l.Reads() < int64(test.reads) {
			l.Read(Reading{Piece: piece(1, 0)}, nil, 0)
		}
		if forgiven := diskBytes - int(l.Account().Wasted); forgiven != test.forgiven {
			t.Errorf("%s: %d bytes were forgiven, and %d should have been", name, forgiven, test.forgiven)
		}
	}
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
