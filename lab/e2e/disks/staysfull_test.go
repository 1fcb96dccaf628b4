package disks

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/lab/harness"
)

func TestVersionsAreErasedHoweverLongMostVotersDisksStayFull(t *testing.T) {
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
	const atOnce = 50
	versions := make([]harness.Object, 1000) // whose releases take several times the log's own reserve
	var publishing errgroup.Group
	publishing.SetLimit(atOnce)
	for i := range versions {
		publishing.Go(func() error {
			versions[i] = n.Boxes[0].Publish(fmt.Sprint("clips/", i, strings.Repeat("x", 900)), nil)
			return nil
		})
	}
	harness.Must(t, publishing.Wait())
	var symptom error
	for len(versions) > 0 && symptom == nil {
		for _, disk := range disks {
			disk.Fill()
		}
		var releasing errgroup.Group
		for _, o := range versions[:atOnce] {
			releasing.Go(func() error {
				release := n.Boxes[0].Delete(fmt.Sprint(o.Name, "?version=", o.Version))
				err := release.Has(http.StatusNoContent)
				if err != nil && release.Has(http.StatusServiceUnavailable) != nil {
					t.Error(err)
				}
				return err
			})
		}
		symptom = releasing.Wait()
		versions = versions[atOnce:]
	}
	harness.Must(t, symptom)
}
