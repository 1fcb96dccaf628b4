package disks

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"harborline.example/tidewater/lab/harness"
)

func TestVersionsAreErasedThoughAnotherProgramHasFilledMostVotersDisks(t *testing.T) {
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
	var versions []harness.Object
	for i := range 20 { // whose releases outgrow any last block
		versions = append(versions, n.Boxes[0].Publish(fmt.Sprint("clips/", i, strings.Repeat("x", 900)), nil))
	}
	for _, o := range versions {
		for _, disk := range disks {
			disk.Fill()
		}
		harness.Must(t, n.Boxes[0].Delete(fmt.Sprint(o.Name, "?version=", o.Version)).Has(http.StatusNoContent))
	}
}
