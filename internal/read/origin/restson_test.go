package origin

import (
	"context"
	"slices"
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// A lastQuery is a reader that keeps what it was last asked.
type lastQuery struct {
	api.Reader
	asked api.Query
}

func (r *lastQuery) Open(ctx context.Context, q api.Query) (api.Answer, error) {
	r.asked = q
	return r.Reader.Open(ctx, q)
}

func TestAFetchedAnswerRestsOnEachNameThatMayCoverIt(t *testing.T) {
	for _, bucket := range []object.Bucket{{Origin: "https://origin.test"}, {QueriesSince: 9}} {
		l, reader := newLoner(t)
		l.bucket = bucket
		l.menu = fetchedAgo(7, 0)
		reader.cfg.Ledger = twoRecords{loner: l, plain: fetchedAgo(6, 0), withQuery: l.menu}
		next := &lastQuery{Reader: l}
		reader.cfg.Next = next
		_, err := reader.Open(t.Context(), api.Query{Name: "app/a+b", MinPosition: 7, Asked: api.Spelling{Name: "app/a+b", Path: "a+b"}})
		if err != nil || !slices.Equal(next.asked.RestsOn, []object.Name{"app/a+b", "app/a b"}) {
			t.Errorf("with the origin %q, it rests on %q (%v)", bucket.Origin, next.asked.RestsOn, err)
		}
	}
}
