package read

import (
	"context"
	"slices"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/version"
)

// borrow answers a read that would wait for the ledger, if the box has been lent its name's record. Each loan is tried once.
// If its bytes don't come, the read goes on as if there had been none.
func (s *seeker) borrow(ctx context.Context, q *api.Query, a *api.Answer, e *version.Evidence) (answered bool, err error) {
	loan, err := s.loanFor(q)
	if loan == nil || loan.AsOf == s.borrowedAt {
		return err != nil, err
	}
	step, ok := version.Borrow(bounds(*q), loan, s.Catalog.Position(), *e)
	if !ok || step.Action == version.Refuse {
		return ok, step.Err
	}
	s.borrowedAt = loan.AsOf
	s.lent = loan.Staged
	defer func() { s.lent = nil }()
	var c choice
	if !s.fillBest(&c, q, &step.Record) {
		return false, nil
	}
	c.needs.Also = slices.Clone(c.needs.Record.Holders) // the box may know that version, and not where it has moved to
	*a = api.Answer{Record: step.Record, Stale: step.Stale, Private: loan.Private}
	err = s.serve(ctx, q, a, &c, false, step.Within)
	if !isMiss(err) {
		return true, err
	}
	discard(a)
	*a = api.Answer{}
	e.Waited = s.age(s.began)
	return false, nil
}

// loanFor is the loan of a read's name, or nil. A fallback's is good only as far as the name that it stands for is known to be missing still.
func (s *seeker) loanFor(q *api.Query) (*object.Loan, error) {
	loan := s.Catalog.Loan(q.Name)
	if q.StandsFor == "" {
		return loan, nil
	}
	missing := s.Catalog.Loan(q.StandsFor)
	if missing == nil || missing.AsOf <= s.Catalog.Position() {
		return nil, nil
	}
	if missing.Newest.Version != 0 && !missing.Newest.Deleted {
		return nil, api.ErrPublished
	}
	own, _ := s.Catalog.Newest(q.StandsFor)
	if missing.Newest.Version != own.Version || missing.AsOf < q.MinPosition {
		return nil, nil
	}
	return loan, nil
}

// lookup finds a staged version.
func (s *seeker) lookup(v object.Version) (object.Record, bool) {
	for i := range s.lent {
		if s.lent[i].Version == v {
			return s.lent[i], true
		}
	}
	return s.Catalog.Lookup(v)
}
