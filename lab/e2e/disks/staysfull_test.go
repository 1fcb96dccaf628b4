package disks

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/sys/knownbug"
	"harborline.example/tidewater/lab/harness"
)

func TestNamesAreDeletedHoweverLongMostVotersDisksStayFull(t *testing.T) {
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
	var symptom error
	for i := 0; i < 2000 && symptom == nil; i++ { // these stand for a day's ticks
		if i%10 == 0 {
			disks[0].Fill()
			disks[1].Fill()
		}
		deletion := n.Boxes[0].Delete(fmt.Sprint("clips/", i, strings.Repeat("x", 900)))
		symptom = deletion.Has(http.StatusNoContent)
		if symptom != nil {
			harness.Must(t, deletion.Has(http.StatusServiceUnavailable))
		}
	}
	knownbug.Expect(t, "full-voters-reserve-runs-out", symptom)
}
