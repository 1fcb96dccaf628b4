package origin

import (
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

func TestA404IsNoOlderOnceItsOriginIsTakenAway(t *testing.T) {
	l, reader := newLoner(t)
	l.bucket = object.Bucket{QueriesSince: 9}
	_, err := reader.Open(t.Context(), api.Query{Name: menu, MinVersion: 8})
	if refusal := object.AsRefusal(err); refusal.Reason != object.NotFound || refusal.Version != 9 {
		t.Errorf("a reader who has had a 404 of version 8 gets %+v", *refusal)
	}
}

// A twoRecords is a ledger with one record for a key, and another for all its queries.
type twoRecords struct {
	*loner
	plain, withQuery object.Record
}

func (l twoRecords) Newest(name object.Name) (object.Record, bool) {
	if name.HasQuery() {
		return l.withQuery, true
	}
	return l.plain, l.plain.Version != 0
}

func TestWhichRecordAnswersAQueryOnceTheOriginIsGone(t *testing.T) {
	for name, c := range map[string]struct {
		plain      object.Record
		seen       object.Version
		wantsQuery bool
	}{
		"a takedown overtook the fetch":  {plain: object.Record{Version: 6, Deleted: true}, seen: 9},
		"a newcomer, with a fetched key": {plain: fetchedAgo(6, 0)},
		"an earlier reader":              {plain: fetchedAgo(6, 0), seen: 7, wantsQuery: true},
		"a reader of its last version":   {plain: fetchedAgo(5, 0), seen: 6, wantsQuery: true},
		"a newcomer, with no key":        {},
		"an earlier reader, with no key": {seen: 7},
	} {
		l, reader := newLoner(t)
		l.bucket = object.Bucket{QueriesSince: 9}
		reader.cfg.Ledger = twoRecords{loner: l, plain: c.plain, withQuery: fetchedAgo(7, 0)}
		q := api.Query{Name: menu, MinPosition: c.seen, Asked: api.Spelling{Name: menu, Path: "menu", Query: "v=2"}}
		if got := reader.unbackedQuestion(&q).name; got.HasQuery() != c.wantsQuery {
			t.Errorf("%s: %q is read", name, got)
		}
	}
}
