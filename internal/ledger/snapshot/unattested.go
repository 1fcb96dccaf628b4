package snapshot

import (
	"context"
	"slices"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/roster"
)

// Nothing is attested until an upgrade from Format4 is over, which may take days. Meanwhile a box whose catalogue may differ
// asks the voters for theirs, once in each run, and until then acknowledges and deletes nothing. Catalogues that are equal stay so.

const (
	firstComparisonAfter = time.Second
	compareAgainAfter    = 5 * time.Second
)

// compareWithVoters takes the checkpoint that most of them have, unless this box has it. It returns when to try again, or nil.
func (s *Service) compareWithVoters(ctx context.Context) <-chan time.Time {
	summary := s.Replica.Catalog.Summary()
	if summary.Format > catalog.Format4 || summary.Format == catalog.Format4 && (!summary.Upgraded || s.matchVoters(ctx)) {
		s.Replica.NoteVotersAsked()
		return nil
	}
	if !s.Replica.IsAgreed() {
		return time.After(firstComparisonAfter)
	}
	return time.After(compareAgainAfter)
}

// matchVoters reports whether this box has a majority's checkpoint. If there is none, though all have given theirs of one position, it takes the commonest.
// Every box then chooses the same, and each voter that takes it makes it commoner.
func (s *Service) matchVoters(ctx context.Context) (matches bool) {
	voters := s.Replica.Catalog.Summary().VoterSet.Voters()
	saved := s.Survey(ctx, voters, 0)
	common, count := Commonest(saved)
	isOfMajority := count > len(voters)/2
	isUneven := slices.ContainsFunc(saved, func(m tables.Manifest) bool {
		return catalog.CheckpointOf(m).Mark != catalog.CheckpointOf(common).Mark
	})
	mayGetMajority := len(saved) < len(voters) || isUneven
	if !isOfMajority && mayGetMajority || s.store.Unsaved() > 0 {
		return false
	}
	isOwn := slices.ContainsFunc(s.store.Saved(), func(own tables.Manifest) bool { return own.Hash() == common.Hash() })
	if !isOwn {
		isOwn = slices.ContainsFunc(s.sourcesAndSpares(), func(box roster.Box) bool { return s.takeInstead(ctx, box, common) == nil })
	}
	if isOwn {
		s.Replica.NoteVotersAsked()
	}
	return isOwn && isOfMajority
}
