package rules

import (
	"time"

	"harborline.example/tidewater/internal/roster"
)

// AnswerLifetime is how long a count stays good. Safety against rivals doesn't depend on it;
// it narrows the window in which a witness's disk can be lost unnoticed.
const AnswerLifetime = 20 * time.Second

// DeleteWithin is how soon after its witnesses' last word a deletion must begin. On a slow disk, many wait their turn for longer.
const DeleteWithin = time.Second

// A CopyState is what a box says about its own floor copy of a version. The numbers are on the wire.
type CopyState uint8

const (
	// Unsure: its ledger hasn't reached the version, or its disk has stalled, so it can't say.
	Unsure CopyState = iota
	// Lacks: it has no copy.
	Lacks
	// Rotten: it has a file whose bytes are wrong.
	Rotten
	// Holds: it vouches for its copy.
	Holds
	_ // is retired
	// SteppedBack: it has a copy that it may delete at any moment.
	SteppedBack
	// Silent is never said: it stands for a holder that didn't answer.
	Silent
)

// Vouches reports whether a box with this state counts toward the floor.
func (s CopyState) Vouches() bool { return s == Holds }

// Has reports whether a box with this state has the bytes.
func (s CopyState) Has() bool { return s.Vouches() || s == SteppedBack }

// IsUnknown reports whether a box with this state has not accounted for its copy. That is borne only for a Grace.
func (s CopyState) IsUnknown() bool { return s == Silent || s == Unsure }

// A Report is one box's state, as the box that is deciding heard it.
type Report struct {
	roster.Member
	CopyState CopyState
	// Verified is set if the box re-read and hashed its copy to make this answer.
	Verified bool
}

// IsWitness reports whether the box vouches for a copy that it has just re-read.
func (r Report) IsWitness() bool { return r.CopyState.Vouches() && r.Verified }

// MayLetGo is the only way that a floor copy of a live version is ever deleted: step back, count,
// then delete. self must have stepped back before it began to ask, and must not have vouched since.
// answers are the answers to that one asking, and age is the time since it began.
//
// Of all the boxes that delete, take the one that stepped back last. Its witnesses vouched after
// that moment, so none of them had stepped back, and none of them deletes: it would have had to
// step back later still. So three copies remain, whatever was paused or cut, with no lock and no clock.
func MayLetGo(self roster.Box, answers []Report, age time.Duration) bool {
	var witnesses []roster.Member
	for _, a := range answers {
		if a.Box != self && a.IsWitness() {
			witnesses = append(witnesses, a.Member)
		}
	}
	return age <= AnswerLifetime && Whole(witnesses)
}

// slowestReadBytesPerS is a poor memory card's pace, while it is busy with other work too.
const slowestReadBytesPerS = 1_000_000

// ReadTime is what a box is allowed for reading so many bytes of its own disk, besides the time of any question.
func ReadTime(bytes int64) time.Duration {
	return time.Duration(bytes/slowestReadBytesPerS) * time.Second
}
