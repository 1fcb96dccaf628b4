package version

import (
	"testing"

	"harborline.example/tidewater/internal/object"
)

func TestALoanAnswersOnlyTheReadsThatItsLenderWouldHave(t *testing.T) {
	const waits = "waits"
	published := object.Record{Name: "b/map", Version: 7}
	for what, c := range map[string]struct {
		q    Query
		lent object.Record
		own  history
		want string
	}{
		"any client":                       {lent: published, want: "serve 7 stale"},
		"a cookie as far on as the lender": {q: Query{MinPosition: 9}, lent: published, want: "serve 7 stale"},
		"a cookie from further on":         {q: Query{MinPosition: 10}, lent: published, want: waits},
		"a client that has seen a newer":   {q: Query{MinVersion: 8}, lent: published, want: waits},
		"the version by its number":        {q: Query{Version: 7}, lent: published, want: "serve 7"},
		"another version by its number":    {q: Query{Version: 6}, lent: published, want: waits},
		"a deletion":                       {lent: object.Record{Version: 7, Deleted: true}, want: "not found 7 stale"},
		"a name that may be published now": {want: waits},
		"a box that has passed the lender": {lent: published, own: "xxxxxxpxx", want: waits},
		"a tag that was given up":          {q: Query{MinPosition: 2}, lent: object.Record{Version: 1}, own: "pgx", want: waits},
	} {
		got := waits
		if step, ok := Borrow(c.q, c.own, &object.Loan{AsOf: 9, Newest: c.lent}, Evidence{}); ok {
			got = describe(step)
		}
		if got != c.want {
			t.Errorf("%s: %s, and not %s", what, got, c.want)
		}
	}
}

func TestABoxThatIsCutOffGoesByTheLoansThatItHasKept(t *testing.T) {
	lent := func(v, previous object.Version) object.Loan {
		return object.Loan{AsOf: 9, Newest: object.Record{Name: "b/map", Version: v, Previous: previous}}
	}
	deletion := lent(5, 1)
	deletion.Newest.Deleted = true
	across := func(unbroken object.Version) []object.Loan {
		loan := lent(7, 5)
		loan.Unbroken = unbroken
		return []object.Loan{loan}
	}
	afterErasure := func(loan object.Loan) object.Loan {
		loan.AfterErasure = loan.Newest.Version
		return loan
	}
	found := func(v object.Version) Evidence { return Evidence{Missed: 7, Misses: 1, Search: &Search{Found: v}} }
	for what, c := range map[string]struct {
		q     Query
		loans []object.Loan
		e     Evidence
		want  string
	}{
		"a cookie as far on as the lender":     {q: Query{MinPosition: 9}, loans: []object.Loan{lent(7, 1)}, want: "serve 7 stale"},
		"a cookie from further on":             {q: Query{MinPosition: 10}, loans: []object.Loan{lent(7, 1)}, want: "await"},
		"a deletion":                           {loans: []object.Loan{deletion}, want: "not found 5 stale"},
		"the version by its number":            {q: Query{Version: 7}, loans: []object.Loan{lent(7, 5)}, want: "serve 7"},
		"a version that was not lent":          {q: Query{Version: 5}, loans: []object.Loan{lent(7, 5)}, want: "await"},
		"falling back to its own":              {loans: []object.Loan{lent(7, 1)}, e: found(1), want: "serve 1 stale"},
		"or to an earlier loan":                {loans: []object.Loan{lent(7, 5), lent(5, 1)}, e: found(5), want: "serve 5 stale"},
		"but not across a deletion":            {loans: []object.Loan{lent(7, 5), deletion}, e: found(1), want: "not now"},
		"nor to its own, once erased":          {loans: []object.Loan{afterErasure(lent(7, 1))}, e: found(1), want: "not now"},
		"nor past a loan that is":              {loans: []object.Loan{afterErasure(lent(7, 5)), lent(5, 1)}, e: found(1), want: "not now"},
		"nor across what may be one":           {loans: []object.Loan{lent(7, 5)}, e: found(1), want: "not now"},
		"unless the lender says it is not":     {loans: across(1), e: found(1), want: "serve 1 stale"},
		"of all of the gap":                    {loans: across(3), e: found(1), want: "not now"},
		"and the cookie is not from it":        {q: Query{MinPosition: 3}, loans: across(1), e: found(1), want: "not now"},
		"nor the tag":                          {q: Query{MinVersion: 3}, loans: across(1), e: found(1), want: "not now"},
		"a name that the lender has forgotten": {q: Query{MinPosition: 5}, loans: []object.Loan{{AsOf: 9}}, want: "not now"},
		"and a loan excuses no waiting":        {loans: []object.Loan{lent(7, 1)}, e: Evidence{LagSigns: LagSigns{Advertised: 10}}, want: "wait"},
	} {
		c.q.Name = "b/map"
		if got := describe(Decide(c.q, WithLoans(c.q, history("p"), c.loans, 9), c.e)); got != c.want {
			t.Errorf("%s: %s, and not %s", what, got, c.want)
		}
	}
}
