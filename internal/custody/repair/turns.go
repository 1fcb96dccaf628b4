package repair

import (
	"cmp"
	"errors"
	"slices"

	"harborline.example/tidewater/internal/roster"
)

// A copy takes as long as its recipient's link does, and keeps a turn meanwhile. So a recipient is given another
// turn only while it has fewer than are left over. One alone gets half of them, and each of two a third.
// A version whose recipient has its share waits in line for that box, which takes no turn and sends nothing.

// pressingLeeway is how many more turns count as left over for a pressing version. Otherwise it would wait for a long copy to end.
const pressingLeeway = 4

// errInLine ends a turn whose version must wait in line.
var errInLine = errors.New("the box that is to make the copy has its share of this box's turns")

// shares counts the turns that each recipient has. Repairer.mu guards it.
type shares struct {
	of    map[roster.Box]int
	total int
}

// hasRoom is true of "", which is no recipient.
func (s *shares) hasRoom(box roster.Box, isPressing bool) bool {
	leftOver := maxReconciling - s.total
	if isPressing {
		leftOver += pressingLeeway
	}
	return box == "" || s.of[box] < leftOver
}

func (s *shares) add(box roster.Box, turns int) {
	if box == "" {
		return
	}
	s.total += turns
	s.of[box] += turns
	if s.of[box] == 0 {
		delete(s.of, box)
	}
}

// A turn is one step of work on a version. It has the version's claim.
type turn struct {
	dueVersion
	changes int // of the work item, as the turn began
	release func()
	// awaited is the recipient that the version was in line for. It is charged to the end, or its whole line would be let in.
	// asked is any other that is being asked now, and wanted is one that had its share.
	awaited, asked, wanted roster.Box
	// isDetour is set once it has given up on a box that may still be fetching, and so has its kind's place among the detours.
	isDetour bool
}

// charge counts a turn toward a recipient's share, or returns errInLine.
func (rp *Repairer) charge(t *turn, box roster.Box) error {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	rp.shares.add(t.asked, -1)
	t.asked = ""
	if box == t.awaited {
		return nil
	}
	if !rp.shares.hasRoom(box, t.isPressing()) {
		t.wanted = box
		return errInLine
	}
	t.asked = box
	rp.shares.add(box, 1)
	return nil
}

// An agenda has the versions that are due, by the recipient that each is in line for, if any. Each line is in order of risk.
type agenda map[roster.Box][]dueVersion

type dueVersion struct {
	h      *holding
	copies int // at other boxes that answer
}

// isPressing is true of a last copy, and of one that is over as soon as it has begun.
func (v dueVersion) isPressing() bool { return v.copies == 0 || sizeClass(v.h.size) == 0 }

// next takes the version that is most at risk, of those whose recipients have room.
func (a agenda) next(s *shares) (first *dueVersion, recipient roster.Box) {
	for box, line := range a {
		if s.hasRoom(box, line[0].isPressing()) && (first == nil || byRisk(line[0], *first) < 0) {
			first = &line[0]
			recipient = box
		}
	}
	if first == nil {
		return nil, ""
	}
	a[recipient] = a[recipient][1:]
	if len(a[recipient]) == 0 {
		delete(a, recipient)
	}
	return first, recipient
}

func (a agenda) rank() {
	for _, line := range a {
		slices.SortFunc(line, byRisk)
	}
}

// byRisk puts first those with the fewest copies, and then the small.
func byRisk(a, b dueVersion) int {
	return cmp.Or(a.copies-b.copies, cmp.Compare(a.h.size, b.h.size))
}

// startTurn claims the next version on the agenda. It returns nil if all that are left must wait.
func (rp *Repairer) startTurn(due agenda) *turn {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	for rp.turns < maxReconciling {
		v, recipient := due.next(&rp.shares)
		if v == nil {
			break
		}
		h := v.h
		item := rp.work[h.version]
		if item == nil || rp.copies[h.version] != h || rp.claims[h.version] != nil {
			continue // it is settled, or other work has it
		}
		rp.turns++
		rp.shares.add(recipient, 1)
		return &turn{dueVersion: *v, changes: item.changes, release: rp.claimLocked(h.version), awaited: recipient}
	}
	return nil
}

func (rp *Repairer) endTurn(t *turn) {
	t.release()
	if t.isDetour {
		<-rp.detours.placeFor(t.dueVersion)
	}
	rp.mu.Lock()
	defer rp.mu.Unlock()
	rp.turns--
	rp.shares.add(t.awaited, -1)
	rp.shares.add(t.asked, -1)
	wake(rp.turnEnded)
}
