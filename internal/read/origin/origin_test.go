package origin

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/object"
)

func TestWhatWasFetchedAtADateYetToComeIsOverdue(t *testing.T) {
	r := &Reader{cfg: Config{Ledger: frozen{Box: apitest.New()}}}
	for ahead, wantFresh := range map[time.Duration]bool{0: true, 10 * time.Minute: false, 365 * 24 * time.Hour: false} {
		rec := object.Record{PublishedUnixMs: time.Now().Add(ahead).UnixMilli(), Origin: &object.Origin{LifetimeMs: time.Hour.Milliseconds()}}
		if left := r.freshFor(rec, question{}); left > 0 != wantFresh {
			t.Errorf("fetched with the date %v ahead, it is fresh for %v", ahead, left)
		}
	}
}

func TestWhatWasFetchedAtAWrongDateIsNotFreshAgainWhenThatComes(t *testing.T) {
	r := &Reader{cfg: Config{Ledger: frozen{Box: apitest.New(), age: 24 * time.Hour}}}
	rec := object.Record{PublishedUnixMs: time.Now().UnixMilli(), Origin: &object.Origin{LifetimeMs: time.Hour.Milliseconds()}}
	if left := r.freshFor(rec, question{}); left > 0 {
		t.Errorf("a day after its fetch, it is fresh for %v", left)
	}
}
