package replica

import (
	"fmt"
	"testing"

	"harborline.example/tidewater/internal/sys/knownbug"
)

// An image keeps its files' times of birth, which no copy can. So the first folder is left as the image, and the box goes on in the second.
func TestKnownIssueAnImageThatIsPutBackIsKnownToBeOldAfterAReboot(t *testing.T) {
	image, live := copiedAt3(t)
	r := bootIn(t, live, "first")
	commitUpTo(t, r, 5)
	must(t, r.Close())
	r = bootIn(t, image, "second")
	defer r.Close()
	if r.Position() != 3 {
		t.Fatalf("the image is at position %d", r.Position())
	}
	var symptom error
	if max(r.Reached(), r.Noted()) <= r.Position() {
		symptom = fmt.Errorf("it had reached position 5, and would answer from %d", r.Position())
	}
	knownbug.Expect(t, "k17-restored-image-serves-a-deleted-file", symptom)
}
