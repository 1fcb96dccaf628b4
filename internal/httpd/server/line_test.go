package server

import (
	"testing"

	"harborline.example/tidewater/internal/object"
)

// numbered is a line whose connections are told apart by their fences.
type numbered struct {
	*line
	last object.Version
}

func (l *numbered) arrive(count int) {
	for range count {
		l.last++
		l.join(pendingConn{fence: l.last})
	}
}

func (l *numbered) next() object.Version {
	n, _ := l.take()
	return n.fence
}

func TestAShortLineIsServedInOrder(t *testing.T) {
	l := numbered{line: newLine()}
	l.arrive(longLine - 1)
	for want := range object.Version(longLine - 1) {
		if got := l.next(); got != want+1 {
			t.Fatalf("number %d was begun in place %d", got, want+1)
		}
	}
}

func TestEveryRiderWhoComesAfterABurstPassesIt(t *testing.T) {
	const burst = 4000
	const riders = 30
	l := numbered{line: newLine()}
	l.arrive(burst + riders) // they come before the box has begun anyone
	passed := 0
	for range 2*ebbTurns + 2*riders {
		if l.next() > burst {
			passed++
		}
	}
	if passed != riders {
		t.Fatalf("%d of %d riders passed the burst", passed, riders)
	}
	for range 100 {
		l.arrive(1)
		if got := max(l.next(), l.next(), l.next()); got != l.last {
			t.Fatalf("one of a trickle waited for more than three turns")
		}
	}
}

func TestALastingFloodPassesTheLineOnlyOnceInEightTurns(t *testing.T) {
	const standing = 1000
	const turns = 800
	l := numbered{line: newLine()}
	l.arrive(standing)
	passed := 0
	for range turns {
		l.arrive(1)
		if l.next() > standing {
			passed++
		}
	}
	if passed != turns/turnsPerPass {
		t.Errorf("%d passed in %d turns", passed, turns)
	}
}
