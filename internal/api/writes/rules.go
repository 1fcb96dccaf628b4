package writes

import (
	"cmp"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// A commit is the last version that this box has made of a name.
type commit struct {
	version object.Version
	place   api.Place
	// isAnswered says that its client was still waiting when it had committed.
	isAnswered bool
}

// unansweredFence is for a write whose client has left, and whose connection was last seen open at a position.
// It lets the write replace the box's last commit too, if nobody waited for that either, and it was sent first.
func unansweredFence(seenOpen object.Version, own api.Place, last commit) object.Fence {
	if !last.isAnswered && last.place.Before(own) {
		return object.Fence{Position: max(seenOpen, last.version)}
	}
	return object.Fence{Position: seenOpen}
}

// A phase is where a write stands among its name's at one box.
type phase uint8

const (
	notInLine  phase = iota // its bytes are still to be saved, or it has had its turn
	inLine                  // it is ready to commit
	committing              // it may be on its way to the ledger
)

// nextToCommit chooses among a name's writes, which are in the order of their arrival. It gives the one that is committing, or else the
// first in line whose client waits. Failing that it gives the last that was sent, so that a burst of unanswered writes takes few commits.
func nextToCommit(turns []*Turn) *Turn {
	var awaited, unanswered *Turn
	for _, t := range turns {
		switch {
		case t.phase == committing:
			return t
		case t.phase == notInLine:
		case !t.hasLeft.Load():
			awaited = cmp.Or(awaited, t)
		case unanswered == nil || !t.place.Before(unanswered.place):
			unanswered = t
		}
	}
	return cmp.Or(awaited, unanswered)
}

// awaitedInLine counts the writes that will each need a commit. Unanswered ones need only one between them.
func awaitedInLine(turns []*Turn) (count int) {
	for _, t := range turns {
		if t.phase != notInLine && !t.hasLeft.Load() {
			count++
		}
	}
	return count
}
