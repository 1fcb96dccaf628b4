package writes

import (
	"cmp"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/contact"
	"harborline.example/tidewater/internal/object"
)

// A commit is the last version that this box has made of a name.
type commit struct {
	version object.Version
	place   api.Place
	// isAnswered says that its client was still waiting when it had committed.
	isAnswered bool
	// mayBeAnswered says that the box could not tell.
	mayBeAnswered bool
	// heard is when its request reached the box, and limit was its api.Peer's.
	heard time.Time
	limit object.Version
	// run is the series of commits that this one ends, all but the last of them unanswered.
	run run
}

// A run is a series of one box's commits of a name, each of which replaced the one before. A write
// that follows the last of them comes after them all, and after whatever the first replaced.
type run struct {
	// replaced is the version that the first replaced.
	replaced object.Version
	// latest is the last of their places.
	latest api.Place
}

// isUnansweredFor reports whether a write at a place may take it that nobody waited for the commit.
// One that may have been answered gives way only to the next on its own connection.
func (c commit) isUnansweredFor(next api.Place) bool {
	return !c.isAnswered && (!c.mayBeAnswered || c.place.Opened.Equal(next.Opened))
}

// runAfter gives the run that a write at a place ends, by replacing a version.
func runAfter(last commit, replaced object.Version, own api.Place) run {
	if last.version == 0 || last.version != replaced || !last.isUnansweredFor(own) {
		return run{replaced: replaced, latest: own}
	}
	if last.run.latest.Before(own) {
		last.run.latest = own
	}
	return last.run
}

// heldUpFence is for a write whose client seems to wait, but which an outage has given a limit. It lets the write replace the box's last
// commit too, if that could replace no more itself, and came too soon to have been sent in this one's place.
func heldUpFence(limit object.Version, heard time.Time, last commit) object.Fence {
	if last.limit <= limit && last.heard.Sub(heard) < contact.ShortestOutage {
		limit = max(limit, last.version)
	}
	return object.Fence{Position: limit, IsAwaited: true}
}

// unansweredFence is for a write whose client has left, and whose connection was last seen open at
// a position. It lets the write replace the box's last run too, if nobody waited for any of that,
// all of it was sent first, and it began on a version that this write could have replaced itself.
// An earlier write's client may have stayed longer, and so have replaced what this one may not.
func unansweredFence(seenOpen object.Version, own api.Place, last commit) object.Fence {
	if last.isUnansweredFor(own) && last.run.latest.Before(own) && last.run.replaced <= seenOpen {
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
