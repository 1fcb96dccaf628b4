package version

import (
	"slices"

	"harborline.example/tidewater/internal/object"
)

// Borrow is the step that a read may take in place of waiting for the ledger, at a box that has been lent its name's record.
// A loan is a few seconds old, so the answer is marked stale. It has no older version to fall back on, and never says that a name doesn't exist.
func Borrow(q Query, c Catalog, loan *object.Loan, e Evidence) (step Step, ok bool) {
	rec := &loan.Newest
	switch {
	case loan.AsOf <= c.Position() || rec.Version == 0 && !q.OnlySettings || e.TimeLeft() == 0:
		return Step{}, false
	case rec.Version < q.MinVersion || q.Version == 0 && lacksGivenUp(c, *rec, q.MinPosition):
		return Step{}, false
	case q.Version != 0 && q.Version != rec.Version:
		return Step{}, false
	case q.Version == 0 && loan.AsOf < q.MinPosition:
		return Step{}, false
	case rec.Version == 0:
		return unknown(q), true
	case rec.Deleted:
		return deleted(*rec, q.Version == 0), true
	}
	return Step{Action: Serve, Record: *rec, Stale: q.Version == 0, Within: e.TimeLeft()}, true
}

// WithLoans is a catalogue as a read sees it, at a box that has answered by loans of its name, which are given newest first.
// For that read the box has got as far as asOf. The versions between the loans are gaps, which a read falls back across only on the last lender's word.
func WithLoans(q Query, c Catalog, loans []object.Loan, asOf object.Version) Catalog {
	extended := &withLoans{Catalog: c, loans: loans, asOf: asOf}
	if _, isLent := extended.lent(q.Version); q.Version != 0 && !isLent {
		return c // it may be in a gap, and must not be denied
	}
	return extended
}

type withLoans struct {
	Catalog
	loans []object.Loan
	asOf  object.Version
}

func (c *withLoans) Position() object.Version { return max(c.Catalog.Position(), c.asOf) }

func (c *withLoans) Newest(name object.Name) (object.Record, bool) {
	if last := &c.loans[0]; last.Newest.Version == 0 && last.AsOf > c.Catalog.Position() {
		return object.Record{}, false // whatever the box has was deleted so long ago that the lender has forgotten it
	}
	if rec, ok := c.lent(c.loans[0].Newest.Version); ok {
		return rec, true
	}
	return c.Catalog.Newest(name)
}

func (c *withLoans) At(name object.Name, v object.Version) (object.Record, bool) {
	if rec, ok := c.lent(v); ok {
		return rec, true
	}
	return c.Catalog.At(name, v)
}

// lent finds a version that only a loan knows of.
func (c *withLoans) lent(v object.Version) (object.Record, bool) {
	for i := range c.loans {
		if rec := c.loans[i].Newest; rec.Version == v && v > c.Catalog.Position() {
			return rec, true
		}
	}
	return object.Record{}, false
}

// followsErasure reports whether a lender has said that a version between a record and the name's newest, or just before the record, is erased.
func (c *withLoans) followsErasure(rec object.Record) bool {
	return slices.ContainsFunc(c.loans, func(loan object.Loan) bool { return rec.Version <= loan.AfterErasure })
}

// before is the version to fall back on from a record. From a lent one that is the next that the box knows,
// if the gap between them has no deletion or erasure, and the client can have seen nothing in it.
// It is zero if a lender has said that the one before is erased.
func (c *withLoans) before(q Query, rec object.Record) object.Version {
	if c.followsErasure(rec) {
		return 0
	}
	known, _ := c.Catalog.Newest(rec.Name)
	knownAt := c.Catalog.Position()
	for _, loan := range slices.Backward(c.loans) {
		if loan.Newest.Version < rec.Version && loan.AsOf > knownAt {
			known = loan.Newest
			knownAt = loan.AsOf
		}
	}
	unbroken := c.loans[0].Unbroken
	if unbroken == 0 || known.Version < unbroken || known.Version >= rec.Previous || q.MinPosition > knownAt {
		return rec.Previous
	}
	return known.Version
}
