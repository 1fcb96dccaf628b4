package origin

import (
	"testing"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/peertest"
)

func TestWhatAnOriginSaidOfOneHistorysVersionIsNotSaidOfAnothers(t *testing.T) {
	world := peertest.New(1)
	defer world.Close()
	r := New(Config{Net: world.Add(roster.Member{Box: "a", Site: "a"})})
	givenUp := object.Record{Name: "b/given-up", Version: 7, Upload: object.UploadID{1}, Origin: &object.Origin{ETag: "first"}}
	kept := object.Record{Name: "b/kept", Version: 7, Upload: object.UploadID{2}, Origin: &object.Origin{ETag: "own"}}

	r.sentAgain.Add(givenUp.Upload, stored{Origin: object.Origin{ETag: "later"}})
	if got := r.lastFetchOf(givenUp).ETag + " " + r.lastFetchOf(kept).ETag; got != "later own" {
		t.Errorf("their validators are %s", got)
	}
}
