package disks

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/sys/knownbug"
	"harborline.example/tidewater/lab/harness"
)

func TestVersionsAreReleasedHoweverLongMostVotersDisksStayFull(t *testing.T) {
	t.Parallel()
	disks := []*harness.FileSystem{harness.Mount(t, 96), harness.Mount(t, 96)}
	n := harness.Start(t, 3, 1)
	for i, disk := range disks {
		b := n.Boxes[i+1]
		b.Kill()
		disk.Take(b)
		b.Start()
		b.AwaitReady()
	}
	kept := n.Boxes[0].Publish("clips/a", nil)
	for _, disk := range disks {
		disk.Fill()
	}
	for i := range 600 { // these stand for a day's ticks
		if n.Boxes[0].Delete(fmt.Sprint("clips/", i, strings.Repeat("x", 900))).Has(http.StatusNoContent) != nil {
			break
		}
	}
	release := n.Boxes[0].Delete(fmt.Sprint(kept.Name, "?version=", kept.Version))
	symptom := release.Has(http.StatusNoContent)
	if symptom != nil {
		harness.Must(t, release.Has(http.StatusServiceUnavailable))
	}
	knownbug.Expect(t, "full-voters-reserve-runs-out", symptom)
}
