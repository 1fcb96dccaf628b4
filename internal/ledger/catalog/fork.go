package catalog

import (
	"slices"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// A signed head of another branch of this epoch's history means that version numbers have been given twice, or that a thief has kept
// one from when they were. Nothing tells the two apart, so the leader records an alarm. No version is then made or erased
// until an operator has chosen a branch. Raft goes on, so the operator can revoke the box that showed it.

const (
	// OpDismissForks ends every alarm, and keeps this branch.
	OpDismissForks Op = 19
	// OpAlarm is the leader's record of a Fork.
	OpAlarm Op = 42
)

// maxForks are remembered. A branch needs more than one only if its boxes show heads of different leaders.
const maxForks = 32

// A Fork is another branch of the history, of which there is proof.
type Fork struct {
	// Witness has shown a head of that branch, which had Term.
	Witness roster.Box `cbor:"1,keyasint"`
	Term    uint64     `cbor:"2,keyasint"`
	// NotedAt and NotedIn are the alarm's own position and term.
	NotedAt   object.Version `cbor:"3,keyasint,omitempty"`
	NotedIn   uint64         `cbor:"4,keyasint,omitempty"`
	Dismissed bool           `cbor:"5,keyasint,omitempty"`
}

// isLaterThan reports whether a head can't have descended from the alarm.
func (f Fork) isLaterThan(head chain.Mark) bool {
	return head.Term < f.NotedIn || head.Position < f.NotedAt
}

// isOfEpoch reports whether a fork is of a position's epoch. A later one supersedes both branches.
func (f Fork) isOfEpoch(position object.Version) bool {
	return object.Epoch(f.NotedAt) == object.Epoch(position)
}

// KnowsFork reports whether a head that this history lacks has had its alarm, dismissed or not: it is of that fork's leader, or is an
// earlier one from the same witness. Whoever has one head of a branch has all those before it, and one choice must hold against them all.
// Another box's may be of a third branch, though before Format5 the leader may raise no alarm for that.
func (s *Summary) KnowsFork(witness roster.Box, head chain.Mark) bool {
	return slices.ContainsFunc(s.Forks, func(f Fork) bool {
		mayBeAncestor := f.isLaterThan(head) && (witness == f.Witness || s.Format < Format5)
		return f.isOfEpoch(head.Position) && (head.Term == f.Term || mayBeAncestor)
	})
}

// alarm names the witness of the latest fork, unless that has been dismissed or superseded.
func (s *Summary) alarm() roster.Box {
	if len(s.Forks) == 0 {
		return ""
	}
	latest := s.Forks[len(s.Forks)-1]
	if latest.Dismissed || !latest.isOfEpoch(s.Mark.Position) {
		return ""
	}
	return latest.Witness
}

// Alarm names a box that has proved a fork, for as long as the alarm stands. It is cheap enough for every read.
func (c *Catalog) Alarm() roster.Box { return c.mirror().summary.alarm() }

// ChangesVersions reports whether a request could make or erase a version, which an alarm forbids. An abort can do neither.
func (c Command) ChangesVersions() bool {
	switch c.Op {
	case OpPublish:
		return !c.Condition.Absent || !c.Condition.Present
	case OpStage, OpDeploy, OpRollback, OpErase, OpForget, OpTransact, OpAbortStaging, OpAmend, OpRelease:
		return true
	}
	return false
}

func (s *step) raiseAlarm(f Fork) {
	if s.Format < Format4 {
		return
	}
	f.NotedAt = s.Mark.Position
	f.NotedIn = s.Mark.Term
	kept := s.Forks[max(0, len(s.Forks)-maxForks+1):]
	s.Forks = append(slices.Clip(kept), f)
}

func (s *step) dismissForks() object.Reason {
	if len(s.Forks) == 0 {
		return object.NotFound
	}
	s.Forks = slices.Clone(s.Forks)
	for i := range s.Forks {
		s.Forks[i].Dismissed = true
	}
	return 0
}
