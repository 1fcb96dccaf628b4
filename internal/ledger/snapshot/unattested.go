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

const compareEvery = time.Second

// compareWithVoters takes the checkpoint that most of them have, unless this box has it. It returns when to try again, or nil.
func (s *Service) compareWithVoters(ctx context.Context) <-chan time.Time {
	summary := s.Replica.Catalog.Summary()
	if summary.Format > catalog.Format4 || summary.Format == catalog.Format4 && (!summary.Upgraded || s.matchVoters(ctx)) {
		return nil
	}
	return time.After(compareEvery)
}

// matchVoters reports whether this box has a majority's checkpoint. If there is none, though all have given theirs of one position, it takes the commonest.
// Every box then chooses the same, and each voter that takes it makes it commoner. Nothing rests on that choice until it is a majority's, since it changes with the seats.
func (s *Service) matchVoters(ctx context.Context) (matches bool) {
	voters := s.Replica.Catalog.Summary().VoterSet.Voters()
	saved := s.Survey(ctx, voters, 0)
	common, count := Commonest(saved)
	isOfMajority := count > len(voters)/2
	isUneven := slices.ContainsFunc(saved, func(c Candidate) bool {
		return catalog.CheckpointOf(c.Manifest).Mark != catalog.CheckpointOf(common).Mark
	})
	mayGetMajority := len(saved) < len(voters) || isUneven
	if !isOfMajority && mayGetMajority || s.store.Unsaved() > 0 {
		return false
	}
	isOwn := slices.ContainsFunc(s.store.Saved(), func(own tables.Manifest) bool { return own.Hash() == common.Hash() })
	if !isOwn {
		isOwn = slices.ContainsFunc(s.sourcesAndSpares(), func(box roster.Box) bool { return s.takeInstead(ctx, box, common) == nil })
	}
	if !isOwn || !isOfMajority {
		return false
	}
	err := s.Replica.NoteMajority()
	if err != nil {
		s.Log.Warn("this box acknowledges no write yet", "err", err)
	}
	return err == nil
}
