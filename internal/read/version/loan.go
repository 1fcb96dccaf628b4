package version

import "harborline.example/tidewater/internal/object"

// Borrow is the step that a read may take in place of waiting for the ledger, at a box that has got as far as a position, and has been lent its name's record.
// A loan is a few seconds old, so the answer is marked stale. It has no older version to fall back on, and never says that a name doesn't exist.
func Borrow(q Query, loan *object.Loan, position object.Version, e Evidence) (step Step, ok bool) {
	rec := &loan.Newest
	switch {
	case loan.AsOf <= position || rec.Version == 0 || e.TimeLeft() == 0:
		return Step{}, false
	case rec.Version < q.MinVersion:
		return Step{}, false
	case q.Version != 0 && q.Version != rec.Version:
		return Step{}, false
	case q.Version == 0 && loan.AsOf < q.MinPosition:
		return Step{}, false
	case rec.Deleted:
		return deleted(*rec, q.Version == 0), true
	}
	return Step{Action: Serve, Record: *rec, Stale: q.Version == 0, Within: e.TimeLeft()}, true
}
