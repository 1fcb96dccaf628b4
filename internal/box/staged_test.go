package box

import (
	"encoding/json"
	"errors"
	"testing"

	"harborline.example/tidewater/internal/sys/knownbug"
)

func TestTheFileOfAnInterruptedDeployIsListedSoThatItCanBeReleased(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.stagePage("abandoned")
	var listing struct{ Objects []foundObject }
	got := n.get("depot-1", "-/versions/site/page")
	err := json.Unmarshal(got.body, &listing)
	if err != nil || listing.Objects == nil || n.floorFilesOf("abandoned") == 0 {
		t.Fatalf("it is in %d files, and the listing is %d %s", n.floorFilesOf("abandoned"), got.status, got.body)
	}
	var symptom error
	if len(listing.Objects) == 0 {
		symptom = errors.New("it takes room, and nothing gives its number")
	}
	knownbug.Expect(t, "interrupted-deploy-holds-room-unseen", symptom)
}
