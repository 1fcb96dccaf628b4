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
