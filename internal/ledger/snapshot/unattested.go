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

// compareWithVoters takes the checkpoint that a majority of them have, unless this box has it. It returns when to try again, or nil.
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

func (s *Service) matchVoters(ctx context.Context) (matches bool) {
	voters := s.Replica.Catalog.Summary().VoterSet.Voters()
	saved := s.Survey(ctx, voters, 0)
	common, count := Commonest(saved)
	silent := len(voters) - len(saved)
	if count+silent <= len(voters)/2 {
		s.Replica.NoteVotersAsked() // waiting would only stop every write until the upgrade is over
	}
	if count <= len(voters)/2 || s.store.Unsaved() > 0 {
		return false
	}
	if slices.ContainsFunc(s.store.Saved(), func(own tables.Manifest) bool { return own.Hash() == common.Hash() }) {
		return true
	}
	return slices.ContainsFunc(s.sourcesAndSpares(), func(box roster.Box) bool { return s.takeInstead(ctx, box, common) == nil })
}
