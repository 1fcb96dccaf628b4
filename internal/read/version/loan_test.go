package version

import (
	"testing"

	"harborline.example/tidewater/internal/object"
)

func TestALoanAnswersOnlyTheReadsThatItsLenderWouldHave(t *testing.T) {
	const waits = "waits"
	published := object.Record{Name: "b/map", Version: 7}
	for what, c := range map[string]struct {
		q        Query
		lent     object.Record
		position object.Version
		want     string
	}{
		"any client":                       {lent: published, want: "serve 7 stale"},
		"a cookie as far on as the lender": {q: Query{MinPosition: 9}, lent: published, want: "serve 7 stale"},
		"a cookie from further on":         {q: Query{MinPosition: 10}, lent: published, want: waits},
		"a client that has seen a newer":   {q: Query{MinVersion: 8}, lent: published, want: waits},
		"the version by its number":        {q: Query{Version: 7}, lent: published, want: "serve 7"},
		"another version by its number":    {q: Query{Version: 6}, lent: published, want: waits},
		"a deletion":                       {lent: object.Record{Version: 7, Deleted: true}, want: "not found 7 stale"},
		"a name that may be published now": {want: waits},
		"a box that has passed the lender": {lent: published, position: 9, want: waits},
	} {
		got := waits
		if step, ok := Borrow(c.q, &object.Loan{AsOf: 9, Newest: c.lent}, c.position, Evidence{}); ok {
			got = describe(step)
		}
		if got != c.want {
			t.Errorf("%s: %s, and not %s", what, got, c.want)
		}
	}
}
