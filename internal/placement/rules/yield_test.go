package rules

import (
	"math"
	"testing"

	"harborline.example/tidewater/internal/object"
)

func TestWhatASiteMateTakesAheadIsChargedAtTheLeadUntilTheMateReadsIt(t *testing.T) {
	p := piece(1, 1)
	l := newLead(math.MaxInt)
	l.Read(Reading{Piece: p, Chunks: whole, Ahead: whole}, func() Facts { return factsOf(p) }, 0)
	l.offer(p)
	if a := l.Account(); a.Wasted != object.PieceBytes || a.Needed != 0 {
		t.Errorf("a guess left the account at %+v", a)
	}
	l.Hold(p, 0) // the mate's copy outlasts the lead's

	mate := newLead(math.MaxInt)
	facts := factsOf(p)
	facts.Lead = false
	mate.List(facts, 0)
	mate.charge(mate.find(p), whole, ForNextRange)
	for range 2 {
		l.Redeemed(p, mate.Read(Reading{Piece: p, Chunks: object.Only(0), ByClient: true}, nil, 0).Redeemed)
	}
	want := Yield{Ahead: object.PieceBytes, Read: object.ChunkBytes}
	if l.Yields[ForNextRange] != want || mate.Yields != (Yields{}) {
		t.Errorf("after one chunk was read, the lead counts %v and its mate %v", l.Yields, mate.Yields)
	}
}

func TestAnOrdersBytesAreWasteUnlessTheyAreReadWhileTheyAreHere(t *testing.T) {
	l := newLead(math.MaxInt)
	for v := 1; v <= 3; v++ {
		l.Ordered(factsOf(piece(v, 0)), whole, 0)
		l.offer(piece(v, 0))
	}
	l.read(piece(1, 0), true)
	l.Hold(piece(2, 0), 0)
	l.read(piece(2, 0), true)
	want := Yield{Ahead: 3 * object.PieceBytes, Read: object.PieceBytes}
	if l.Yields[ForOrder] != want || l.account.Wasted != 2*object.PieceBytes {
		t.Errorf("orders yielded %+v, and the account is %+v", l.Yields[ForOrder], l.Account())
	}
}
