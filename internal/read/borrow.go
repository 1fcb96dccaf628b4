package read

import (
	"context"
	"slices"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/locate"
	"harborline.example/tidewater/internal/read/version"
)

// borrow answers a read that would wait for the ledger, if the box has been lent its name's record. Each loan is tried once.
// If its bytes don't come, or it can't be kept, the read goes on as if there had been none.
func (s *seeker) borrow(ctx context.Context, q *api.Query, a *api.Answer, e *version.Evidence) (answered bool, err error) {
	loan, err := s.loanFor(q)
	if loan == nil || loan.AsOf == s.borrowedAt {
		return err != nil, err
	}
	step, ok := version.Borrow(bounds(*q), s.Catalog, loan, *e)
	if !ok {
		return false, nil
	}
	s.borrowedAt = loan.AsOf
	err = step.Err
	if step.Action == version.Serve {
		err = s.serveLent(ctx, q, a, loan, &step)
	}
	switch {
	case isMiss(err):
	case step.Action == version.Serve && err != nil:
		return true, err
	case s.Catalog.Keep(q.Name, loan) == nil:
		return true, err
	}
	discard(a)
	*a = api.Answer{}
	e.Waited = s.age(s.began)
	return false, nil
}

func (s *seeker) serveLent(ctx context.Context, q *api.Query, a *api.Answer, loan *object.Loan, step *version.Step) error {
	s.lent = loan.Staged
	defer func() { s.lent = nil }()
	var c choice
	if !s.fillBest(&c, q, &step.Record) {
		return locate.ErrUnreachable
	}
	c.needs.Also = slices.Clone(c.needs.Record.Holders) // the box may know that version, and not where it has moved to
	*a = api.Answer{Record: step.Record, Stale: step.Stale, Private: loan.Private}
	return s.serve(ctx, q, a, &c, false, step.Within)
}

// loanFor is the loan of a read's name, or nil. A stand-in's is good only as far as the names that it stands for are known to be missing still.
func (s *seeker) loanFor(q *api.Query) (*object.Loan, error) {
	loan := s.Catalog.Loan(q.Name)
	if loan != nil && loan.HasRival && q.ByOtherPath {
		loan = nil
	}
	for _, name := range q.StandsFor {
		missing := s.Catalog.Loan(name)
		if missing == nil || missing.AsOf <= s.Catalog.Position() {
			loan = nil
			continue
		}
		if exists(&missing.Newest) {
			return nil, &api.PublishedError{Name: name}
		}
		// The client is shown the name's deletion: the box's own, or else, if the box has the name as published, the lent one.
		own, _ := s.Catalog.Newest(name)
		isShown := missing.Newest.Version == own.Version || exists(&own)
		if !isShown || missing.AsOf < q.MinPosition || loan == nil || s.Catalog.Keep(name, missing) != nil {
			loan = nil
		}
	}
	for _, name := range q.RestsOn {
		other := s.Catalog.Loan(name)
		asOf := s.unchangedAsOf(name, other)
		if loan == nil || asOf <= s.Catalog.Position() || asOf < q.MinPosition || s.Catalog.Keep(name, other) != nil {
			loan = nil
		}
	}
	return loan, nil
}

// unchangedAsOf is the position at which a loan, if there is one, shows the box's own record of a name to be the newest. Otherwise it is zero.
func (s *seeker) unchangedAsOf(name object.Name, loan *object.Loan) object.Version {
	own, _ := s.Catalog.Newest(name)
	if loan == nil || loan.Newest.Version != own.Version {
		return 0
	}
	return loan.AsOf
}

func exists(rec *object.Record) bool { return rec.Version != 0 && !rec.Deleted }

// recall has a read go by the loans that the box has answered by before, as well as by its catalogue.
func (s *seeker) recall(q *api.Query, fresh bool) error {
	s.known = s.Catalog
	s.kept = nil
	if fresh {
		return nil
	}
	kept, err := s.Catalog.Kept(q.Name)
	if err != nil && q.Version == 0 {
		return err
	}
	var asOf object.Version
	if len(kept) > 0 && !(kept[0].HasRival && q.ByOtherPath) {
		asOf = kept[0].AsOf
	}
	for _, name := range q.StandsFor {
		missing, err := s.Catalog.Kept(name)
		switch {
		case err != nil:
			return err
		case len(missing) == 0 && len(kept) > 0 && kept[0].RulesOut(name):
		case len(missing) == 0:
			asOf = 0 // no more is known of that name than the catalogue says
		case exists(&missing[0].Newest):
			return &api.PublishedError{Name: name}
		default:
			asOf = min(asOf, missing[0].AsOf)
		}
	}
	for _, name := range q.RestsOn {
		others, err := s.Catalog.Kept(name)
		switch {
		case err != nil:
			return err
		case len(others) == 0:
			asOf = 0
		default:
			asOf = min(asOf, s.unchangedAsOf(name, &others[0]))
		}
	}
	if len(kept) > 0 {
		s.known = version.WithLoans(bounds(*q), s.Catalog, kept, asOf)
		s.kept = kept
	}
	return nil
}

// lookup finds a staged version.
func (s *seeker) lookup(v object.Version) (object.Record, bool) {
	if rec, ok := among(s.lent, v); ok {
		return rec, true
	}
	if rec, ok := s.Catalog.Lookup(v); ok {
		return rec, true
	}
	for i := range s.kept {
		if rec, ok := among(s.kept[i].Staged, v); ok {
			return rec, true
		}
	}
	return object.Record{}, false
}

func among(records []object.Record, v object.Version) (object.Record, bool) {
	for i := range records {
		if records[i].Version == v {
			return records[i], true
		}
	}
	return object.Record{}, false
}
